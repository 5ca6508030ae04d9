#include "gateway/stream_relay.h"

#include <algorithm>

#include "tools/telemetry/request_metrics.h"

namespace kvhandoff::gateway {

void StreamRelay::add_exchange(const http::Exchange& exchange) {
  Runtime* const thread = exchange.get_relay_thread();
  if (thread != nullptr && std::ranges::count(input_threads_, thread) == 0) {
    input_threads_.push_back(thread);
  }
}

void StreamRelay::start_loan(http::Exchange& exchange, http::Responder& responder,
                             StreamParser& parser, telemetry::TokenGapMeter& gap_meter) {
  loan_.end();
  input_threads_.clear();
  add_exchange(exchange);
  parser_ = &parser;
  gap_meter_ = &gap_meter;
  loan_.start(exchange, responder, *this);
}

bool StreamRelay::filter_input(std::string& input, std::string& output) {
  const std::size_t old_event_count = parser_->get_event_count();
  has_parsed_end_ = parser_->filter_events(input, output).state != OutputStatus::State::kOpen;
  const TimePoint now = relay_thread_->get_time();
  if (parser_->get_event_count() > old_event_count) {
    event_time_.store(now, std::memory_order_relaxed);
    has_progress_.store(true, std::memory_order_relaxed);
  }
  if (!output.empty()) {
    output_time_.store(now, std::memory_order_relaxed);
    gap_meter_->record_output(now);
  }
  return !has_parsed_end_;
}

void StreamRelay::list_memory(http::PrefetchList& list) const {
  list.add_range(this, sizeof(*this));
  list.add_range(gap_meter_, sizeof(*gap_meter_));
  parser_->list_memory(list);
}

}  // namespace kvhandoff::gateway
