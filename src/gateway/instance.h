#pragma once

#include <map>
#include <set>

#include "gateway/api_monitor.h"
#include "gateway/pool_summary.h"
#include "http/descriptor_budget.h"
#include "kvhandoff/agent.pb.h"
#include "kvhandoff/policy/instance_selector.h"
#include "library/net/persistent_client.h"

namespace kvhandoff::gateway {

inline constexpr const char* kDataParallelRankHeader = "X-data-parallel-rank";

class InstancePool;

/// A gateway's connections to one engine instance: to its agent, and to its API.
class Instance final : public net::PersistentClient<proto::AgentMessage> {
 public:
  /// Gets the reports on one dispatch, and null when the control connection ends. It may close any
  /// dispatch.
  using ReportHandler = std::function<void(const proto::Report*)>;

  /// What the trackers say of the instance.
  struct Listing {
    /// For a decode instance, both labels are its name.
    FailureDomain domain;
    bool is_listed = false;
    bool is_healthy = false;
    /// It has failed. An instance that drains or has another model is neither healthy nor lost.
    bool is_lost = false;
    bool is_stalled = false;
    /// Its pod has been dead or quarantined, and not healthy since.
    bool is_excluded = false;
    /// It was healthy when this gateway's lease ended, and the gateway has had no verdict since.
    bool has_expired = false;
  };

  Instance(InstancePool& pool, policy::InstanceId id, const std::string& address);

  [[nodiscard]] policy::InstanceId get_id() const { return id_; }
  /// Equal on all gateways.
  [[nodiscard]] std::uint64_t get_address_hash() const { return address_hash_; }
  [[nodiscard]] const Listing& get_listing() const { return listing_; }
  /// These two are those of the latest connection.
  [[nodiscard]] const proto::AgentMessage::Hello& get_hello() const { return hello_; }
  [[nodiscard]] const proto::AgentMessage::Load& get_load() const { return load_; }
  /// When the load first said that the instance is stalled, or drains. Valid while it says so.
  [[nodiscard]] TimePoint get_stall_report_time() const { return stall_report_time_; }
  [[nodiscard]] TimePoint get_drain_report_time() const { return drain_report_time_; }
  [[nodiscard]] policy::Availability get_availability() const { return availability_; }
  [[nodiscard]] bool is_usable() const {
    return availability_ != policy::Availability::kUnavailable;
  }
  /// Includes this gateway's requests that are on their way.
  [[nodiscard]] std::size_t count_streams() const {
    return std::max<std::size_t>(load_.stream_count(), dispatches_.size());
  }
  [[nodiscard]] const std::set<std::string>& get_adapters() const { return adapters_; }
  /// Removes the adapter `name` if `response` says that it is unloaded, and returns whether it did.
  bool remove_unloaded_adapter(const std::string& name, const http::Response& response);
  /// How long the agent has left a poll unanswered, or has been disconnected. It grows only at
  /// ticks, so a pause of this gateway does not count. Nor does a delay that may be its own.
  [[nodiscard]] Duration get_silence() const { return silence_.value_or(Duration{}); }
  [[nodiscard]] bool is_silent() const;
  /// How late a short message, and a request with its body, may be without any fault of the
  /// instance. Both are 0 unless the gateway has such delays with other instances too.
  [[nodiscard]] Duration get_message_allowance() const;
  [[nodiscard]] Duration get_upload_allowance() const;
  /// A request has reached the engine, which had lacked it for `delay` without a known cause.
  void record_upload_delay(Duration delay);
  /// Whether that silence has lasted for 40% of its timeout, which is two polls by default.
  [[nodiscard]] bool has_overdue_poll() const;
  /// Whether it is disconnected, silent or stalled, or the trackers say that it is lost.
  [[nodiscard]] bool has_failed() const;
  /// Whether the silence is long enough to replace the control connection.
  [[nodiscard]] bool is_reconnection_due() const;
  [[nodiscard]] ApiMonitor::State get_api_state() const { return api_monitor_.get_state(); }
  /// Empty while the API is responsive.
  [[nodiscard]] std::string describe_api_failure() const;
  /// Call it if a request has failed, or is slow to arrive.
  void request_api_probe();
  /// How often the instance has been gone. A reset of its connections is no outage.
  [[nodiscard]] std::uint64_t get_outage_count() const { return outage_count_; }
  /// The prefill time of an uncached prompt when nothing disturbs the device.
  [[nodiscard]] Duration estimate_base_time(std::size_t token_count) const;
  /// Whether another router has addressed `request` to this instance.
  [[nodiscard]] bool is_target(const http::Request& request) const;
  /// Requires that the instance has been available. A rank header in `request` takes precedence.
  [[nodiscard]] std::unique_ptr<http::Exchange> start_exchange(http::Request request,
                                                               Task on_progress) const;

