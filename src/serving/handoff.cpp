#include "serving/handoff.h"

#include <algorithm>
#include <stdexcept>

#include "library/net/units.h"

namespace kvhandoff::serving {
namespace {

constexpr std::string_view kPrefillRefused = "prefill_refused";

}  // namespace

Handoff::Handoff(Services services, const proto::Dispatch& dispatch, BlockList destination,
                 const LoadOptions& load_options, TicketCallback on_tickets, Callback on_done)
    : services_(services),
      expected_ticket_{dispatch.request_id(),
                       dispatch.attempt(),
                       {dispatch.assignment().host(), dispatch.assignment().pod()},
                       destination.get_layout()},
      destination_(std::move(destination)),
      load_options_(load_options),
      on_tickets_(std::move(on_tickets)),
      on_done_(std::move(on_done)),
      tickets_(dispatch.assignment().ranks_size()) {
  for (const proto::Dispatch::Rank& rank : dispatch.assignment().ranks()) {
    stripes_.push_back(
        {Address::parse(rank.service_address()), Address::parse(rank.data_address())});
  }
  for (std::size_t stripe_index = 0; stripe_index < stripes_.size(); ++stripe_index) {
    proto::PrefillRequest::Start start;
    start.set_request_id(dispatch.request_id());
    start.set_attempt(dispatch.attempt());
    *start.mutable_prompt() = dispatch.prompt();
    start.set_stripe_index(stripe_index);
    start.set_stripe_count(stripes_.size());
    stripes_[stripe_index].job_id = services_.prefill_client.start_job(
        stripes_[stripe_index].service_address, std::move(start),
        {.on_reply = std::bind_front(&Handoff::handle_reply, this, stripe_index),
         .on_late = [this] { services_.fleet_watcher.report_pod(expected_ticket_.domain.pod); },
         .on_failure = std::bind_front(&Handoff::handle_rpc_failure, this, stripe_index)});
  }
}

Handoff::~Handoff() {
  if (load_id_) services_.loader.cancel_load(*load_id_);
  end_jobs(true);
}

void Handoff::abandon(std::string_view fallback_reason) {
  if (!load_id_) return finish(fallback_reason, std::move(destination_));
  abandon_reason_ = fallback_reason;
  services_.loader.cancel_load(*load_id_, FallbackReason::kDeadline);
}

void Handoff::handle_reply(std::size_t stripe_index, const proto::PrefillReply& reply) {
  if (reply.has_first_block()) {
    stripes_[stripe_index].has_first_block = true;
    has_stalled_rank_ = false;
    return;
  }
  has_stalled_rank_ = has_stalled_rank_ || reply.has_stall();
  if (load_id_ || reply.has_stall()) return;
  if (!reply.has_ticket()) return abandon(kPrefillRefused);
  completion_time_ = std::max(completion_time_, net::from_microseconds(reply.completion_us()));
  try {
    tickets_[stripe_index] = Ticket::from_bytes(reply.ticket());
    if (std::ranges::none_of(tickets_,
                             [](const Ticket& ticket) { return ticket.stripes.empty(); })) {
      start_load();
    }
  } catch (const std::invalid_argument&) {
    abandon(kPrefillRefused);
  }
}

void Handoff::handle_rpc_failure(std::size_t stripe_index, FallbackReason reason) {
  services_.loader.report_failure(expected_ticket_.domain, stripes_[stripe_index].data_address,
                                  reason);
  abandon(to_string(reason));
}

void Handoff::start_load() {
  const Ticket ticket = Ticket::merge(tickets_);
  expected_ticket_.stripes = ticket.stripes;
  expected_ticket_.fingerprint = ticket.fingerprint;  // The loader checks it.
  if (ticket != expected_ticket_) throw std::invalid_argument("the ticket names another attempt");
  if (const TicketCallback on_tickets = on_tickets_; !on_tickets(completion_time_)) return;
  load_id_ = services_.loader.start_load(ticket, std::move(destination_), load_options_,
                                         [this, observer = lifetime_.observe()](LoadResult result) {
                                           if (observer.expired()) return;
                                           std::string_view fallback_reason = abandon_reason_;
                                           if (fallback_reason.empty() && result.fallback_reason) {
                                             fallback_reason = to_string(*result.fallback_reason);
                                           }
                                           finish(fallback_reason, std::move(result.blocks));
                                         });
}

void Handoff::finish(std::string_view fallback_reason, BlockList blocks) {
  end_jobs(!fallback_reason.empty());
  const Callback on_done = std::move(on_done_);
  on_done(fallback_reason, std::move(blocks));
}

void Handoff::end_jobs(bool cancels_work) {
  for (const Stripe& stripe : std::exchange(stripes_, {})) {
    services_.prefill_client.end_job(stripe.service_address, stripe.job_id, cancels_work);
  }
}

}  // namespace kvhandoff::serving
