#pragma once

#include <map>
#include <unordered_map>

#include "agent/command_queue.h"

namespace kvhandoff::agent {

/// Decides which histories an instance of either role offers, and bounds the tokens that those
/// offers pin. It owns the requests of offer-only dispatches. It does no I/O and reads no clock.
///
/// An offer counts until the engine has finished it, because a cancelled one still pins its pages.
class HistoryOffers {
 public:
  /// A dispatch, and the `Hello.connection_id` on which its gateway expects the reports.
  struct Requester {
    std::uint64_t connection_id = 0;
    std::uint64_t dispatch_id = 0;
  };

  /// No function calls back into `HistoryOffers`.
  class Owner {
   public:
    [[nodiscard]] virtual OfferId allocate_id() = 0;
    virtual void report_offer_end(const Requester& requester,
                                  const proto::Report::OfferEnded& report) = 0;
    virtual void abort_offer_only_request(RequestId request_id) = 0;
    /// `event.time` is not set.
    virtual void emit_offer_event(Event event) = 0;

   protected:
    ~Owner() = default;
  };

  /// The arguments outlive it. `sources` are the instance's own ranks, from the first request on.
  HistoryOffers(const HistoryOptions& options, const proto::SourceSet& sources,
                CommandQueue& commands, Owner& owner)
      : options_(options), sources_(sources), commands_(commands), owner_(owner) {}

  /// Lets the gateway of `dispatch` ask for the request's first `cached_tokens`. Only the first
  /// request of a dispatch counts.
  void add_request(RequestId request_id, const proto::Dispatch& dispatch,
                   std::size_t cached_tokens);
  /// Lets a gateway ask for all `prompt_tokens` of a request that has had its first token.
  void add_running_request(RequestId request_id, const Requester& requester,
                           const std::string& name, std::size_t prompt_tokens);
  /// Returns false, and aborts the request, if it refuses it or `is_open` is false.
  [[nodiscard]] bool add_offer_only_request(RequestId request_id, const proto::Dispatch& dispatch,
                                            std::size_t cached_tokens, bool is_open);
  /// Cancels the request's offers.
  void remove_request(RequestId request_id);

  /// Throws std::invalid_argument, without any effect, if `message` is malformed.
  void start_offer(std::uint64_t connection_id, const proto::HistoryOffer& message);
  /// `attempt` is `History.attempt`.
  void cancel_offer(std::uint64_t dispatch_id, std::uint32_t attempt);
  /// Cancels its offers, and aborts its request if that only offers.
  void cancel_dispatch(std::uint64_t dispatch_id);
  /// The same for the offers and the offer-only requests of a connection that has ended.
  void cancel_connection(std::uint64_t connection_id);
  void finish_offer(OfferId offer_id, bool is_delivered);
  /// Ends the offers and the offer-only requests that `elapsed_time` makes too old.
  void check_timeouts(Duration elapsed_time);

  [[nodiscard]] bool has_dispatch(std::uint64_t dispatch_id) const {
    return ids_by_dispatch_.contains(dispatch_id);
  }
  [[nodiscard]] std::size_t count_offered_tokens() const;
  [[nodiscard]] std::size_t get_offer_only_count() const { return offer_only_count_; }

 private:
  struct Request {
    Requester requester;
    std::string name;
    std::size_t cached_tokens = 0;
    bool is_offer_only = false;
    /// The prefix hit of an offer-only request, until its first offer takes over these pins.
    std::size_t pinned_tokens = 0;
    /// The time for which it has had these pins.
    Duration age{};
  };

  struct Offer {
    RequestId request_id = 0;
    Requester requester;
    std::string name;
    /// `History.attempt`.
    std::uint32_t attempt = 0;
    std::size_t token_count = 0;
    std::size_t pinned_tokens = 0;
    Duration age{};
    /// The `reason` of its last event, unless it is delivered. Empty until it is cancelled.
    std::string_view cancel_reason{};
  };

  /// Returns false unless the request could get offers until now.
  bool try_remove_dispatch(RequestId request_id, const Request& request);
  [[nodiscard]] bool can_pin(std::size_t token_count) const;
  void cancel_offers(const std::function<bool(const Offer&)>& is_selected, std::string_view reason);
  void end_offer(OfferId offer_id, std::string_view reason);
  void report_end(const Offer& offer, std::string_view reason);
  void emit_event(std::string_view name, const Offer& offer, std::string_view reason = {});
  /// The request gets no further offer, and is aborted if it only offers.
  void close_request(RequestId request_id);

  const HistoryOptions& options_;
  const proto::SourceSet& sources_;
  CommandQueue& commands_;
  Owner& owner_;
  /// A closed request is in the first of them only.
  std::map<RequestId, Request> requests_;
  std::unordered_map<std::uint64_t, RequestId> ids_by_dispatch_;
  std::map<OfferId, Offer> offers_;
  /// The sum over `requests_` and `offers_`.
  std::size_t pinned_tokens_ = 0;
  std::size_t offer_only_count_ = 0;
};

}  // namespace kvhandoff::agent
