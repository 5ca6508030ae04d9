// A stand-in for a vLLM instance with the connector, on a simulated network.
#pragma once

#include <boost/json/object.hpp>
#include <set>

#include "http/server.h"
#include "http/text_model.h"
#include "kvhandoff/fleet_watcher.h"
#include "kvhandoff/source.h"
#include "simulation/world/world.h"

namespace kvhandoff::vllm {

using namespace std::chrono_literals;

/// One token for each byte.
[[nodiscard]] std::vector<http::Token> tokenize_text(std::string_view text);
/// Each output token depends on all tokens before it, and its text is its id after a space.
[[nodiscard]] std::string generate_text(std::vector<http::Token> tokens, std::size_t token_count);

/// Its API server and its engine core are separate processes, as in vLLM. It prefills in arrival
/// order, and decodes one token every 20 ms.
class MockEngine {
 public:
  /// A `name` that starts with "pod/" makes it a prefill instance, and any other a decode instance.
  MockEngine(simulation::World& world, const std::string& name, std::uint16_t api_port,
             const std::vector<Address>& trackers, const std::string& fingerprint);
  ~MockEngine();

  void kill_processes();
  void pause_processes();
  void resume_processes();
  /// The engine starts no more prefill, while its heartbeats and its API server go on.
  void hang_compute();
  [[nodiscard]] std::size_t get_open_count() const { return open_count_; }

  simulation::Process& api_process;
  simulation::Process& core_process;
  Duration prefill_time_per_token = 200us;
  /// If not 200, each completion request gets this status.
  unsigned status = 200;
  /// The decode instance recomputes the state of these pods.
  std::set<std::string> unreachable_pods;
  /// Ends each stream after this many tokens, as an instance that shuts down does.
  std::optional<std::size_t> abort_token_count;
  /// Renders `messages` even if kv_transfer_params has `prompt_token_ids`.
  bool ignores_prompt_token_ids = false;

  struct ReceivedRequest {
    TimePoint time;
    http::Request request;
    boost::json::object body;
  };
  std::vector<ReceivedRequest> requests;

 private:
  class Generation;

  std::string name_;
  bool is_hung_ = false;
  std::size_t open_count_ = 0;
  TimePoint prefill_end_;
  std::unique_ptr<Source> source_;
  std::unique_ptr<FleetWatcher> watcher_;
  std::unique_ptr<http::Server> server_;
};

}  // namespace kvhandoff::vllm
