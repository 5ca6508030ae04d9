#pragma once

#include <atomic>
#include <boost/container/small_vector.hpp>

#include "gateway/openai/output_filter.h"
#include "http/relayed_client.h"

namespace kvhandoff::telemetry {
class TokenGapMeter;
}  // namespace kvhandoff::telemetry

namespace kvhandoff::gateway {

/// Lends the stream of one request to its relay thread, while that needs no decision. The thread
/// then parses the events and writes them to the client. It returns the stream at its last event
/// or at any failure. Apart from `filter_input`, everything runs on the gateway's thread.
class StreamRelay final : private http::StreamFilter {
 public:
  /// `relay_thread` is null if the client's connection is on the gateway's thread.
  explicit StreamRelay(Runtime* relay_thread) : relay_thread_(relay_thread) {}

  /// Call it for each exchange that can deliver the stream.
  void add_exchange(const http::Exchange& exchange);
  /// May do nothing, as `http::StreamLoan::start`. Until `end_loan`, the caller touches neither
  /// `parser` and its history, nor `gap_meter`. `Lendable` enforces that.
  void start_loan(http::Exchange& exchange, http::Responder& responder, StreamParser& parser,
                  telemetry::TokenGapMeter& gap_meter);
  void end_loan() { loan_.end(); }
  /// Both end the loan. The first returns whether the relay thread has parsed the last event or a
  /// failure since the last call of the second.
  [[nodiscard]] bool has_parsed_end() {
    end_loan();
    return has_parsed_end_;
  }
  void clear_parsed_end() {
    end_loan();
    has_parsed_end_ = false;
  }
  /// Whether the relay thread has parsed an event with data since the last call.
  [[nodiscard]] bool take_progress() { return has_progress_.exchange(false); }

  [[nodiscard]] Runtime* get_thread() const { return relay_thread_; }
  /// The relay threads of the exchanges since the last loan, and of that loan's.
  [[nodiscard]] std::span<Runtime* const> get_input_threads() const {
    return {input_threads_.data(), input_threads_.size()};
  }
  /// When the relay thread last parsed an event with data, and last wrote to the client.
  [[nodiscard]] TimePoint get_event_time() const { return event_time_.load(); }
  [[nodiscard]] TimePoint get_output_time() const { return output_time_.load(); }

 private:
  bool filter_input(std::string& input, std::string& output) override;
  void list_memory(http::PrefetchList& list) const override;

  Runtime* const relay_thread_;
  StreamParser* parser_ = nullptr;
  telemetry::TokenGapMeter* gap_meter_ = nullptr;
  std::atomic<TimePoint> event_time_{};
  std::atomic<TimePoint> output_time_{};
  std::atomic<bool> has_progress_ = false;
  bool has_parsed_end_ = false;
  http::StreamLoan loan_;
  boost::container::small_vector<Runtime*, 2> input_threads_;
};

/// A value that a relay thread uses during a loan. Each access ends the loan, and so does the
/// destructor. So two threads never have it at once, provided that no reference to it is kept
/// across a `StreamRelay::start_loan`.
template <typename Value>
class Lendable {
 public:
  template <typename... Arguments>
  explicit Lendable(StreamRelay& relay, Arguments&&... arguments)
      : relay_(relay), value_(std::forward<Arguments>(arguments)...) {}
  Lendable(const Lendable&) = delete;
  Lendable& operator=(const Lendable&) = delete;
  ~Lendable() { relay_.end_loan(); }

  Value& operator*() { return *operator->(); }
  Value* operator->() {
    relay_.end_loan();
    return &value_;
  }
  const Value* operator->() const {
    relay_.end_loan();
    return &value_;
  }

 private:
  StreamRelay& relay_;
  Value value_;
};

}  // namespace kvhandoff::gateway
