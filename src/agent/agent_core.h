#pragma once

#include <set>
#include <unordered_map>

#include "agent/device_meter.h"
#include "agent/history_offers.h"
#include "agent/loss_meter.h"
#include "agent/phase_table.h"
#include "agent/prefix_directory.h"
#include "agent/protocol.h"
#include "library/net/periodic_timer.h"
#include "library/net/server.h"

namespace kvhandoff::agent {

/// The part of an agent that both roles share: the gateways' connections, the device's meter, the
/// publication of the load, the engine's loads, and its offers of histories. Use it on the
/// runtime's thread.
class AgentCore : private HistoryOffers::Owner {
 public:
  virtual ~AgentCore() = default;

  [[nodiscard]] Address get_address() const;
  [[nodiscard]] const DeviceMeter& get_meter() const { return meter_; }
  void set_adapters(const std::vector<std::string>& names);
  void report_phases(std::span<const PhaseReport> reports);
  void start_drain();
  void set_paused(bool is_paused);

  /// Any thread may call these two.
  void run_or_post(Task task) const { runtime_.run_or_post(lifetime_.guard(std::move(task))); }
  [[nodiscard]] bool may_have_commands() const { return commands_.may_have_commands(); }

  std::vector<Command> take_commands() { return commands_.take_commands(); }
  void report_load(RequestId request_id, const LoadProgress& progress);
  void report_load_between_steps(RequestId request_id, const LoadProgress& progress);
  void report_load_failure(RequestId request_id, FallbackReason failure);
  bool try_accept_load(RequestId request_id);
  bool finish_load(RequestId request_id, std::optional<FallbackReason> failure);
  void finish_offer(OfferId offer_id, bool is_delivered);
  void remove_request(RequestId request_id, bool is_completed);
  [[nodiscard]] std::size_t get_request_count() const;

  virtual void record_cached_chunk(RequestId /*request_id*/) {}
  virtual void start_prefill_step(std::span<const PrefillChunk> chunks) = 0;
  virtual void finish_prefill_step() = 0;
  [[nodiscard]] virtual std::vector<RequestId> get_prefill_order(std::size_t max_count) const = 0;
  [[nodiscard]] virtual Duration get_queue_time() const = 0;

 protected:
  /// One gateway's connection.
  class Connection final : public net::MessageChannel<proto::GatewayMessage> {
   public:
    Connection(AgentCore& core, net::ConnectionId index, std::unique_ptr<Stream> stream);

    /// The oldest of the dispatch's requests.
    [[nodiscard]] std::optional<RequestId> find_request(std::uint64_t dispatch_id) const;
    [[nodiscard]] bool is_cancelled(std::uint64_t dispatch_id) const {
      return dispatch_id < first_open_id || cancelled_ids.contains(dispatch_id);
    }

    /// Random, so that a dispatch for an earlier connection or process matches nothing.
    const std::uint64_t id;
    /// The engine's requests, by dispatch id. One dispatch can become several.
    std::multimap<std::uint64_t, RequestId> request_ids;
    /// The gateway has given up all dispatches below `first_open_id`, and `cancelled_ids`. Their
    /// requests use another connection, and may still arrive.
    std::uint64_t first_open_id = 0;
    std::set<std::uint64_t> cancelled_ids;
    /// Sent at the end of this turn of the event loop.
    std::optional<proto::AgentMessage> output;
    /// What the gateway's copy of `prefix_directory_` lacks. Any message takes some along.
    PrefixDirectory::Changes prefix_changes;
    /// The next flush must tell this gateway the load and `prefix_changes`, directly or in a batch.
    bool needs_update = false;
    /// The latest `GatewayMessage::accepts_batches`, and when the gateway last sent anything.
    std::optional<bool> accepts_batches;
    TimePoint input_time;
    /// It grows only at checks, so a pause of this process does not count.
    Duration silence{};
    /// The part of `silence` with open requests. A gateway polls an idle instance rarely.
    Duration busy_silence{};
    /// The last reading, and when the next one is due.
    PacketCounts packet_counts;
    TimePoint loss_check_time = TimePoint::max();
    /// The loss on this connection that the host does not explain, and that on all the others.
    LossMeter own_loss;
    LossMeter other_loss;

