#pragma once

#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {

/// States the outcome of a request whose decode instance has a fault, as the client sees it. A test
/// lets one attempt finish, and the client must get exactly that attempt's output. So a test does
/// not depend on whether the gateway cancels a suspect attempt or runs a second one beside it.
///
/// Each function refers to the latest request of the client.
class FailoverFixture : public ScriptedFleet {
 protected:
  /// How many instances a request may occupy if it stalls each of them.
  static constexpr std::size_t kMaxStalledInstanceCount = 3;

  /// Lets the engine of `call` complete the response. It succeeds if the client then has status 200
  /// and that output exactly once, and no attempt is left running. Before, at most two attempts
  /// may be live, on different instances.
  [[nodiscard]] testing::AssertionResult finish_attempt(EngineCall* call);
  /// As `finish_attempt`, for the first dispatch. No instance may have started the request twice.
  [[nodiscard]] testing::AssertionResult finish_first_attempt();
  /// As `finish_attempt`, for `find_healthy_attempt`.
  [[nodiscard]] testing::AssertionResult finish_healthy_attempt() {
    return finish_attempt(find_healthy_attempt());
  }

  /// All dispatches, in their order.
  [[nodiscard]] std::vector<EngineCall*> get_attempts();
  /// The dispatches that the gateway has not closed.
  [[nodiscard]] std::vector<EngineCall*> get_live_attempts();
  /// These return a live attempt, or null. A healthy instance answers, and has no stall or drain.
  [[nodiscard]] EngineCall* find_healthy_attempt();
  [[nodiscard]] EngineCall* find_attempt_on(const ScriptedInstance& instance);
  [[nodiscard]] EngineCall* find_oldest_attempt();
  /// Runs until `find_healthy_attempt` has a result.
  [[nodiscard]] bool wait_for_healthy_attempt(Duration timeout);
  /// Pauses the instance of the latest dispatch, and returns after `duration` while it is paused.
  void start_pause(Duration duration);
  /// Pauses that instance for `duration`, resumes it, and lets the gateway notice that.
  void pause_instance(Duration duration);
  /// Reports the arrival and the first token of `call`, unless its engine already has it.
  static void report_first_token(EngineCall& call, const char* arrival = kArrived);
  /// Runs the world, and lets a healthy instance report the first token of each new attempt.
  void run_healthy_instances(Duration duration);
};

}  // namespace kvhandoff::gateway
