#include "kvhandoff/source.h"

#include <fmt/format.h>

#include <stdexcept>

#include "library/liveness/heartbeater.h"
#include "library/net/call.h"
#include "library/net/callback.h"
#include "library/net/label.h"
#include "library/net/random.h"
#include "library/net/server.h"
#include "library/transfer/offer_table.h"
#include "library/transfer/send_connection.h"
#include "library/transfer/validation.h"

namespace kvhandoff {
namespace {

using transfer::OfferTable;
using transfer::PublishedBlocks;
using transfer::SendConnection;

SourceOptions validate_options(SourceOptions options) {
  if (options.rank == kUnsetRank) {
    if (options.rank_count > 1) {
      throw std::invalid_argument(
          fmt::format("rank is required because rank_count is {}", options.rank_count));
    }
    options.rank = 0;
  }
  if (options.rank_count > kMaxRankCount || options.rank >= options.rank_count) {
    throw std::invalid_argument(
        fmt::format("rank is {} and rank_count is {}, expected rank < rank_count <= {}",
                    options.rank, options.rank_count, kMaxRankCount));
  }
  if (options.domain.host.empty() || options.domain.pod.empty()) {
    throw std::invalid_argument("domain.host and domain.pod are required");
  }
  net::validate_label("domain.host", options.domain.host);
  net::validate_label("domain.pod", options.domain.pod);
  if (options.window_bytes == 0 || options.heartbeat_interval <= Duration::zero()) {
    throw std::invalid_argument("window_bytes and heartbeat_interval must be positive");
  }
  transfer::validate_fingerprint(options.fingerprint);
  for (Duration* timeout : {&options.progress_timeout, &options.offer_timeout,
                            &options.claim_timeout, &options.consumer_timeout}) {
    *timeout = transfer::clamp_duration(*timeout);
  }
  transfer::validate_duration("progress_timeout", options.progress_timeout,
                              std::chrono::milliseconds(100), transfer::kMaxDuration);
  return options;
}

std::shared_ptr<const PublishedBlocks> create_probe_block(Runtime& runtime,
                                                          std::size_t byte_count) {
  const auto memory = std::make_shared<std::vector<std::byte>>(byte_count);
  runtime.fill_random(*memory);
  BlockList blocks(*memory, memory->size(), memory);
  auto probe_block =
      std::make_shared<PublishedBlocks>(transfer::get_probe_identity(), blocks.get_layout());
  probe_block->attach(std::move(blocks));
  probe_block->publish(memory->size());
  return probe_block;
}

}  // namespace

class Source::Impl {
 public:
  Impl(Runtime& runtime, SourceOptions options)
      : runtime_(runtime),
        options_(validate_options(net::guard_event_sink(runtime, std::move(options)))),
        progress_(runtime, options_.progress_timeout,
                  std::bind_front(&Impl::handle_stall_change, this)),
        offers_(std::make_shared<OfferTable>(runtime, options_, progress_)),
        probe_blocks_{create_probe_block(runtime, transfer::kSmallProbeBytes),
                      create_probe_block(runtime, transfer::kLargeProbeBytes),
                      offers_->get_instance_id()},
        server_(runtime, options_.listen_address, Traffic::kData, options_.secret,
                std::bind_front(&Impl::create_connection, this)),
        address_(net::get_advertised_address(server_.get_address(), options_.advertised_host)),
        heartbeater_(runtime, options_, address_, offers_->get_instance_id(),
                     [this](Incarnation dead_through) {
                       offers_->cancel_unclaimed_offers_through(dead_through);
                     }) {}

  void shut_down() {
    while (!server_.get_connections().empty()) {
      server_.get_connections().begin()->second->shut_down();
    }
    proof_waiter_.get_fences().wait_for_fences();
    offers_->shut_down();
  }

