// Runs one pod and one decode worker in a simulated world, and calls them without a gateway.
#pragma once

#include <gtest/gtest.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <deque>

#include "backends/fake/roles.h"
#include "backends/fake/tokenizer.h"
#include "http/client.h"
#include "kvhandoff/tracker.h"
#include "simulation/world/event_log.h"
#include "simulation/world/virtual_device.h"

namespace kvhandoff::model {

class EngineFixture : public testing::Test {
 protected:
  static constexpr std::uint16_t kPrefillPort = 8001;
  static constexpr std::uint16_t kDecodePort = 8002;

  struct EngineNode {
    simulation::Process& process;
    BlockPool pool;
    std::unique_ptr<serving::Role> role{};

    [[nodiscard]] double get_gauge(std::string_view name) const {
      const std::vector<serving::Gauge> gauges = role->get_gauges();
      return std::ranges::find(gauges, name, &serving::Gauge::name)->value;
    }
  };

  /// The ranks are one tensor-parallel instance.
  void start_engines(std::uint32_t rank_count = 1) {
    const Address group_address{.port = 8003};
    for (std::uint32_t rank = 0; rank <= rank_count; ++rank) {
      simulation::Process& process = world.start_process("engine/" + std::to_string(rank));
      EngineNode& node = nodes.emplace_back(EngineNode{
          process, BlockPool({.block_bytes = options.model.block_bytes,
                              .capacity_bytes = pool_tokens * options.model.kv_bytes_per_token})});
      Devices devices{
          std::make_unique<simulation::VirtualDevice>(world.get_network(), process, cpus)};
      options.on_event = [this, sink = log.create_sink(process)](const Event& event) {
        sink(event);
        on_event(event);
      };
      options.api_port = rank < rank_count ? kPrefillPort : kDecodePort;
      node.role = rank < rank_count
                      ? create_prefill_rank(
                            process, std::move(devices), node.pool,
                            {options, {"host/0", "pod/0"}, rank, rank_count, {}, group_address})
                      : create_decode_worker(process, std::move(devices), node.pool,
                                             {.engine = options,
                                              .name = "decode/0",
                                              .decode_cache_tokens = 2 * pool_tokens});
    }
    world.run_for(std::chrono::seconds(5));
    for (const EngineNode& node : nodes) ASSERT_TRUE(node.role->is_ready());
  }

  void TearDown() override {
    world.run_for(std::chrono::seconds(1));
    for (const EngineNode& node : nodes) {
      EXPECT_EQ(node.get_gauge("pool_blocks_used"), 0);
      EXPECT_EQ(node.get_gauge("open_requests"), 0);
    }
    EXPECT_EQ(nodes.back().get_gauge("decode_cache_tokens_used"), 0);
  }

  std::unique_ptr<http::Exchange> start_request(std::uint16_t port, const boost::json::value& body,
                                                std::vector<http::Header> headers = {}) {
    const char* path =
        body.as_object().contains("messages") ? "/v1/chat/completions" : "/v1/completions";
    return http::create_multiplexed_client(client_process, {.port = port}, "")
        ->start_exchange({"POST", path, std::move(headers), boost::json::serialize(body)}, [] {});
  }

  http::Response wait_for_response(http::Exchange& exchange) {
    EXPECT_TRUE(world.run_until([&] { return exchange.is_complete(); }, std::chrono::seconds(10)));
    return exchange.get_response();
  }

  /// Returns `body` with the kv_transfer_params that the prefill instance answers.
  boost::json::value run_prefill(boost::json::value body) {
    boost::json::value& parameters = body.as_object()["kv_transfer_params"];
    parameters = boost::json::object{{"do_remote_decode", true}};
    parameters = boost::json::parse(wait_for_response(*start_request(kPrefillPort, body)).body)
                     .at("kv_transfer_params");
    return body;
  }

  http::Response run_decode(const boost::json::value& body,
                            std::vector<http::Header> headers = {}) {
    return wait_for_response(*start_request(kDecodePort, body, std::move(headers)));
  }

  [[nodiscard]] boost::json::string get_expected_text(const std::vector<Token>& prompt,
                                                      std::uint32_t begin_index,
                                                      std::uint32_t end_index) const {
    return {generate_text(compute_reference(options.model, prompt), begin_index, end_index)};
  }

  std::size_t pool_tokens = 4000;
  simulation::World world;
  simulation::EventLog log{world};
  EventSink on_event = ignore_event;
  simulation::SharedCpus cpus;
  EngineOptions options{.model = {.kv_bytes_per_token = 37, .block_bytes = 1000},
                        .trackers = {{.port = 7000}},
                        .secret = {},
                        .agent_address = {}};
  Tracker tracker{
      world.start_process("tracker"),
      {.listen_address = options.trackers.front(), .trackers = options.trackers, .secret = {}}};
  simulation::Process& client_process = world.start_process("client");
  /// The ranks, and then the decode worker.
  std::deque<EngineNode> nodes;
};

}  // namespace kvhandoff::model
