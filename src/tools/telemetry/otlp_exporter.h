#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "http/client.h"
#include "library/net/periodic_timer.h"
#include "tools/telemetry/otlp_options.h"

namespace kvhandoff::telemetry {

/// Sends spans to a collector as OTLP/HTTP with JSON, one batch at a time. While its queue is full,
/// it drops new spans. Construct and destroy it on the thread of its runtime, which encodes the
/// batches and so should serve no request.
class OtlpExporter final : public SpanSink {
 public:
  static constexpr std::size_t kMaxQueuedSpanCount = 32'768;

  OtlpExporter(Runtime& runtime, OtlpOptions options);

  [[nodiscard]] Sampler get_sampler() const override { return options_.sampler; }
  void add_spans(std::vector<Span> spans) override;

  /// These two are thread-safe. The first counts the spans that are neither sent nor dropped.
  [[nodiscard]] std::size_t get_open_span_count() const { return open_span_count_; }
  [[nodiscard]] std::uint64_t get_dropped_span_count() const { return dropped_span_count_; }

 private:
  void check_batch();
  /// Does nothing if the queue is empty.
  void start_batch();
  void send_batch();
  void handle_response();
  /// `error` is empty if the collector has accepted the batch.
  void end_batch(const std::string& error);

  Runtime& runtime_;
  const OtlpOptions options_;
  const std::unique_ptr<http::Client> client_;
  net::PeriodicTimer timer_;
  std::mutex queue_mutex_;
  std::deque<std::vector<Span>> queue_;
  std::atomic<std::size_t> open_span_count_ = 0;
  std::atomic<std::uint64_t> dropped_span_count_ = 0;

  /// The batch that is being sent. It has no exchange while it waits for `retry_time_`.
  std::size_t batch_span_count_ = 0;
  std::string batch_body_;
  TimePoint batch_deadline_;
  TimePoint retry_time_;
  std::unique_ptr<http::Exchange> exchange_;
  /// Why the batch's last attempt has failed.
  std::string last_error_;
  bool has_logged_error_ = false;
};

}  // namespace kvhandoff::telemetry
