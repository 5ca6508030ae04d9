#include "paged/load_reporter.h"

#include "agent/protocol.h"
#include "library/net/units.h"

namespace kvhandoff::paged {

LoadStatus decode_status(const proto::LoadReport& report) {
  LoadStatus status{.progress = {report.received_bytes(), report.published_bytes(),
                                 report.total_bytes(), net::from_microseconds(report.silence_us())},
                    .is_done = report.is_done()};
  if (report.has_remaining_us()) {
    status.progress.remaining_time = net::from_microseconds(report.remaining_us());
  }
  if (report.has_failure()) {
    const agent::FallbackCause cause = agent::decode_cause(report.failure());
    const auto* reason = std::get_if<FallbackReason>(&cause);
    status.failure = reason != nullptr ? *reason : FallbackReason::kCancelled;
  }
  return status;
}

LoadReporter::LoadReporter(Runtime& runtime, const Address& collector_address,
                           const std::string& secret)
    : Channel(runtime, runtime.connect(collector_address, Traffic::kControl), net::Side::kClient,
              secret) {}

void LoadReporter::send_status(ReportId report_id, std::size_t rank_index,
                               const LoadStatus& status) {
  const LoadProgress& progress = status.progress;
  proto::LoadReport report;
  report.set_report_id(report_id);
  report.set_rank_index(rank_index);
  report.set_received_bytes(progress.received_bytes);
  report.set_published_bytes(progress.published_bytes);
  report.set_total_bytes(progress.total_bytes);
  report.set_silence_us(net::to_microseconds(progress.silence));
  if (progress.remaining_time) {
    report.set_remaining_us(net::to_microseconds(*progress.remaining_time));
  }
  if (status.failure) report.set_failure(agent::encode_cause(*status.failure));
  report.set_is_done(status.is_done);
  send(report);
}

void LoadReporter::send_layer() {
  proto::LoadReport report;
  report.set_has_finished_layer(true);
  send(report);
}

void LoadReporter::handle_frame(ConstBytes /*message*/, std::size_t /*payload_bytes*/) {
  reject("a load collector sends no messages");
}

}  // namespace kvhandoff::paged
