#pragma once

#include "gateway/classify_response.h"
#include "gateway/failure_history.h"
#include "gateway/handoff.h"

namespace kvhandoff::gateway {

/// One dispatch of a request to one decode instance, with its handoff and its stream parser. It
/// observes the instance and decides nothing for the request. Destroying it cancels the dispatch
/// and the handoff.
///
/// Attempts share only the objects of `RequestScope` and the `StreamHistory`. Each has its own
/// handoff, so none can read KV state that another one has loaded.
class DecodeAttempt {
 public:
  /// What a report of the decode agent requires of the request.
  enum class ReportKind {
    kNone,
    /// The report can change the result of `classify_response`.
    kResponse,
    /// The control connection has closed before the first token, and that ends the attempt.
    kDisconnection,
    kRefusal,
    kArrival,
    kLatePrefill,
    kFirstToken,
  };
  /// The result of one call of `read_stream`.
  struct StreamProgress {
    ResponseVerdict verdict;
    /// Whether an event with data has arrived, even one that repeats delivered output.
    bool has_progress = false;
  };
  enum class Health { kUnknown, kHealthy, kFailed };

  /// Books the instance of `choice`. `on_report` and `on_response` may destroy the attempt.
  DecodeAttempt(const RequestScope& request, const policy::Choice& choice,
                std::unique_ptr<Handoff> handoff, StreamParser parser,
                Instance::ReportHandler on_report, Task on_response);

  /// Call it once. It adds the identity of the request and the attempt to `message`.
  void send_request(proto::Dispatch message);
  /// Gives the running handoff to the attempt that replaces this one, which must then be destroyed.
  [[nodiscard]] std::unique_ptr<Handoff> release_handoff() { return std::move(handoff_); }
  /// Call it with each argument of `on_report`. The caller passes an arrival on to the handoff.
  [[nodiscard]] ReportKind record_report(const proto::Report* report);
  /// Enters `kGenerating` and ends the handoff. `cache_usage` is as for `filter_response`.
  void start_generation(TimePoint now, bool used_transfer, std::optional<CacheUsage> cache_usage);
  /// Call it at each tick. It polls the agent while the attempt has no output.
  void handle_tick(std::uint64_t tick_index, Duration output_silence);

  [[nodiscard]] ResponseVerdict inspect_response() const {
    return classify_response(get_response_state());
  }
  /// Parses a `kOutput` stream, and writes the events that the client lacks to `events`. It
  /// replaces a `kInternalErrorEvent` response with status 500.
  [[nodiscard]] StreamProgress read_stream(std::string& events);
  /// Parses a `kOutput` response that is no stream. With `kCompleted`, its body is the client's.
  [[nodiscard]] ResponseVerdict read_response();
  /// Requests /health from the instance at the first call. `on_response` runs with the answer.
  [[nodiscard]] Health probe_health();
  /// Records that this attempt has added to the output of an attempt that failed.
  void set_extended_output(bool has_extended_output) { has_extended_output_ = has_extended_output; }

  [[nodiscard]] AttemptState get_state() const;
  [[nodiscard]] bool is_generating() const { return handoff_ == nullptr; }
  /// Whether the engine has the request, or has had it.
  [[nodiscard]] bool has_arrived() const { return get_state() != AttemptState::kDispatched; }
  /// Whether the agent has confirmed the admission in the answer to a poll.
  [[nodiscard]] bool is_admitted() const { return is_admitted_; }
  /// Whether the engine has sent a comment while its stream waits for the first token.
  [[nodiscard]] bool has_keep_alive_comment() const {
    return get_response().status == 200 && get_response().body.starts_with(':');
  }
  /// Whether the agent may have admitted the request.
  [[nodiscard]] bool is_assigned() const { return get_state() >= AttemptState::kAssigned; }
  /// Whether the instance may have run a tool for the request. An engine generates nothing before
  /// its assignment, but the report of its first token can be lost.
  [[nodiscard]] bool may_have_side_effects() const {
    return parser_.get_report().has_side_effects && is_assigned();
  }
  /// Whether another attempt may run after or beside this one. Every restart or move requires it,
  /// unless the agent has refused the request.
  [[nodiscard]] bool is_replaceable() const {
    return !may_have_side_effects() && parser_.get_history().can_continue();
  }
  /// Null in `kGenerating`.
  [[nodiscard]] Handoff* get_handoff() const { return handoff_.get(); }
  [[nodiscard]] Dispatch& get_dispatch() { return dispatch_; }
  [[nodiscard]] const Dispatch& get_dispatch() const { return dispatch_; }
  [[nodiscard]] Instance& get_instance() const { return dispatch_.get_instance(); }
  [[nodiscard]] http::Response& get_response() const {
    return dispatch_.get_exchange().get_response();
  }
  [[nodiscard]] StreamParser& get_parser() { return parser_; }
  [[nodiscard]] const StreamParser& get_parser() const { return parser_; }
  /// Whether the instance seemed to have memory for the request when it was selected.
  [[nodiscard]] bool expects_room() const { return expects_room_; }
  /// Whether the agent's latest report says that the engine does not have the request.
  [[nodiscard]] bool is_absent() const { return is_absent_; }
  /// How long the agent has been reporting that, without any output.
  [[nodiscard]] Duration get_absent_time() const { return absent_time_; }
  /// Whether the agent lacks the request on a new connection. The instance can then take it again.
  [[nodiscard]] bool has_instance_restarted() const {
    return is_absent_ && !dispatch_.is_attached();
  }
  /// Requires `kGenerating`.
  [[nodiscard]] TimePoint get_first_token_time() const { return first_token_time_; }
  [[nodiscard]] bool has_used_transfer() const { return used_transfer_; }
  /// How long the request itself may keep the API server busy. It is zero once the engine has it.
  [[nodiscard]] Duration estimate_tokenization_time() const;
  /// Describes the attempt as if it failed now.
  [[nodiscard]] FailureHistory::Failure describe_failure() const;

 private:
  [[nodiscard]] ResponseState get_response_state() const;
  [[nodiscard]] FailureHistory::Kind get_failure_kind() const;
  /// Whether the attempt goes on without its control connection. Its next poll reattaches it.
  [[nodiscard]] bool survives_disconnection() const;
  /// Tells the agent to compute a sequence that the engine has started after the first token.
  void assign_further_sequence();

  const RequestScope& request_;
  Task on_response_;
  Dispatch dispatch_;
  std::unique_ptr<http::Exchange> health_probe_;
  /// It refers to `dispatch_`, so it is destroyed first.
  std::unique_ptr<Handoff> handoff_;
  StreamParser parser_;
  TimePoint first_token_time_;
  Duration absent_time_{};
  bool is_absent_ = false;
  bool is_admitted_ = false;
  const bool expects_room_;
  bool used_transfer_ = false;
  bool has_extended_output_ = false;
};

}  // namespace kvhandoff::gateway
