#include "unit/check/record_fixture.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

namespace kvhandoff::check {

RecordFixture::RecordFixture()
    : nodes_{"decode/0", "decode/1", "gateway/0", "tracker/0", "tracker/1", "tracker/2"} {
  record_.run.settings = {.pods = 4,
                          .ranks_per_pod = 2,
                          .pods_per_host = 2,
                          .decode_workers = 2,
                          .gateways = 1,
                          .trackers = 3,
                          .kv_bytes_per_token = 1024};
  record_.run.end_ms = 60'000;
  for (int pod_index = 0; pod_index < 4; ++pod_index) {
    const std::string_view pod = record_.intern_string(fmt::format("pod/{}", pod_index));
    nodes_.push_back(fmt::format("{}/rank/0", pod));
    nodes_.push_back(fmt::format("{}/rank/1", pod));
    add_event({.time_ms = -500, .node = "tracker/0", .event = "readmit", .pod = pod});
  }
  for (const std::string& node : nodes_) {
    add_event({.time_ms = -1000, .node = record_.intern_string(node), .event = "node_start"});
  }
}

RequestRecord& RecordFixture::add_request(double sent_ms, std::string_view request_id) {
  ++record_.run.request_count;
  add_event({.time_ms = sent_ms + 1,
             .node = "gateway/0",
             .event = "request",
             .request_id = record_.intern_string(request_id)});
  return record_.requests.emplace_back(RequestRecord{.request_id = std::string(request_id),
                                                     .output_length = 10,
                                                     .sent_ms = sent_ms,
                                                     .deadline_ms = sent_ms + 10'000});
}

void RecordFixture::add_transfer(double sent_ms, std::string_view request_id,
                                 std::string_view pod) {
  RequestRecord& request = add_request(sent_ms, request_id);
  request.status = 200;
  request.outcome = "completed";
  request.path = "transfer";
  request.first_token_ms = sent_ms + 61;
  request.end_ms = sent_ms + 501;
  request.token_count = 10;
  request.correct = true;

  const std::string_view rank = record_.intern_string(fmt::format("{}/rank/0", pod));
  const std::vector<EventRecord> events = {
      {.time_ms = 1, .node = "gateway/0", .event = "dispatch", .peer = "decode/0"},
      {.time_ms = 2, .node = "decode/0", .event = "admit", .deadline_ms = request.deadline_ms},
      {.time_ms = 3, .node = rank, .event = "offer"},
      {.time_ms = 4, .node = "decode/0", .event = "transfer_start", .incarnation = 7},
      {.time_ms = 10, .node = rank, .event = "prefill_start"},
      {.time_ms = 45, .node = rank, .event = "prefill_end"},
      {.time_ms = 50, .node = "decode/0", .event = "transfer_end", .longest_stall_ms = 5},
      {.time_ms = 51, .node = rank, .event = "release", .reason = "acknowledged", .bytes = 0},
      {.time_ms = 60, .node = "decode/0", .event = "first_token", .reason = "transfer"},
      {.time_ms = 499, .node = "decode/0", .event = "decode_end", .reason = "completed"},
      {.time_ms = 500, .node = "gateway/0", .event = "finish", .reason = "completed"}};
  for (EventRecord event : events) {
    event.time_ms += sent_ms;
    event.request_id = record_.intern_string(request_id);
    event.attempt = 1;
    event.pod = pod;
    add_event(event);
  }
}

void RecordFixture::add_fallback(double sent_ms, double abandon_ms) {
  add_transfer(sent_ms);
  const double delay_ms = abandon_ms - (sent_ms + 50);
  for (const char* name : {"transfer_end", "release", "first_token", "decode_end", "finish"}) {
    get_event(name).time_ms += delay_ms;
  }
  get_event("first_token").reason = "local_prefill";
  get_request().path = "local_prefill";
  *get_request().first_token_ms += delay_ms;
  get_request().end_ms += delay_ms;

  EventRecord& abandon = get_event("transfer_end");
  abandon.event = "abandon";
  abandon.reason = "stalled";
  abandon.last_progress_ms = sent_ms + 20;
  abandon.longest_stall_ms = abandon_ms - *abandon.last_progress_ms;
  EventRecord fallback = abandon;
  fallback.event = "fallback";
  add_event(fallback);
}

void RecordFixture::add_part(double end_ms) {
  for (const char* name : {"offer", "transfer_start", "transfer_end", "release"}) {
    add_event(get_event(name));
  }
  get_event("transfer_end").time_ms = end_ms;
  get_event("release").time_ms = end_ms + 1;
}

void RecordFixture::add_refusal(double sent_ms) {
  add_transfer(0, "earlier-request");
  RequestRecord& request = add_request(sent_ms, "request");
  request.status = 429;
  request.outcome = "refused";
  request.retry_after_s = 1;
  request.end_ms = sent_ms + 5;
  add_event({.time_ms = sent_ms + 4,
             .node = "gateway/0",
             .event = "finish",
             .request_id = "request",
             .reason = "refused"});
}

void RecordFixture::add_event(EventRecord event) {
  record_.events.push_back(event);
}

void RecordFixture::add_verdict(double time_ms, std::string_view pod, std::string_view verdict,
                                std::uint64_t incarnation) {
  add_event({.time_ms = time_ms,
             .node = "tracker/0",
             .event = "verdict",
             .pod = pod,
             .incarnation = incarnation,
             .verdict = verdict});
}

FaultRecord& RecordFixture::add_fault(std::string action, std::string target, double start_ms,
                                      std::optional<double> end_ms) {
  std::vector<std::string> pods;
  if (target.starts_with("pod/")) pods = {target.substr(0, 5)};
  if (target == "host/0") pods = {"pod/0", "pod/1"};
  return record_.faults.emplace_back(FaultRecord{.action = std::move(action),
                                                 .target = std::move(target),
                                                 .start_ms = start_ms,
                                                 .applied_ms = start_ms + 1,
                                                 .end_ms = end_ms,
                                                 .pods = std::move(pods)});
}

FinalState& RecordFixture::add_final_state() {
  FinalState& state = record_.final_state.emplace(FinalState{.time_ms = record_.run.end_ms});
  for (const std::string& node : nodes_) {
    state.nodes.push_back({.node = node, .pool_used_bytes = 0, .open_request_count = 0});
  }
  for (const char* pod : {"pod/0", "pod/1", "pod/2", "pod/3"}) {
    state.pods.push_back({pod, "healthy"});
  }
  return state;
}

EventRecord& RecordFixture::get_event(std::string_view name) {
  std::vector<EventRecord>& events = record_.events;
  const auto event = std::ranges::find(events.rbegin(), events.rend(), name, &EventRecord::event);
  if (event == events.rend()) throw std::logic_error(fmt::format("no event is called {}", name));
  return *event;
}

void RecordFixture::remove_events(std::string_view name) {
  std::erase_if(record_.events, [&](const EventRecord& event) { return event.event == name; });
}

CheckResult RecordFixture::run_check() {
  Record sorted = record_;
  std::ranges::stable_sort(sorted.events, {}, &EventRecord::time_ms);
  return check_record(sorted);
}

std::vector<std::string> RecordFixture::list_violations() {
  std::vector<std::string> names;
  for (const Violation& violation : run_check().violations) {
    names.push_back(fmt::format("{}: {}", to_string(violation.promise), violation.rule));
  }
  return names;
}

bool RecordFixture::is_exercised(Promise promise) {
  return run_check().coverage.at(static_cast<std::size_t>(promise)).is_exercised;
}

}  // namespace kvhandoff::check