    using MessageChannel::close;
    using MessageChannel::get_stream;

   private:
    void handle_open() override;
    void handle_message(const proto::GatewayMessage& message) override;
    void handle_close(const net::CloseReason& reason) override;

    AgentCore& core_;
    net::ConnectionId index_;
  };

  /// Where the reports on one request go. `connection` is null without a gateway.
  struct Origin {
    Connection* connection = nullptr;
    std::uint64_t dispatch_id = 0;
  };

  struct DetachedRequest {
    RequestId request_id = 0;
    /// The time since its connection had a message.
    Duration silence{};
  };

  AgentCore(Runtime& runtime, AgentOptions options);

  /// These two concern the role's own requests, which do not include the offer-only ones.
  virtual void erase_request(RequestId request_id, bool is_completed) = 0;
  [[nodiscard]] virtual std::size_t count_requests() const = 0;
  /// The request's current load has delivered its state, and is closed.
  virtual void handle_load_success(RequestId request_id) = 0;
  /// That load has failed. It stays open until the engine finishes it.
  virtual void handle_load_failure(RequestId request_id, FallbackReason failure) = 0;
  virtual void write_hello(proto::AgentMessage::Hello& /*hello*/) const {}
  virtual void write_load(proto::AgentMessage::Load& load) const = 0;
  /// May throw std::invalid_argument, which closes the connection.
  virtual void handle_assignment(RequestId /*request_id*/, const proto::Assignment& /*message*/) {}
  /// The same holds for this one.
  virtual void handle_plan(RequestId /*request_id*/, const proto::PrefillPlan& /*message*/) {}
  virtual void cancel_history_load(RequestId /*request_id*/,
                                   const proto::HistoryCancellation& /*message*/) {}
  /// The request's gateway has given it up.
  virtual void cancel_request(RequestId request_id) = 0;
  /// The request must forget its connection, which has ended.
  virtual void detach_request(RequestId request_id) = 0;
  /// The gateway of `connection` has named a dispatch that has no request on that connection.
  virtual void reattach_dispatch(Connection& /*connection*/, std::uint64_t /*dispatch_id*/) {}
  /// Its gateway has abandoned it on a later connection, or has not reattached it for
  /// `kDetachedRequestTimeout`.
  virtual void abort_detached_request(RequestId /*request_id*/) {}
  /// A gateway has given up a dispatch of an earlier connection, so no later turn of it may run.
  virtual void abandon_dispatch(std::uint64_t /*dispatch_id*/) {}
  [[nodiscard]] virtual Duration get_busy_gateway_timeout() const;
  /// Adds a report on each of the requests.
  virtual void answer_poll(std::span<const RequestId> request_ids) = 0;

  [[nodiscard]] RequestId allocate_id() final { return ++last_id_; }
  /// Sets the instance's own ranks. Throws std::invalid_argument if no ticket could name them.
  void set_sources(std::span<const SourceEndpoint> endpoints,
                   const std::string& layout_description);
  /// If `dispatch` is offer-only, adds its request, which the role then never sees.
  [[nodiscard]] std::optional<RequestId> try_add_offer_only_request(const proto::Dispatch& dispatch,
                                                                    std::size_t prompt_tokens,
                                                                    std::size_t cached_tokens);
  /// Replaces the request's previous command. If a load is open, it is cancelled with `cause`
  /// first.
  void send_command(RequestId request_id, Command command, const FallbackCause& cause = {});