  std::shared_ptr<OfferState> create_offer(std::string request_id, std::uint32_t attempt,
                                           BlockLayout layout, OfferCallbacks callbacks,
                                           std::string content_digest) {
    const auto capability = net::generate_random<Capability>(runtime_);
    return add_offer({std::move(request_id),
                      attempt,
                      options_.domain,
                      layout,
                      {{address_, options_.rank, heartbeater_.get_incarnation(), capability}},
                      options_.fingerprint,
                      std::move(content_digest)},
                     std::move(callbacks), options_.claim_timeout);
  }

  std::shared_ptr<OfferState> create_offer(const Ticket& ticket, OfferCallbacks callbacks,
                                           std::optional<Duration> claim_timeout,
                                           ColumnOrder column_order) {
    if (!is_ticket_of_rank(ticket)) {
      throw std::invalid_argument(fmt::format(
          "ticket was not created from the endpoint of this source, rank {} of pod {:?} at {}",
          options_.rank, options_.domain.pod, address_.to_string()));
    }
    return add_offer(ticket, std::move(callbacks),
                     transfer::clamp_duration(claim_timeout.value_or(options_.claim_timeout)),
                     std::move(column_order));
  }

  /// Thread-safe.
  void set_progress_timeout(Duration timeout) { progress_.set_timeout(timeout); }

  void set_pending_work(bool has_pending_work) {
    if (has_pending_work_.exchange(has_pending_work) == has_pending_work) return;
    runtime_.post(lifetime_.guard([this] {
      const bool has_work = has_pending_work_;
      if (std::exchange(is_pending_work_counted_, has_work) == has_work) return;
      has_work ? progress_.add_work() : progress_.remove_work();
    }));
  }

  /// Thread-safe.
  [[nodiscard]] SourceEndpoint get_endpoint() const {
    return {options_.domain, address_, options_.rank, options_.fingerprint,
            offers_->get_instance_id()};
  }
  [[nodiscard]] const transfer::ProgressMonitor& get_progress() const { return progress_; }
  [[nodiscard]] OfferTable& get_offers() { return *offers_; }
  [[nodiscard]] liveness::Heartbeater& get_heartbeater() { return heartbeater_; }

 private:
  /// Whether `ticket` was created from this source's endpoint, or from that of the same rank before
  /// a restart, which may have had another host, address or fingerprint.
  [[nodiscard]] bool is_ticket_of_rank(const Ticket& ticket) const {
    if (ticket.stripes.size() != 1) return false;
    const TicketStripe& stripe = ticket.stripes.front();
    if (stripe.incarnation != 0 || ticket.domain.pod != options_.domain.pod ||
        stripe.rank != options_.rank) {
      return false;
    }
    return !offers_->matches_instance(stripe.instance_id) ||
           (ticket.domain == options_.domain && stripe.address == address_ &&
            ticket.fingerprint == options_.fingerprint);
  }

  std::shared_ptr<OfferState> add_offer(Ticket ticket, OfferCallbacks callbacks,
                                        Duration claim_timeout, ColumnOrder column_order = {}) {
    ticket.validate();
    transfer::validate_column_order(column_order, ticket.layout);
    auto state = std::make_shared<OfferState>(runtime_, offers_, progress_.get_counter(),
                                              std::move(ticket), std::move(column_order));
    offers_->add_offer(state, std::move(callbacks), heartbeater_.get_incarnation(), claim_timeout);
    return state;
  }

  void handle_stall_change(bool is_stalled) {
    heartbeater_.set_stalled(is_stalled);
    options_.on_event({.name = is_stalled ? "engine_stall" : "engine_stall_end",
                       .time = runtime_.get_time(),
                       .domain = options_.domain,
                       .rank = options_.rank});
  }

  std::unique_ptr<SendConnection> create_connection(net::ConnectionId connection_id,
                                                    std::unique_ptr<Stream> stream) {
    SendConnection::Callbacks callbacks{
        .on_request = std::bind_front(&OfferTable::handle_request, offers_.get()),
        .on_shared_memory_copy = [this] { report_shared_memory(); },
        .on_close =
            [this, connection_id](const net::CloseReason& reason) {
              net::report_rejection(options_.on_event, runtime_.get_time(), reason);
              offers_->handle_close(*server_.find_connection(connection_id));
              server_.remove_connection(connection_id);
            }};
    return std::make_unique<SendConnection>(runtime_, std::move(stream), options_, progress_,
                                            proof_waiter_, probe_blocks_, std::move(callbacks));
  }

