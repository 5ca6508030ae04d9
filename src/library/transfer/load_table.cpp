#include "library/transfer/load_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <stdexcept>

#include "library/assertion.h"
#include "library/net/callback.h"
#include "library/timeouts.h"
#include "library/transfer/validation.h"

namespace kvhandoff::transfer {
namespace {

/// A verdict is final for its incarnation, even after the pod has returned as a later one.
bool is_declared_dead(const PodStatus& status, Incarnation incarnation) {
  return status.dead_through > 0 && incarnation <= status.dead_through;
}

/// Why a load cannot start from a pod for which the consumer has no lease.
FallbackReason get_refusal_reason(const PodStatus& status, std::optional<Incarnation> incarnation) {
  if (status.verdict == Verdict::kDead || (incarnation && is_declared_dead(status, *incarnation))) {
    return FallbackReason::kPodDead;
  }
  if (status.verdict == Verdict::kIncompatible) return FallbackReason::kFingerprintMismatch;
  return status.verdict == Verdict::kQuarantined ? FallbackReason::kPodQuarantined
                                                 : FallbackReason::kNoLease;
}

std::optional<Duration> clamp_recompute_time(std::optional<Duration> recompute_time) {
  return recompute_time ? std::optional(clamp_duration(*recompute_time)) : std::nullopt;
}

void validate_load(const Ticket& ticket, const BlockLayout& destination,
                   const LoadOptions& options) {
  ticket.validate();
  BlockLayout expected = ticket.layout;
  if (options.first_block_index >= expected.get_block_count()) {
    throw std::invalid_argument(fmt::format(
        "first_block_index is {}, but the ticket has {} blocks; use release_offer to load none",
        options.first_block_index, expected.get_block_count()));
  }
  expected.total_bytes -= options.first_block_index * expected.block_bytes;
  if (destination != expected) {
    throw std::invalid_argument(fmt::format(
        "destination holds {} bytes in blocks of {}, but the ticket has {} in blocks of {} from "
        "first_block_index {} on",
        destination.total_bytes, destination.block_bytes, expected.total_bytes,
        expected.block_bytes, options.first_block_index));
  }
  if (options.column_order.empty()) return;
  if (ticket.stripes.size() != 1 || options.first_block_index % options.column_order.size() != 0) {
    throw std::invalid_argument(
        "column_order needs a ticket with one stripe, and a first_block_index that starts a row");
  }
  validate_column_order(options.column_order, ticket.layout);
}

}  // namespace

// Receive threads and the watcher's thread call `lifetime_.guard` and `runtime_.post` of this
// table. That is safe because `shut_down` ends both uses before the table goes away.
LoadTable::LoadTable(Runtime& runtime, LoaderOptions options)
    : runtime_(runtime),
      options_(std::move(options)),
      suspicions_(runtime, options_, create_receive_options()),
      receivers_(runtime, options_.receive_runtimes, options_.connections_per_source,
                 create_receive_options(), options_.fleet_watcher) {
  if (options_.fleet_watcher == nullptr) return;
  subscription_ = options_.fleet_watcher->subscribe(
      {.on_change = [this] { runtime_.post(lifetime_.guard([this] { check_pods(); })); }});
}

ReceiveOptions LoadTable::create_receive_options() {
  return {.secret = options_.secret,
          .fingerprint = options_.fingerprint,
          .detects_stalls = options_.failure_scope != FailureScope::kConnection,
          .probes_require_progress = true,
          .receives_stripes_in_parallel = options_.receive_runtimes.size() > 1,
          .silence_timeout = options_.silence_timeout,
          .stall_timeout = options_.stall_timeout,
          .idle_timeout = clamp_duration(options_.idle_timeout),
          .on_late_bytes = [this](const Address& address, std::size_t byte_count) {
            runtime_.post(lifetime_.guard([this, address, byte_count] {
              options_.on_event({.name = "late_bytes",
                                 .time = runtime_.get_time(),
                                 .peer = address.to_string(),
                                 .byte_count = byte_count});
            }));
          }};
}

void LoadTable::shut_down() {
  is_shutting_down_ = true;
  subscription_.reset();
  receivers_.shut_down();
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

std::optional<FallbackReason> LoadTable::check_ticket(const Ticket& ticket) {
  if (ticket.fingerprint != options_.fingerprint) return FallbackReason::kFingerprintMismatch;
  suspicions_.observe_ticket(ticket);
  const Incarnation incarnation =
      std::ranges::min(ticket.stripes, {}, &TicketStripe::incarnation).incarnation;
  const bool is_listed = std::ranges::all_of(ticket.stripes, [&](const TicketStripe& stripe) {
    return receivers_.may_connect(ticket.domain, stripe.address);
  });
  const std::optional<FallbackReason> refusal =
      check_domain(ticket.domain, incarnation == 0 ? std::nullopt : std::optional(incarnation));
  return refusal || is_listed ? refusal : FallbackReason::kNoLease;
}

Incarnation LoadTable::get_incarnation(const Ticket& ticket) const {
  const Incarnation incarnation =
      std::ranges::min(ticket.stripes, {}, &TicketStripe::incarnation).incarnation;
  if (incarnation != 0 || options_.fleet_watcher == nullptr) return incarnation;
  return options_.fleet_watcher->find_pod(ticket.domain.pod).value_or(PodStatus{}).incarnation;
}

void LoadTable::report_failure(const FailureDomain& domain, const Address& data_address,
                               FallbackReason reason, const std::string& detail,
                               std::optional<std::uint32_t> rank) {
  if (options_.failure_scope == FailureScope::kConnection) return;
  if (FleetWatcher* watcher = options_.fleet_watcher) {
    const std::optional<PodStatus> status = watcher->find_pod(domain.pod);
    // A pod that the trackers no longer list has left, so no later status would end a suspicion.
    if (status ? !is_evidence_current(*status, data_address) : watcher->has_quorum()) return;
    watcher->report_pod(domain.pod);
  }
  if (!receivers_.may_connect(domain, data_address)) return;
  suspicions_.suspect_domain(domain, data_address, rank, reason, detail);
}

void LoadTable::release_offer(const Ticket& ticket) {
  receivers_.end_hold(ticket);
  for (std::size_t stripe_index = 0; stripe_index < ticket.stripes.size(); ++stripe_index) {
    receivers_.decline_stripe(ticket, stripe_index);
  }
}

LoadId LoadTable::start_load(const Ticket& ticket, BlockList destination,
                             const LoadOptions& options, LoadCallback on_done) {
  validate_load(ticket, destination.get_layout(), options);
  // Ending this load too would never end for a callback that retries each failure.
  if (is_shutting_down_) throw std::logic_error("start_load was called during ~Loader");
  const LoadId load_id = ++last_load_id_;
  receivers_.end_hold(ticket);
  Load& load = loads_[load_id] = {.ticket = ticket,
                                  .destination = std::move(destination),
                                  .on_done = std::move(on_done),
                                  .on_silence = options.on_silence,
                                  .column_order = options.column_order,
                                  .on_columns = options.on_columns,
                                  .incarnation = get_incarnation(ticket),
                                  .timer = runtime_.create_timer()};
  // The event's time precedes the lease check, so the lease was valid at that time.
  const Event start_event = create_event("transfer_start", load);
  check_load(load, options);
  if (load.failure) {
    load.timer->start({}, [this, load_id] { finish_load(load_id); });
    return load_id;
  }
  options_.on_event(start_event);
  load.last_progress = start_event.time;
  load.timer->start(clamp_duration(options.timeout),
                    [this, load_id] { cancel_load(load_id, FallbackReason::kTimeout); });
  load.first_read_id = std::exchange(next_read_id_, next_read_id_ + ticket.stripes.size());
  for (std::size_t stripe_index = 0; stripe_index < ticket.stripes.size(); ++stripe_index) {
    start_read(load_id, load, stripe_index, options);
  }
  KVHANDOFF_ASSERT(load.pending_read_count > 0);
  return load_id;
}

void LoadTable::check_load(Load& load, const LoadOptions& options) {
  const Ticket& ticket = load.ticket;
  if (ticket.fingerprint != options_.fingerprint) {
    load.failure = FallbackReason::kFingerprintMismatch;
    load.detail = fmt::format("the source has fingerprint {:?}, and the loader has {:?}",
                              ticket.fingerprint, options_.fingerprint);
  } else if (options.content_digest && *options.content_digest != ticket.content_digest) {
    load.failure = FallbackReason::kContentMismatch;
    load.detail = fmt::format("the ticket has content_digest {:?}, expected {:?}",
                              ticket.content_digest, *options.content_digest);
  } else {
    load.failure = check_ticket(ticket);
    return;
  }
  Event event = create_event("mismatch", load);
  event.reason = to_string(*load.failure);
  event.detail = load.detail;
  options_.on_event(event);
  release_offer(ticket);
}

void LoadTable::start_read(LoadId load_id, Load& load, std::size_t stripe_index,
                           const LoadOptions& options) {
  const BlockStripe destination(load.destination, stripe_index, load.ticket.stripes.size(),
                                options.first_block_index);
  if (destination.get_begin_offset() == destination.get_layout().total_bytes) {
    return receivers_.decline_stripe(load.ticket, stripe_index);
  }
  ++load.pending_read_count;
  ReadRequest request{
      .identity = get_identity(load.ticket, stripe_index),
      .destination = destination,
      .recompute_time = clamp_recompute_time(options.recompute_time),
      .content_digest = load.ticket.content_digest,
      .may_precede_offer = load.ticket.stripes[stripe_index].incarnation == 0,
      .instance_id = load.ticket.stripes[stripe_index].instance_id,
      .progress = load.progress.emplace_back(std::make_shared<SharedProgress>()),
      .column_order = load.column_order,
      .on_done =
          [this, load_id, stripe_index](const ReadOutcome& outcome) {
            runtime_.post(lifetime_.guard(std::bind_front(&LoadTable::handle_read_outcome, this,
                                                          load_id, stripe_index, outcome)));
          },
      .on_late =
          [this, load_id] {
            runtime_.post(lifetime_.guard([this, load_id] { handle_silence(load_id); }));
          }};
  if (load.on_columns) {
    request.on_columns = [this, load_id](std::size_t column_count) {
      runtime_.post(lifetime_.guard(
          [this, load_id, column_count] { handle_columns(load_id, column_count); }));
    };
  }
  receivers_.add_read(load.ticket, stripe_index,
                      destination.get_layout().total_bytes - destination.get_begin_offset());
  receivers_.post_task(load.ticket, stripe_index,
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

std::optional<LoadProgress> LoadTable::get_progress(LoadId load_id) const {
  const auto entry = loads_.find(load_id);
  if (entry == loads_.end()) return std::nullopt;
  LoadProgress sum{.total_bytes = entry->second.destination.get_layout().total_bytes};
  for (const std::shared_ptr<SharedProgress>& progress : entry->second.progress) {
    const LoadProgress read = progress->get_value();
    sum.received_bytes += read.received_bytes;
    sum.published_bytes += read.published_bytes;
    sum.silence = std::max(sum.silence, read.silence);
    sum.remaining_time = std::max(sum.remaining_time, read.remaining_time);
  }
  return sum;
}

void LoadTable::set_recompute_time(LoadId load_id, std::optional<Duration> recompute_time) {
  const auto entry = loads_.find(load_id);
  if (entry == loads_.end()) return;
  update_reads(entry->second, [time = clamp_recompute_time(recompute_time)](
                                  ReceiveConnection& connection, ReadId read_id) {
    connection.set_recompute_time(read_id, time);
  });
}

void LoadTable::handle_silence(LoadId load_id) {
  const auto entry = loads_.find(load_id);
  if (entry == loads_.end() || entry->second.failure) return;
  const std::string& pod = entry->second.ticket.domain.pod;
  const TimePoint now = runtime_.get_time();
  if (options_.fleet_watcher != nullptr &&
      (last_report_.first != pod ||
       now - last_report_.second >= timeouts::kMinFailureReportInterval)) {
    last_report_ = {pod, now};
    options_.fleet_watcher->report_pod(pod);
  }
  if (entry->second.on_silence) entry->second.on_silence();
}

void LoadTable::handle_columns(LoadId load_id, std::size_t column_count) {
  const auto entry = loads_.find(load_id);
  if (entry == loads_.end() || entry->second.failure) return;
  net::run_callback(runtime_, entry->second.on_columns, column_count);
}

void LoadTable::handle_read_outcome(LoadId load_id, std::size_t stripe_index,
                                    const ReadOutcome& outcome) {
  Load& load = loads_.at(load_id);
  load.last_progress = std::max(load.last_progress, outcome.stall_clock.get_last_progress());
  // A complete read has not stalled while its outcome waited for this thread.
  const TimePoint end_time =
      outcome.failure ? runtime_.get_time() : outcome.stall_clock.get_last_progress();
  load.longest_stall =
      std::max(load.longest_stall, outcome.stall_clock.get_longest_stall(end_time));
  KVHANDOFF_ASSERT(load.pending_read_count > 0);
  --load.pending_read_count;
  receivers_.remove_read(load.ticket, stripe_index);
  if (outcome.failure) {
    // Evidence against an incarnation that is already dead would only harm its successor.
    const bool is_explained = outcome.is_evidence && load.verdict == FallbackReason::kPodDead;
    if (outcome.is_evidence && !is_explained) {
      const TicketStripe& stripe = load.ticket.stripes[stripe_index];
      report_failure(load.ticket.domain, stripe.address, *outcome.failure, outcome.detail,
                     stripe.rank);
    }
    if (!load.failure) load.detail = outcome.detail;
    cancel_load(load_id, is_explained ? FallbackReason::kPodDead : *outcome.failure);
  } else {
    // The load as a whole has started, so a stripe whose rank is still queueing now counts as
    // stalled.
    update_reads(load, &ReceiveConnection::require_payload);
  }
  if (load.pending_read_count == 0) finish_load(load_id);
}

void LoadTable::check_pods() {
  std::set<std::string> pods = suspicions_.list_pods();
  for (const auto& [load_id, load] : loads_) pods.insert(load.ticket.domain.pod);
  for (const std::string& pod : pods) {
    handle_pod_status(
        options_.fleet_watcher->find_pod(pod).value_or(PodStatus{.domain = {.pod = pod}}));
  }
}

// A fault of the trackers alone can produce a verdict against every pod at once. So a verdict stops
// new loads, but ends a running one only together with evidence from this consumer: its source is
// unresponsive, or a rank of its pod fails a probe.
void LoadTable::handle_pod_status(const PodStatus& status) {
  suspicions_.observe_status(status);
  if (status.dead_through == 0 && status.verdict != Verdict::kQuarantined) return;
  bool has_new_verdict = false;
  for (auto& [load_id, load] : loads_) {
    if (load.ticket.domain.pod != status.domain.pod || load.failure) continue;
    const bool is_dead = is_declared_dead(status, load.incarnation);
    if (!is_dead && status.verdict != Verdict::kQuarantined) continue;
    const FallbackReason verdict =
        is_dead ? FallbackReason::kPodDead : FallbackReason::kPodQuarantined;
    if (std::exchange(load.verdict, verdict) == verdict) continue;
    has_new_verdict = true;
    update_reads(load, [verdict](ReceiveConnection& connection, ReadId read_id) {
      connection.abandon_read_if_unresponsive(read_id, verdict);
    });
  }
  if (!has_new_verdict) return;
  for (const RankStatus& rank : status.ranks) {
    suspicions_.probe_address(rank.data_address,
                              [this, pod = status.domain.pod](const ReadOutcome& outcome) {
                                if (outcome.failure) confirm_verdict(pod);
                              });
  }
}

void LoadTable::confirm_verdict(const std::string& pod) {
  for (const auto& [load_id, load] : loads_) {
    if (load.ticket.domain.pod != pod || !load.verdict) continue;
    // The other ranks of a dead pod share its fate, but those of a quarantined one keep running.
    if (load.verdict == FallbackReason::kPodDead || get_progress(load_id)->received_bytes == 0) {
      cancel_load(load_id, *load.verdict);
    }
  }
}

void LoadTable::finish_load(LoadId load_id) {
  auto entry = loads_.extract(load_id);
  KVHANDOFF_ASSERT(!entry.empty());
  Load& load = entry.mapped();
  KVHANDOFF_ASSERT(load.pending_read_count == 0 || is_shutting_down_);
  if (load.first_read_id != 0) {
    Event event = create_event(load.failure ? "abandon" : "transfer_end", load);
    if (load.failure) event.reason = to_string(*load.failure);
    event.detail = load.detail;
    if (!is_shutting_down_) {
      event.last_progress = load.last_progress;
      event.longest_stall = load.longest_stall;
    }
    options_.on_event(event);
  }
  net::run_callback(runtime_, load.on_done,
                    LoadResult{.fallback_reason = load.failure,
                               .blocks = std::move(load.destination),
                               .detail = std::move(load.detail)});
}

void LoadTable::update_reads(const Load& load, const ReadUpdate& update) {
  if (load.pending_read_count == 0) return;
  for (std::size_t stripe_index = 0; stripe_index < load.ticket.stripes.size(); ++stripe_index) {
    receivers_.post_task(load.ticket, stripe_index,
                         [read_id = load.first_read_id + stripe_index, update](
                             Receiver& receiver, const Address& address) {
                           if (auto* connection = receiver.find_connection(address)) {
                             update(*connection, read_id);
                           }
                         });
  }
}

Event LoadTable::create_event(std::string_view name, const Load& load) const {
  const Ticket& ticket = load.ticket;
  Event event{.name = name,
              .time = runtime_.get_time(),
              .request_id = ticket.request_id,
              .attempt = ticket.attempt,
              .domain = ticket.domain,
              .byte_count = load.destination.get_layout().total_bytes};
  if (load.incarnation != 0) event.incarnation = load.incarnation;
  if (ticket.stripes.size() == 1) event.rank = ticket.stripes.front().rank;
  return event;
}

}  // namespace kvhandoff::transfer
