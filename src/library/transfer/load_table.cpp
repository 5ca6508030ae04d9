#include "library/transfer/load_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

namespace kvhandoff::transfer {
namespace {

ReceiveOptions get_receive_options(const LoaderOptions& options) {
  return {.secret = options.secret,
          .detects_stalls = options.failure_scope != FailureScope::kConnection,
          .receives_stripes_in_parallel = options.receive_runtimes.size() > 1,
          .silence_timeout = options.silence_timeout,
          .stall_timeout = options.stall_timeout,
          .idle_timeout = options.idle_timeout};
}

Incarnation get_oldest_incarnation(const Ticket& ticket) {
  return std::ranges::min(ticket.stripes, {}, &TicketStripe::incarnation).incarnation;
}

/// A verdict is final for its incarnation, even after the pod has returned as a later one.
bool is_declared_dead(const PodStatus& status, Incarnation incarnation) {
  return status.dead_through > 0 && incarnation <= status.dead_through;
}

/// Why a load cannot start from a pod for which the consumer has no lease.
FallbackReason get_refusal_reason(const PodStatus& status, std::optional<Incarnation> incarnation) {
  if (status.verdict == Verdict::kDead || (incarnation && is_declared_dead(status, *incarnation))) {
    return FallbackReason::kPodDead;
  }
  return status.verdict == Verdict::kQuarantined ? FallbackReason::kPodQuarantined
                                                 : FallbackReason::kNoLease;
}

}  // namespace

// Receive threads call `lifetime_.guard` and `runtime_.post` of this table. That is safe because
// `shut_down` destroys their receivers before the table goes away.
LoadTable::LoadTable(Runtime& runtime, LoaderOptions options)
    : runtime_(runtime),
      options_(std::move(options)),
      suspicions_(runtime, options_, get_receive_options(options_)) {
  ReceiveOptions receive_options = get_receive_options(options_);
  receive_options.on_late_bytes = [this](const Address& address, std::size_t byte_count) {
    runtime_.post(lifetime_.guard([this, address, byte_count] {
      options_.on_event({.name = "late_bytes",
                         .time = runtime_.get_time(),
                         .peer = address.to_string(),
                         .byte_count = byte_count});
    }));
  };
  if (options_.receive_runtimes.empty()) options_.receive_runtimes.push_back(&runtime);
  for (Runtime* receive_runtime : options_.receive_runtimes) {
    shards_.push_back(
        {receive_runtime, std::make_shared<Receiver>(*receive_runtime, receive_options)});
  }
  if (options_.fleet_watcher != nullptr) {
    subscription_ = options_.fleet_watcher->subscribe(
        {.on_pod = std::bind_front(&LoadTable::handle_pod_status, this)});
  }
}

void LoadTable::shut_down() {
  for (Shard& shard : shards_) shard.runtime->run_and_wait([&] { shard.receiver.reset(); });
  while (!loads_.empty()) {
    auto& [load_id, load] = *loads_.begin();
    if (!load.failure) load.failure = FallbackReason::kCancelled;
    finish_load(load_id);
  }
}

std::optional<FallbackReason> LoadTable::check_domain(const FailureDomain& domain,
                                                      std::optional<Incarnation> incarnation) {
  if (options_.failure_scope == FailureScope::kConnection) return std::nullopt;
  const FleetWatcher* watcher = options_.fleet_watcher;
  if (watcher != nullptr && !watcher->has_lease(domain.pod, incarnation)) {
    return get_refusal_reason(watcher->find_pod(domain.pod).value_or(PodStatus{}), incarnation);
  }
  if (suspicions_.is_suspected(domain)) return FallbackReason::kPodSuspected;
  return std::nullopt;
}

void LoadTable::report_failure(const FailureDomain& domain, const Address& data_address,
                               FallbackReason reason, const std::string& detail) {
  if (options_.failure_scope == FailureScope::kConnection) return;
  FleetWatcher* watcher = options_.fleet_watcher;
  if (watcher != nullptr) {
    if (watcher->get_verdict(domain.pod) == Verdict::kDead) return;
    watcher->report_pod(domain.pod);
  }
  suspicions_.suspect_domain(domain, data_address, reason, detail);
}

LoadId LoadTable::start_load(const Ticket& ticket, BlockList destination,
                             const LoadOptions& options, LoadCallback on_done) {
  ticket.validate();
  if (destination.get_layout() != ticket.layout) {
    throw std::invalid_argument(fmt::format(
        "destination holds {} bytes in blocks of {}, but the ticket has {} in blocks of {}",
        destination.get_layout().total_bytes, destination.get_layout().block_bytes,
        ticket.layout.total_bytes, ticket.layout.block_bytes));
  }
  const LoadId load_id = ++last_load_id_;
  Load& load = loads_[load_id] = {.ticket = ticket,
                                  .destination = std::move(destination),
                                  .on_done = std::move(on_done),
                                  .timer = runtime_.create_timer()};
  // The event's time precedes the lease check, so the lease was valid at that time.
  const Event start_event = create_event("transfer_start", load);
  load.failure = check_domain(ticket.domain, get_oldest_incarnation(ticket));
  if (load.failure) {
    load.timer->start({}, [this, load_id] { finish_load(load_id); });
    return load_id;
  }
  options_.on_event(start_event);
  load.timer->start(options.timeout,
                    [this, load_id] { cancel_load(load_id, FallbackReason::kTimeout); });
  load.pending_read_count = ticket.stripes.size();
  load.first_read_id = std::exchange(next_read_id_, next_read_id_ + ticket.stripes.size());
  for (std::size_t stripe_index = 0; stripe_index < ticket.stripes.size(); ++stripe_index) {
    start_read(load_id, load, stripe_index, options.recompute_time);
  }
  return load_id;
}

void LoadTable::start_read(LoadId load_id, const Load& load, std::size_t stripe_index,
                           std::optional<Duration> recompute_time) {
  ReadRequest request{
      .identity = get_identity(load.ticket, stripe_index),
      .destination = BlockStripe(load.destination, stripe_index, load.ticket.stripes.size()),
      .recompute_time = recompute_time,
      .on_done = [this, load_id, stripe_index](const ReadOutcome& outcome) {
        runtime_.post(lifetime_.guard(std::bind_front(&LoadTable::handle_read_outcome, this,
                                                      load_id, stripe_index, outcome)));
      }};
  if (options_.fleet_watcher != nullptr) {
    request.on_late = [this, pod = load.ticket.domain.pod] {
      runtime_.post(lifetime_.guard([this, pod] { options_.fleet_watcher->report_pod(pod); }));
    };
  }
  post_to_receiver(load, stripe_index,
                   [read_id = load.first_read_id + stripe_index, request = std::move(request)](
                       Receiver& receiver, const Address& address) mutable {
                     receiver.get_connection(address).start_read(read_id, std::move(request));
                   });
}

void LoadTable::cancel_load(LoadId load_id, FallbackReason reason) {
  const auto entry = loads_.find(load_id);
  if (entry == loads_.end() || entry->second.failure) return;
  entry->second.failure = reason;
  update_reads(entry->second, [reason](ReceiveConnection& connection, ReadId read_id) {
    connection.abandon_read(read_id, reason);
  });
}

void LoadTable::announce_first_block(LoadId load_id, std::size_t stripe_index) {
  const auto entry = loads_.find(load_id);
  if (entry == loads_.end() || entry->second.failure) return;
  if (stripe_index >= entry->second.ticket.stripes.size()) {
    throw std::invalid_argument(fmt::format("stripe_index is {}, but the ticket has {} stripes",
                                            stripe_index, entry->second.ticket.stripes.size()));
  }
  update_read(entry->second, stripe_index, &ReceiveConnection::start_stall_clock);
}

void LoadTable::handle_read_outcome(LoadId load_id, std::size_t stripe_index,
                                    const ReadOutcome& outcome) {
  Load& load = loads_.at(load_id);
  const std::optional<TimePoint> last_progress = outcome.stall_clock.get_last_progress();
  load.last_progress = std::max(load.last_progress, last_progress);
  load.longest_stall =
      std::max(load.longest_stall, outcome.stall_clock.get_longest_stall(runtime_.get_time()));
  --load.pending_read_count;
  if (outcome.failure) {
    if (outcome.is_evidence) {
      report_failure(load.ticket.domain, load.ticket.stripes[stripe_index].address,
                     *outcome.failure, outcome.detail);
    }
    if (!load.failure) load.detail = outcome.detail;
    cancel_load(load_id, *outcome.failure);
  } else if (load.pending_read_count > 0) {
    // The load as a whole has started, so a stripe whose rank is still queueing now counts as
    // stalled.
    update_reads(load, &ReceiveConnection::start_stall_clock);
  }
  if (load.pending_read_count == 0) finish_load(load_id);
}

void LoadTable::handle_pod_status(const PodStatus& status) {
  if (status.verdict == Verdict::kDead || status.ranks.empty()) {
    suspicions_.forget_pod(status.domain);
  }
  for (const auto& [load_id, load] : loads_) {
    if (load.ticket.domain.pod != status.domain.pod || load.failure) continue;
    if (is_declared_dead(status, get_oldest_incarnation(load.ticket))) {
      cancel_load(load_id, FallbackReason::kPodDead);
    } else if (status.verdict == Verdict::kQuarantined) {
      update_reads(load, [](ReceiveConnection& connection, ReadId read_id) {
        connection.abandon_read_without_payload(read_id, FallbackReason::kPodQuarantined);
      });
    }
  }
}

void LoadTable::finish_load(LoadId load_id) {
  Load load = std::move(loads_.extract(load_id).mapped());
  if (load.first_read_id != 0) {
    Event event = create_event(load.failure ? "abandon" : "transfer_end", load);
    if (load.failure) event.reason = to_string(*load.failure);
    event.detail = load.detail;
    event.last_progress = load.last_progress;
    if (load.last_progress) event.longest_stall = load.longest_stall;
    options_.on_event(event);
  }
  load.on_done({.fallback_reason = load.failure, .blocks = std::move(load.destination)});
}

void LoadTable::update_reads(const Load& load, const ReadUpdate& update) {
  if (load.pending_read_count == 0) return;
  for (std::size_t stripe_index = 0; stripe_index < load.ticket.stripes.size(); ++stripe_index) {
    update_read(load, stripe_index, update);
  }
}

void LoadTable::update_read(const Load& load, std::size_t stripe_index, ReadUpdate update) {
  post_to_receiver(load, stripe_index,
                   [read_id = load.first_read_id + stripe_index, update = std::move(update)](
                       Receiver& receiver, const Address& address) {
                     if (auto* connection = receiver.find_connection(address)) {
                       update(*connection, read_id);
                     }
                   });
}

void LoadTable::post_to_receiver(const Load& load, std::size_t stripe_index,
                                 std::function<void(Receiver&, const Address&)> task) {
  const TicketStripe& stripe = load.ticket.stripes[stripe_index];
  const std::size_t pod_hash = std::hash<std::string>{}(load.ticket.domain.pod);
  const Shard& shard = shards_[(pod_hash % shards_.size() + stripe.rank) % shards_.size()];
  shard.runtime->post(
      [observer = std::weak_ptr(shard.receiver), address = stripe.address, task = std::move(task)] {
        if (const auto receiver = observer.lock()) task(*receiver, address);
      });
}

Event LoadTable::create_event(std::string_view name, const Load& load) const {
  const Ticket& ticket = load.ticket;
  Event event{.name = name,
              .time = runtime_.get_time(),
              .request_id = ticket.request_id,
              .attempt = ticket.attempt,
              .domain = ticket.domain,
              .incarnation = get_oldest_incarnation(ticket),
              .byte_count = ticket.layout.total_bytes};
  if (ticket.stripes.size() == 1) event.rank = ticket.stripes.front().rank;
  return event;
}

}  // namespace kvhandoff::transfer
