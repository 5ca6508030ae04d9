// Moves each call of the public interface to the runtime's thread.
#include "kvhandoff/loader.h"

#include <fmt/format.h>

#include <array>
#include <stdexcept>

#include "library/net/call.h"
#include "library/net/callback.h"
#include "library/net/handshake.h"
#include "library/net/units.h"
#include "library/rdma/context.h"
#include "library/transfer/load_table.h"
#include "library/transfer/validation.h"

namespace kvhandoff {
namespace {

void validate_options(const LoaderOptions& options) {
  net::validate_secret(options.secret);
  transfer::validate_fingerprint(options.fingerprint);
  transfer::validate_duration("stall_timeout", options.stall_timeout, kMinSilenceTimeout,
                              kMaxStallTimeout);
  if (options.connections_per_source == 0) {
    throw std::invalid_argument("connections_per_source must be at least 1");
  }
  if (std::ranges::count(options.receive_runtimes, nullptr) > 0) {
    throw std::invalid_argument("receive_runtimes contains a null pointer");
  }
  if (options.silence_timeout < kMinSilenceTimeout ||
      options.silence_timeout > options.stall_timeout) {
    throw std::invalid_argument(fmt::format(
        "silence_timeout is {} ms, expected {} ms to stall_timeout ({} ms)",
        net::to_milliseconds(options.silence_timeout), net::to_milliseconds(kMinSilenceTimeout),
        net::to_milliseconds(options.stall_timeout)));
  }
}

}  // namespace

std::string_view to_string(FallbackReason reason) {
  constexpr std::array kNames{"pod_dead",          "pod_quarantined",
                              "pod_suspected",     "no_lease",
                              "connection_failed", "silent",
                              "stalled",           "slow",
                              "checksum_mismatch", "offer_unavailable",
                              "timeout",           "cancelled",
                              "deadline",          "fingerprint_mismatch",
                              "content_mismatch",  "consumer_stalled"};
  static_assert(kNames.size() == static_cast<std::size_t>(FallbackReason::kConsumerStalled) + 1);
  return kNames.at(static_cast<std::size_t>(reason));
}

class Loader::Impl : public transfer::LoadTable {
 public:
  Impl(Runtime& runtime, LoaderOptions options)
      : LoadTable(runtime, options),
        receive_runtimes_(options.receive_runtimes.empty() ? std::vector{&runtime}
                                                           : std::move(options.receive_runtimes)) {}

  /// Thread-safe.
  void register_destination(BlockList& destination) const {
    for (Runtime* runtime : receive_runtimes_) {
      if (rdma::Context* context = runtime->get_rdma_context())
        context->register_blocks(destination);
    }
  }

 private:
  const std::vector<Runtime*> receive_runtimes_;
};

Loader::Loader(Runtime& runtime, LoaderOptions options) : runtime_(runtime) {
  validate_options(options);
  runtime_.run_and_wait([&] {
    impl_ = std::make_unique<Impl>(runtime, net::guard_event_sink(runtime, std::move(options)));
  });
}

Loader::~Loader() {
  impl_->wait_for_declines();
  runtime_.run_and_wait([&] {
    impl_->shut_down();
    impl_.reset();
  });
}

LoadId Loader::start_load(const Ticket& ticket, BlockList destination, const LoadOptions& options,
                          LoadCallback on_done) {
  // Registration can take longer than a heartbeat, so it runs on the caller's thread.
  impl_->register_destination(destination);
  return net::call_on(runtime_, [&] {
    return impl_->start_load(ticket, std::move(destination), options, std::move(on_done));
  });
}

void Loader::cancel_load(LoadId load_id, FallbackReason reason) {
  runtime_.run_and_wait([&] { impl_->cancel_load(load_id, reason); });
}

std::optional<LoadProgress> Loader::get_progress(LoadId load_id) {
  return net::call_on(runtime_, [&] { return impl_->get_progress(load_id); });
}

void Loader::set_recompute_time(LoadId load_id, std::optional<Duration> recompute_time) {
  runtime_.run_and_wait([&] { impl_->set_recompute_time(load_id, recompute_time); });
}

OfferHold Loader::hold_offer(const Ticket& ticket) {
  ticket.validate();
  return net::call_on(runtime_, [&] { return impl_->hold_offer(ticket); });
}

void Loader::release_offer(const Ticket& ticket) {
  ticket.validate();
  runtime_.run_and_wait([&] { impl_->release_offer(ticket); });
}

std::optional<FallbackReason> Loader::check_domain(const FailureDomain& domain) {
  return net::call_on(runtime_, [&] { return impl_->check_domain(domain); });
}

std::optional<FallbackReason> Loader::check_ticket(const Ticket& ticket) {
  ticket.validate();
  return net::call_on(runtime_, [&] { return impl_->check_ticket(ticket); });
}

void Loader::report_failure(const FailureDomain& domain, const Address& data_address,
                            FallbackReason reason) {
  runtime_.run_and_wait([&] { impl_->report_failure(domain, data_address, reason); });
}

}  // namespace kvhandoff
