#include "kvhandoff/source.h"

#include <fmt/format.h>

#include <stdexcept>

#include "library/liveness/heartbeater.h"
#include "library/net/call.h"
#include "library/net/random.h"
#include "library/net/server.h"
#include "library/transfer/offer_table.h"
#include "library/transfer/send_connection.h"

namespace kvhandoff {
namespace {

using transfer::OfferTable;
using transfer::PublishedBlocks;
using transfer::SendConnection;

SourceOptions validate_options(SourceOptions options) {
  if (options.rank_count > kMaxRankCount || options.rank >= options.rank_count) {
    throw std::invalid_argument(
        fmt::format("rank is {} and rank_count is {}, expected rank < rank_count <= {}",
                    options.rank, options.rank_count, kMaxRankCount));
  }
  if (options.domain.host.empty() || options.domain.pod.empty()) {
    throw std::invalid_argument("domain.host and domain.pod must not be empty");
  }
  if (options.window_bytes == 0 || options.heartbeat_interval <= Duration::zero()) {
    throw std::invalid_argument("window_bytes and heartbeat_interval must be positive");
  }
  return options;
}

std::shared_ptr<const PublishedBlocks> create_probe_block(Runtime& runtime) {
  const auto memory = std::make_shared<std::array<std::byte, transfer::kProbeBytes>>();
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
        options_(validate_options(std::move(options))),
        probe_block_(create_probe_block(runtime)),
        offers_(std::make_shared<OfferTable>(runtime, options_)),
        server_(runtime, options_.listen_address, Traffic::kData, options_.secret,
                std::bind_front(&Impl::create_connection, this)),
        address_(net::get_advertised_address(server_.get_address(), options_.advertised_host)),
        heartbeater_(runtime, options_, address_, [this](Incarnation dead_through) {
          offers_->cancel_offers_through(dead_through);
        }) {}

  void shut_down() {
    while (!server_.get_connections().empty()) {
      server_.get_connections().begin()->second->shut_down();
    }
    offers_->shut_down();
  }

  std::shared_ptr<OfferState> create_offer(std::string request_id, std::uint32_t attempt,
                                           BlockLayout layout, OfferCallbacks callbacks) {
    const auto capability = net::generate_random<Capability>(runtime_);
    Ticket ticket{std::move(request_id),
                  attempt,
                  options_.domain,
                  layout,
                  {{address_, options_.rank, heartbeater_.get_incarnation(), capability}}};
    ticket.validate();
    auto state = std::make_shared<OfferState>(runtime_, offers_, std::move(ticket));
    offers_->add_offer(state, std::move(callbacks));
    return state;
  }

  [[nodiscard]] const Address& get_address() const { return address_; }
  [[nodiscard]] OfferTable& get_offers() { return *offers_; }
  [[nodiscard]] liveness::Heartbeater& get_heartbeater() { return heartbeater_; }

 private:
  std::unique_ptr<SendConnection> create_connection(net::ConnectionId connection_id,
                                                    std::unique_ptr<Stream> stream) {
    SendConnection::Callbacks callbacks{
        .on_read = std::bind_front(&OfferTable::claim_offer, offers_.get()),
        .on_close = [this, connection_id](const net::CloseReason& reason) {
          net::report_rejection(options_.on_event, runtime_.get_time(), reason);
          server_.remove_connection(connection_id);
        }};
    return std::make_unique<SendConnection>(runtime_, std::move(stream), options_, probe_block_,
                                            std::move(callbacks));
  }

  Runtime& runtime_;
  SourceOptions options_;
  std::shared_ptr<const PublishedBlocks> probe_block_;
  std::shared_ptr<OfferTable> offers_;
  net::Server<SendConnection> server_;
  Address address_;
  liveness::Heartbeater heartbeater_;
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
                           OfferCallbacks callbacks) {
  return Offer(net::call_on(runtime_, [&] {
    return impl_->create_offer(std::move(request_id), attempt, layout, std::move(callbacks));
  }));
}

void Source::cancel_offer(const Ticket& ticket) {
  runtime_.run_and_wait([&] {
    for (const TicketStripe& stripe : ticket.stripes) {
      impl_->get_offers().cancel_offer(stripe.capability);
    }
  });
}

void Source::set_backlog(Duration backlog) {
  runtime_.run_and_wait([&] { impl_->get_heartbeater().set_backlog(backlog); });
}

void Source::start_drain() {
  runtime_.run_and_wait([&] { impl_->get_heartbeater().start_drain(); });
}

Address Source::get_address() const {
  return impl_->get_address();
}

std::size_t Source::get_offer_count() const {
  return net::call_on(runtime_, [&] { return impl_->get_offers().get_offer_count(); });
}

bool Source::is_registered() const {
  return net::call_on(runtime_, [&] { return impl_->get_heartbeater().is_registered(); });
}

}  // namespace kvhandoff
