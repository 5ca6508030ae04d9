#include "agent/history_offers.h"

#include <utility>

#include "agent/protocol.h"
#include "agent/timeouts.h"

namespace kvhandoff::agent {
namespace {

constexpr std::string_view kDelivered = "delivered";
constexpr std::string_view kCancelled = "cancelled";
constexpr std::string_view kDeclined = "declined";

}  // namespace

void HistoryOffers::add_request(RequestId request_id, const proto::Dispatch& dispatch,
                                std::size_t cached_tokens) {
  if (!options_.can_offer || cached_tokens == 0 ||
      !ids_by_dispatch_.try_emplace(dispatch.dispatch_id(), request_id).second) {
    return;
  }
  requests_[request_id] = {
      {dispatch.connection_id(), dispatch.dispatch_id()}, dispatch.request_id(), cached_tokens};
}

void HistoryOffers::add_running_request(RequestId request_id, const Requester& requester,
                                        const std::string& name, std::size_t prompt_tokens) {
  if (options_.can_offer &&
      ids_by_dispatch_.try_emplace(requester.dispatch_id, request_id).first->second == request_id) {
    requests_[request_id] = {requester, name, prompt_tokens};
  }
}

bool HistoryOffers::add_offer_only_request(RequestId request_id, const proto::Dispatch& dispatch,
                                           std::size_t cached_tokens, bool is_open) {
  if (is_open && can_pin(cached_tokens)) add_request(request_id, dispatch, cached_tokens);
  const auto [entry, is_refused] = requests_.try_emplace(request_id);
  entry->second.is_offer_only = true;
  ++offer_only_count_;
  if (is_refused) {
    owner_.abort_offer_only_request(request_id);
    return false;
  }
  entry->second.pinned_tokens = cached_tokens;
  pinned_tokens_ += cached_tokens;
  return true;
}

void HistoryOffers::remove_request(RequestId request_id) {
  const auto entry = requests_.extract(request_id);
  if (!entry) return;
  const Request& request = entry.mapped();
  try_remove_dispatch(request_id, request);
  pinned_tokens_ -= request.pinned_tokens;
  if (request.is_offer_only) --offer_only_count_;
  cancel_offers([&](const Offer& offer) { return offer.request_id == request_id; }, kCancelled);
}

void HistoryOffers::start_offer(std::uint64_t connection_id, const proto::HistoryOffer& message) {
  const proto::History& history = message.history();
  validate_history(history);
  Offer offer{.requester = {connection_id, message.dispatch_id()},
              .attempt = history.attempt(),
              .token_count = history.end_token() - history.begin_token()};
  const bool is_running = message.running_dispatch_id() != 0;
  const auto entry =
      ids_by_dispatch_.find(is_running ? message.running_dispatch_id() : message.dispatch_id());
  if (entry == ids_by_dispatch_.end()) return report_end(offer, kDeclined);
  const RequestId request_id = offer.request_id = entry->second;
  Request& request = requests_.at(request_id);
  // A second offer of one attempt would repeat the tickets of the first.
  if (std::ranges::any_of(offers_, [&](const auto& other) {
        return other.second.requester.dispatch_id == message.dispatch_id() &&
               other.second.attempt == offer.attempt;
      })) {
    return;
  }
  offer.name = is_running ? message.request_id() : request.name;
  emit_event("history_offer", offer);
  const bool is_cached = history.end_token() <= request.cached_tokens;
  if (!is_cached || (request.pinned_tokens == 0 && !can_pin(offer.token_count))) {
    report_end(offer, is_cached ? "pin_limit" : kDeclined);
    if (request.pinned_tokens > 0) close_request(request_id);
    return;
  }
  offer.pinned_tokens = std::max(offer.token_count, request.pinned_tokens);
  pinned_tokens_ += offer.pinned_tokens - std::exchange(request.pinned_tokens, 0);
  const OfferId offer_id = owner_.allocate_id();
  offers_.emplace(offer_id, offer);
  commands_.add_command({.request_id = request_id,
                         .kind = Command::Kind::kOfferHistory,
                         .handoff = decode_history(offer.name, history, sources_),
                         .offer_id = offer_id,
                         .loader_rank_count = std::clamp<std::size_t>(message.loader_rank_count(),
                                                                      1, kMaxRankCount)});
}

void HistoryOffers::cancel_offer(std::uint64_t dispatch_id, std::uint32_t attempt) {
  cancel_offers(
      [&](const Offer& offer) {
        return offer.requester.dispatch_id == dispatch_id && offer.attempt == attempt;
      },
      kCancelled);
}

void HistoryOffers::cancel_dispatch(std::uint64_t dispatch_id) {
  cancel_offers([&](const Offer& offer) { return offer.requester.dispatch_id == dispatch_id; },
                kCancelled);
  const auto entry = ids_by_dispatch_.find(dispatch_id);
  if (entry != ids_by_dispatch_.end()) close_request(entry->second);
}

void HistoryOffers::cancel_connection(std::uint64_t connection_id) {
  cancel_offers([&](const Offer& offer) { return offer.requester.connection_id == connection_id; },
                kCancelled);
  for (const auto& [request_id, request] : requests_) {
    if (request.is_offer_only && request.requester.connection_id == connection_id) {
      close_request(request_id);
    }
  }
}

void HistoryOffers::finish_offer(OfferId offer_id, bool is_delivered) {
  const auto entry = offers_.find(offer_id);
  if (entry == offers_.end()) return;
  const std::string_view reason = entry->second.cancel_reason;
  end_offer(offer_id, is_delivered ? kDelivered : reason.empty() ? kDeclined : reason);
}

void HistoryOffers::check_timeouts(Duration elapsed_time) {
  for (auto& [offer_id, offer] : offers_) offer.age += elapsed_time;
  cancel_offers([](const Offer& offer) { return offer.age > timeouts::kMaxHistoryOfferTime; },
                "timeout");
  if (offer_only_count_ == 0) return;
  for (auto& [request_id, request] : requests_) {
    if (request.pinned_tokens == 0) continue;
    request.age += elapsed_time;
    if (request.age > timeouts::kMaxPlanTimeout) close_request(request_id);
  }
}

bool HistoryOffers::try_remove_dispatch(RequestId request_id, const Request& request) {
  const auto entry = ids_by_dispatch_.find(request.requester.dispatch_id);
  if (entry == ids_by_dispatch_.end() || entry->second != request_id) return false;
  ids_by_dispatch_.erase(entry);
  return true;
}

std::size_t HistoryOffers::count_offered_tokens() const {
  std::size_t token_count = 0;
  for (const auto& [offer_id, offer] : offers_) token_count += offer.token_count;
  return token_count;
}

bool HistoryOffers::can_pin(std::size_t token_count) const {
  return pinned_tokens_ == 0 || pinned_tokens_ + token_count <= options_.max_offered_tokens;
}

void HistoryOffers::cancel_offers(const std::function<bool(const Offer&)>& is_selected,
                                  std::string_view reason) {
  for (auto next = offers_.begin(); next != offers_.end();) {
    auto& [offer_id, offer] = *next++;
    if (!offer.cancel_reason.empty() || !is_selected(offer)) continue;
    offer.cancel_reason = reason;
    if (commands_.try_withdraw_offer(offer_id)) {
      end_offer(offer_id, reason);
    } else {
      commands_.add_command({.request_id = offer.request_id,
                             .kind = Command::Kind::kCancelOffer,
                             .offer_id = offer_id});
    }
  }
}

void HistoryOffers::end_offer(OfferId offer_id, std::string_view reason) {
  const Offer offer = std::move(offers_.extract(offer_id).mapped());
  pinned_tokens_ -= offer.pinned_tokens;
  report_end(offer, reason);
  const auto request = requests_.find(offer.request_id);
  if (request != requests_.end() && request->second.is_offer_only &&
      std::ranges::none_of(offers_, [&](const auto& other) {
        return other.second.request_id == offer.request_id;
      })) {
    close_request(offer.request_id);
  }
}

void HistoryOffers::report_end(const Offer& offer, std::string_view reason) {
  proto::Report::OfferEnded report;
  report.set_attempt(offer.attempt);
  report.set_is_delivered(reason == kDelivered);
  owner_.report_offer_end(offer.requester, report);
  if (offer.request_id != 0) emit_event("history_offer_end", offer, reason);
}

void HistoryOffers::emit_event(std::string_view name, const Offer& offer, std::string_view reason) {
  owner_.emit_offer_event({.name = name,
                           .time = {},
                           .request_id = offer.name,
                           .attempt = offer.attempt + kHistoryAttemptOffset,
                           .domain = {sources_.host(), sources_.pod()},
                           .reason = reason,
                           .token_count = offer.token_count});
}

void HistoryOffers::close_request(RequestId request_id) {
  const Request& request = requests_.at(request_id);
  if (try_remove_dispatch(request_id, request) && request.is_offer_only) {
    owner_.abort_offer_only_request(request_id);
  }
}

}  // namespace kvhandoff::agent
