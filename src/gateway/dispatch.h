#pragma once

#include "gateway/instance_pool.h"
#include "gateway/openai/prefix_hasher.h"
#include "gateway/request_recorder.h"

namespace kvhandoff::gateway {

/// One request to one instance: its booking, its exchange with the API, and the agent's reports on
/// it. Destroying it cancels the request.
class Dispatch {
 public:
  Dispatch(Runtime& runtime, InstancePool& pool, const policy::Demand& demand,
           const policy::Choice& choice, Instance::ReportHandler on_report);
  /// For a request that needs no device, and so no booking.
  Dispatch(Runtime& runtime, InstancePool& pool, policy::InstanceId instance_id,
           Instance::ReportHandler on_report);
  Dispatch(const Dispatch&) = delete;
  Dispatch& operator=(const Dispatch&) = delete;
  ~Dispatch();

  /// Call it once, before `send_request`. `recorder` must outlive the dispatch.
  void start_record(RequestRecorder& recorder, const proto::Dispatch& message) {
    recorder_ = &recorder;
    record_ = &recorder.add_dispatch(instance_, message);
  }
  /// Adds this dispatch's identity to `message`, and encodes it for the request's body.
  [[nodiscard]] std::string encode_message(proto::Dispatch message) const;
  /// Call it once. `on_progress` is as for `http::Client::start_exchange`.
  void send_request(http::Request request, Task on_progress);
  /// The caller fills in the result at once.
  [[nodiscard]] proto::Assignment& add_assignment();
  /// Asks the agent for a report.
  void send_poll();
  /// Tells the agent, and through it all gateways, that the instance caches the prompt. If the
  /// request is cancelled before the instance has much of its state, they learn that too.
  /// `is_loading` says that a `HistoryEnded` will follow.
  void publish_prefixes(const PromptKeys& keys, const proto::Report::Arrived& arrived,
                        bool is_loading = false);
  /// The request needs no more prefill, and its agent no cancellation.
  void end_prefill();
  /// See `http::Exchange::check_connection`. By default, a restart is the last resort.
  void set_restart_cost(Duration restart_cost) { restart_cost_ = restart_cost; }
  void record_result(Outcome outcome) const;

  [[nodiscard]] std::uint64_t get_id() const { return id_; }
  [[nodiscard]] Instance& get_instance() const { return instance_; }
  [[nodiscard]] http::Exchange& get_exchange() const { return *exchange_; }
  [[nodiscard]] const DispatchRecord& get_record() const { return *record_; }
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  /// Those of the instance and of its pool at the start time.
  [[nodiscard]] std::uint64_t get_outage_count() const { return outage_count_; }
  [[nodiscard]] std::uint64_t get_pool_outage_count() const { return pool_outage_count_; }
  /// Whether the connection that the dispatch names is still open.
  [[nodiscard]] bool is_attached() const;

 private:
  void record_report(const proto::Report& report);
  /// A prefill instance keeps the part of a cancelled prompt that it has computed.
  void record_intake(const proto::Report& report);
  void set_retraction_end(std::uint64_t wait_us, std::uint64_t service_us);
  void send_prompt(proto::CachedPrefix prompt);

  Runtime& runtime_;
  InstancePool& pool_;
  Instance& instance_;
  const TimePoint start_time_;
  /// How long the engine has lacked the request. Empty once it has it, or has named a cause.
  std::optional<Duration> upload_delay_ = Duration{};
  const std::uint64_t outage_count_ = instance_.get_outage_count();
  const std::uint64_t pool_outage_count_ = pool_.get_outage_count();
  const std::uint64_t connection_id_;
  const std::uint64_t id_;
  policy::BookingId booking_id_ = 0;
  RequestRecorder* recorder_ = nullptr;
  DispatchRecord* record_ = nullptr;
  /// False after `end_prefill`.
  bool needs_cancellation_ = true;
  std::unique_ptr<http::Exchange> exchange_;
  Duration restart_cost_ = Duration::max();
  /// It has an assignment and no refusal. After its first token, the agent ignores a
  /// cancellation, so only an orderly close ends it at once: a lost reset is not sent again.
  bool may_be_running_ = false;
  /// The last published key. A cancellation before `retraction_end_` takes that publication back.
  std::uint64_t published_key_ = 0;
  TimePoint retraction_end_ = TimePoint::min();
  /// The publication of a prompt with a long prefill, which is repeated at the end of that prefill.
  /// The cache evicts it after the turns that have overtaken it, and so must the agent's directory.
  std::unique_ptr<proto::CachedPrefix> slow_prompt_;
};

}  // namespace kvhandoff::gateway