  void report_shared_memory() {
    if (std::exchange(has_reported_shared_memory_, true)) return;
    options_.on_event({.name = "fast_path_degraded",
                       .time = runtime_.get_time(),
                       .reason = "shared_mapping",
                       .detail = "payload is copied, at a higher CPU cost, because its memory is "
                                 "not in a private mapping"});
  }

  Runtime& runtime_;
  SourceOptions options_;
  bool has_reported_shared_memory_ = false;
  transfer::ProgressMonitor progress_;
  std::shared_ptr<OfferTable> offers_;
  transfer::ProbeBlocks probe_blocks_;
  transfer::ProofWaiter proof_waiter_{runtime_};
  net::Server<SendConnection> server_;
  Address address_;
  liveness::Heartbeater heartbeater_;
  /// The caller's last value, and the one that `progress_` has seen.
  std::atomic<bool> has_pending_work_ = false;
  bool is_pending_work_counted_ = false;
  net::Lifetime lifetime_;
};

Source::Source(Runtime& runtime, SourceOptions options) : runtime_(runtime) {
  runtime_.run_and_wait([&] { impl_ = std::make_unique<Impl>(runtime, std::move(options)); });
}

Source::~Source() {
  runtime_.run_and_wait([&] {
    impl_->shut_down();
    impl_.reset();
  });
}

Offer Source::create_offer(std::string request_id, std::uint32_t attempt, BlockLayout layout,
                           OfferCallbacks callbacks, std::string content_digest) {
  return Offer(net::call_on(runtime_, [&] {
    return impl_->create_offer(std::move(request_id), attempt, layout, std::move(callbacks),
                               std::move(content_digest));
  }));
}

Offer Source::create_offer(const Ticket& ticket, OfferCallbacks callbacks,
                           std::optional<Duration> claim_timeout, ColumnOrder column_order) {
  return Offer(net::call_on(runtime_, [&] {
    return impl_->create_offer(ticket, std::move(callbacks), claim_timeout,
                               std::move(column_order));
  }));
}

void Source::cancel_offer(const Ticket& ticket) {
  runtime_.run_and_wait([&] {
    for (const TicketStripe& stripe : ticket.stripes) {
      impl_->get_offers().cancel_offer(stripe.capability);
    }
  });
}

void Source::report_progress() {
  ++*impl_->get_progress().get_counter();
}

void Source::set_pending_work(bool has_pending_work) {
  impl_->set_pending_work(has_pending_work);
}

void Source::set_progress_timeout(Duration timeout) {
  if (timeout <= Duration::zero()) throw std::invalid_argument("timeout must be positive");
  runtime_.run_and_wait([&] { impl_->set_progress_timeout(timeout); });
}

void Source::set_backlog(Duration backlog) {
  runtime_.run_and_wait([&] { impl_->get_heartbeater().set_backlog(backlog); });
}

void Source::start_drain() {
  runtime_.run_and_wait([&] { impl_->get_heartbeater().start_drain(); });
}

Address Source::get_address() const {
  return get_endpoint().address;
}

SourceEndpoint Source::get_endpoint() const {
  return impl_->get_endpoint();
}

bool Source::is_stalled() const {
  return net::call_on(runtime_, [&] { return impl_->get_progress().is_stalled(); });
}

std::string Source::get_registration_error() const {
  return net::call_on(runtime_, [&] { return impl_->get_heartbeater().get_registration_error(); });
}

std::size_t Source::get_offer_count() const {
  return net::call_on(runtime_, [&] { return impl_->get_offers().get_offer_count(); });
}

bool Source::is_registered() const {
  return net::call_on(runtime_, [&] { return impl_->get_heartbeater().is_registered(); });
}

}  // namespace kvhandoff