  /// Returns the dispatch id.
  [[nodiscard]] std::uint64_t open_dispatch(ReportHandler on_report);
  /// If the request `may_be_running`, the agent is later told to abort it, because the API
  /// connection that carries its cancellation may be lost.
  void close_dispatch(std::uint64_t dispatch_id, bool may_be_running);
  /// The message that goes to the agent at the end of this turn of the event loop.
  [[nodiscard]] proto::GatewayMessage& get_output();
  void send_poll();
  /// Applies the parts of another gateway's `update` that are new to this one.
  void apply_update(const proto::InstanceUpdate& update);

 private:
  friend class InstancePool;

  void handle_connect() override {}
  void handle_message(const proto::AgentMessage& message) override;
  void handle_disconnect(const std::string& description) override;
  void handle_hello(const proto::AgentMessage::Hello& hello);
  void set_load(const proto::AgentMessage::Load& load);
  void apply_prefix_change(const proto::CachedPrefix& change);
  void notify_dispatch(std::uint64_t dispatch_id, const proto::Report* report);
  void handle_api_change();
  void count_outages();
  void start_silence();
  /// `poll_tick` is `AgentMessage::answered_poll_tick`.
  void record_answer(std::uint64_t poll_tick);
  /// Whether the last tick of the silence counts against the instance.
  [[nodiscard]] bool is_silence_evidence() const;
  void check_connection();
  /// The index of the first tick at which `check_connection` can have anything to do. Whatever
  /// makes it earlier must call `InstancePool::request_check`.
  [[nodiscard]] std::uint64_t compute_check_tick() const;
  [[nodiscard]] std::uint64_t compute_poll_tick() const;
  [[nodiscard]] Duration get_reconnect_timeout() const;
  void report_detached_dispatches();
  [[nodiscard]] policy::Availability assess_availability() const;

  InstancePool& pool_;
  const policy::InstanceId id_;
  const std::string address_;
  const std::uint64_t address_hash_;
  Listing listing_;
  /// Whether the open connection has had a hello from the expected kind of instance.
  bool has_hello_ = false;
  /// Whether the latest hello has named another model than that of the pool.
  bool has_other_model_ = false;
  /// The latest `AgentMessage::has_more_prefixes`, or whether a relayed change was lost.
  bool has_more_prefixes_ = false;
  /// The `CachedPrefix::sequence` of the last change that was applied.
  std::uint64_t prefix_sequence_ = 0;
  /// Whether an instance of its `Hello::step_group` has failed.
  bool has_group_failed_ = false;
  proto::AgentMessage::Hello hello_;
  proto::AgentMessage::Load load_;
  TimePoint stall_report_time_;
  TimePoint drain_report_time_;
  std::set<std::string> adapters_;
  /// What the pool's summary counts of it.
  std::optional<PoolSummary::Entry> summary_entry_;
  policy::Availability availability_ = policy::Availability::kUnavailable;
  /// For the control connection, and the API connection of the gateway's own thread.
  http::DescriptorBudget::Claim descriptors_;
  std::unique_ptr<http::Client> api_;
  ApiMonitor api_monitor_{[this] { handle_api_change(); }};
  std::uint64_t outage_count_ = 0;
  /// A new instance is in an outage that does not count.
  bool is_in_outage_ = true;
  std::map<std::uint64_t, ReportHandler> dispatches_;
  std::uint64_t last_dispatch_id_;
  /// The dispatches up to this one began on an earlier connection.
  std::uint64_t last_detached_id_ = 0;
  Duration time_since_retention_{};
  /// The dispatches that have ended but may still run, by the tick from which the agent is told.
  std::multimap<std::uint64_t, std::uint64_t> abandoned_ids_;
  std::optional<proto::GatewayMessage> output_;
  /// Empty while the instance is connected and has answered its polls.
  std::optional<Duration> silence_ = Duration{};
  /// The time since the start of the silence that `silence_` does not include.
  Duration uncounted_silence_{};
  /// Indices of the pool's ticks: those of the silence's start, the last poll and the next check.
  std::uint64_t silence_tick_ = 0;
  std::uint64_t poll_tick_;
  std::uint64_t check_tick_ = 0;
  net::Lifetime lifetime_;
};

}  // namespace kvhandoff::gateway
