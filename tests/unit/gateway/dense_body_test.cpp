// Bodies with very many JSON values, which take far more memory than their text.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <boost/json/static_resource.hpp>
#include <future>

#include "gateway/completion_input.h"
#include "gateway/forwarding.h"
#include "gateway/openai/engine_request.h"
#include "gateway/openai/python_json.h"
#include "simulation/world/world.h"

namespace kvhandoff::gateway {
namespace {

using namespace std::chrono_literals;

/// The body has 1.2 MB, and each `separator` is a comma or a digit.
http::Request create_request(char separator) {
  std::string body = R"({"prompt":"a","use_beam_search":false,"values":[)";
  for (int index = 0; index < 600'000; ++index) body += {'1', index % 4 == 3 ? ',' : separator};
  return {"POST", "/v1/completions", {}, body + "1]}"};
}

TEST(DenseBody, WaitsForAnotherDenseBodyWhileOtherBodiesAreParsed) {
  const http::Request dense = create_request(',');
  const http::Request sparse = create_request('0');
  std::unique_lock lock = lock_dense_body(dense.body);
  ASSERT_TRUE(lock.owns_lock());
  auto parse = std::async(std::launch::async, [&] { EngineRequest(dense, "id", false); });
  auto search = std::async(std::launch::async, [&] { return requests_beam_search(dense); });
  EXPECT_FALSE(requests_beam_search(sparse));
  EXPECT_FALSE(EngineRequest(sparse, "id", false).is_streaming());
  // A slow machine can only make this wait miss a defect, and never fails the test.
  EXPECT_EQ(parse.wait_for(200ms), std::future_status::timeout);
  EXPECT_EQ(search.wait_for(0ms), std::future_status::timeout);
  lock.unlock();
  parse.get();
  EXPECT_FALSE(search.get());
}

TEST(DenseBody, IsRefusedIfItWouldBlockARelayThreadForLong) {
  const http::Request dense = create_request(',');
  simulation::World world;
  const GatewayOptions options;
  CompletionInput input(dense, options, world.start_process("gateway"));
  std::unique_lock lock = lock_dense_body(dense.body);
  auto preparation = std::async(std::launch::async, [&] {
    input.parse_body();
    std::ignore = validate_forwarded_body(dense);
  });
  EXPECT_EQ(preparation.wait_for(10s), std::future_status::ready);
  lock.unlock();
  EXPECT_THROW(preparation.get(), http::RequestError);
  EXPECT_THROW(std::ignore = input.take_body(false), http::RequestError);
}

// A fake engine parses each body this way, on the thread that answers its gateways.
TEST(KnownIssueOfDenseBodies, ValuesTakeOverTenTimesTheSizeOfTheBody) {
  const std::string body = create_request(',').body;
  std::vector<unsigned char> buffer(10 * body.size());
  boost::json::static_resource memory(buffer.data(), buffer.size());
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(std::ignore = http::parse_json_body(body, &memory)),
                          "bad_alloc");
}

}  // namespace
}  // namespace kvhandoff::gateway