  /// Null unless a connection with this `Connection::id` is open.
  [[nodiscard]] Connection* find_connection(std::uint64_t connection_id) const;
  /// Null if `dispatch` names no open connection, or is cancelled.
  [[nodiscard]] Connection* find_connection(const proto::Dispatch& dispatch) const;
  /// Detaches the dispatch's requests from any connection whose end has not arrived yet.
  void detach_dispatch(std::uint64_t dispatch_id);
  /// Removes the request from its connection.
  static void release_origin(Origin& origin, RequestId request_id);
  /// The caller fills in the result at once. It is discarded if `origin` has no connection.
  proto::Report& add_report(const Origin& origin);
  /// Call it after any change of the load.
  void schedule_flush();
  /// Makes the next flush call `on_update`.
  void schedule_update();
  /// The time that the device needs for `work` from now on, if `work` includes the open steps.
  [[nodiscard]] Duration estimate_wait(double work, policy::UnitTime max_unit_time) const;
  /// The usual `max_unit_time` of that estimate.
  [[nodiscard]] policy::UnitTime get_queue_unit_time() const;
  [[nodiscard]] TimePoint get_time() const { return runtime_.get_time(); }

  Runtime& runtime_;
  const AgentOptions options_;
  DeviceMeter meter_;
  /// Set by a role that has queued a second attempt since the last flush. Rescues come in bursts
  /// and compete for the same instances, so no batch may delay that load.
  bool has_urgent_arrival_ = false;
  /// Set by a role that publishes `Load::is_lossy`.
  std::optional<LossMeter> loss_meter_;
  /// The requests that have outlasted their connection, by dispatch id.
  std::multimap<std::uint64_t, DetachedRequest> detached_requests_;
  CommandQueue commands_{[this] { schedule_update(); }};
  /// The instance's own ranks. Empty for a decode instance that offers nothing.
  proto::SourceSet sources_;
  HistoryOffers offers_{options_.history, sources_, commands_, *this};

 private:
  void report_offer_end(const HistoryOffers::Requester& requester,
                        const proto::Report::OfferEnded& report) override;
  void emit_offer_event(Event event) override;
  void handle_history_messages(Connection& connection, const proto::GatewayMessage& message);
  proto::AgentMessage& get_output(Connection& connection);
  void handle_message(Connection& connection, const proto::GatewayMessage& message);
  void update_directory(const Connection& sender, const proto::CachedPrefix& prompt);
  /// If `is_urgent`, every gateway but the one of `informed` needs an update.
  void send_prefix_changes(const PrefixDirectory::Changes& changes, bool is_urgent,
                           const Connection* informed);
  void handle_batch_fields(Connection& sender, const proto::GatewayMessage& message);
  /// Null if no gateway that relays updates has been active just now.
  [[nodiscard]] Connection* select_relaying_gateway() const;
  /// Creates the outputs through which each gateway that `needs_update` gets it.
  void distribute_update(const proto::AgentMessage::Load& load, bool is_direct);
  void flush_output();
  void measure_packet_loss(TimePoint now);
  /// Loss that one of several connections explains has its cause at that gateway.
  [[nodiscard]] bool is_host_lossy() const;
  void send_loss_probes();
  void close_silent_connections();
  void check_detached_requests();
  void abort_dispatch(std::uint64_t dispatch_id);

  proto::AgentMessage::Adapters adapters_;
  PrefixDirectory prefix_directory_{options_.prefix_cache_tokens};
  /// See `Load::lacks_lease`.
  TimePoint missing_lease_end_ = TimePoint::min();
  PhaseTable phases_;
  /// The changes that no `InstanceUpdate` has had. Empty unless a gateway accepts batches.
  PrefixDirectory::Changes unrelayed_changes_;
  /// The id of the first connection.
  std::uint64_t agent_id_ = 0;
  std::uint64_t load_sequence_ = 0;
  RequestId last_id_ = 0;
  /// See `Load::refused_count`.
  std::uint64_t refused_count_ = 0;
  bool is_draining_ = false;
  bool is_paused_ = false;
  bool is_flush_scheduled_ = false;
  bool has_update_ = false;
  /// What all gateways were last told.
  proto::AgentMessage::Load published_load_;
  TimePoint published_queue_end_;
  proto::Report discarded_report_;
  net::Server<Connection> server_;
  net::PeriodicTimer connection_timer_;
  net::PeriodicTimer loss_probe_timer_;
  std::size_t loss_probe_count_ = 0;
  net::Lifetime lifetime_;
};

}  // namespace kvhandoff::agent
