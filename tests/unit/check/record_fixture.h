// Builds run records by hand. Each test starts from a record that keeps every promise.
#pragma once

#include <gmock/gmock.h>

#include <string>
#include <vector>

#include "tools/check/check.h"

namespace kvhandoff::check {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// A cluster of 4 pods with 2 ranks on 2 hosts, 2 decode workers, 1 gateway and 3 trackers. The run
/// lasts 60 s, and every pod starts with incarnation 7.
class RecordFixture : public testing::Test {
 protected:
  RecordFixture();

  /// Adds the request "request" at `sent_ms`. It is admitted on decode/0 after 2 ms, loads from
  /// pod/0/rank/0 between 4 and 50 ms, has its first token at 60 ms and ends at 500 ms.
  void add_transfer(double sent_ms, std::string_view request_id = "request",
                    std::string_view pod = "pod/0");
  /// Like `add_transfer`, but the load makes no progress from 20 ms on, and is abandoned as stalled
  /// at `abandon_ms`. The request then completes by local prefill.
  void add_fallback(double sent_ms, double abandon_ms);
  /// Gives the last transfer a further part, whose load ends at `end_ms`.
  void add_part(double end_ms);
  /// Adds the request "request", which gets a 429 after 5 ms, behind one that succeeds.
  void add_refusal(double sent_ms);

  void add_event(EventRecord event);
  void add_verdict(double time_ms, std::string_view pod, std::string_view verdict = "dead",
                   std::uint64_t incarnation = 7);
  /// The fault is applied 1 ms after `start_ms`.
  FaultRecord& add_fault(std::string action, std::string target, double start_ms,
                         std::optional<double> end_ms = std::nullopt);
  /// Every node answers with empty gauges, and every pod is healthy.
  FinalState& add_final_state();

  /// The last event called `name`.
  EventRecord& get_event(std::string_view name);
  void remove_events(std::string_view name);
  RequestRecord& get_request() { return record_.requests.back(); }

  CheckResult run_check();
  /// Each violation as "promise: rule".
  std::vector<std::string> list_violations();
  bool is_exercised(Promise promise);

  Record record_;

 private:
  RequestRecord& add_request(double sent_ms, std::string_view request_id);
  std::vector<std::string> nodes_;
};

}  // namespace kvhandoff::check
