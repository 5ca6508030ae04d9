// A socket takes bytes long before it reports that it is writable.
#include <gtest/gtest.h>

#include "http/connection.h"
#include "simulation/world/world.h"

namespace kvhandoff::http {
namespace {

using namespace std::chrono_literals;

/// Delivers one request, takes `free_bytes` of output, and never becomes writable.
class CongestedStream final : public Stream {
 public:
  IoResult read_some(std::span<const MutableBytes> buffers) override {
    constexpr std::string_view kRequest = "GET /stream HTTP/1.1\r\nHost: a\r\n\r\n";
    std::ranges::copy(std::as_bytes(std::span(kRequest)), buffers.front().begin());
    return {.byte_count = kRequest.size()};
  }
  IoResult write_some(std::span<const ConstBytes> buffers, WriteMode /*mode*/) override {
    const std::size_t byte_count = std::min(free_bytes, buffers.front().size());
    free_bytes -= byte_count;
    return {.byte_count = byte_count};
  }
  void wait_readable(Task task) override { on_readable = std::move(task); }
  void wait_writable(Task /*task*/) override {}
  [[nodiscard]] bool is_one_sided() const override { return false; }

  Task on_readable;
  std::size_t free_bytes = 0;
};

TEST(SlowReader, IsClosedOnlyWhenItHasStoppedReading) {
  simulation::World world(1, {});
  ServerState server{.router = Router(), .retry_delay = RetryDelay(1)};
  ServerContext context{.runtime = world.start_process("server"),
                        .server = server,
                        .destroy_connection = [](Connection& /*connection*/) {}};
  server.router.add_route("GET", "/stream", Access::kPublic,
                          [](const Request& /*request*/, Responder& responder) {
                            responder.start_stream({.body = std::string(1 << 20, 'x')});
                            return std::make_unique<PendingResponse>();
                          });
  auto owned_stream = std::make_unique<CongestedStream>();
  CongestedStream& stream = *owned_stream;
  Connection connection(context, std::move(owned_stream));
  std::exchange(stream.on_readable, {})();
  const auto write_chunks = [&](int count, std::size_t read_bytes) {
    for (int index = 0; index < count; ++index) {
      world.run_for(context.options.write_timeout / 10);
      stream.free_bytes += read_bytes;
      connection.write_chunk("a");
    }
  };
  write_chunks(40, /*read_bytes=*/1000);
  EXPECT_EQ(server.statistics.slow_client_count, 0);
  write_chunks(12, /*read_bytes=*/0);
  EXPECT_EQ(server.statistics.slow_client_count, 1);
}

}  // namespace
}  // namespace kvhandoff::http
