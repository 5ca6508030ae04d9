#include "library/tracker/report_feed.h"

#include "library/liveness/message_batch.h"
#include "library/timeouts.h"

namespace kvhandoff::tracker {
namespace {

/// They take about a millisecond.
constexpr std::size_t kMaxWritesPerTurn = 128;
/// So few that a verdict reaches the consumers almost as soon as without a background sweep.
constexpr std::size_t kMaxBackgroundWritesPerTurn = 16;

}  // namespace

ReportFeed::ReportFeed(Runtime& runtime, const Pods& pods, Format format)
    : runtime_(runtime), pods_(pods), format_(format) {
  std::vector<std::string> pod_names;
  pod_names.reserve(pods.size());
  for (const auto& [name, pod] : pods) pod_names.push_back(name);
  update_reports(pod_names);
}

void ReportFeed::add_subscriber(net::ConnectionId connection_id, net::Channel& channel) {
  if (!snapshot_) {
    std::vector<std::string_view> messages;
    messages.reserve(reports_.size());
    for (const auto& [name, report] : reports_) messages.emplace_back(report.message);
    liveness::append_frames(messages, format_.may_compress, snapshot_.emplace());
  }
  channel.queue_encoded(*snapshot_);
  subscribers_[connection_id] = {&channel, get_log_end()};
}

bool ReportFeed::queue_changes(net::ConnectionId connection_id) {
  return !log_.empty() && queue_changes(subscribers_.at(connection_id));
}

bool ReportFeed::queue_changes(Subscriber& subscriber) {
  const std::size_t offset = std::exchange(subscriber.log_offset, get_log_end());
  if (offset == get_log_end()) return false;
  subscriber.channel->queue_encoded(std::string_view(log_).substr(offset - log_begin_));
  return true;
}

void ReportFeed::update_reports(std::span<const std::string> pod_names) {
  std::vector<std::string> messages;
  for (const std::string& name : pod_names) {
    const auto pod = pods_.find(name);
    if (pod != pods_.end() && (format_.has_decode_pods || !pod->second.is_decode_pod)) {
      std::string message = update_report(pod->second, reports_[name]);
      if (!message.empty()) messages.push_back(std::move(message));
    } else if (reports_.erase(name) > 0) {
      snapshot_.reset();
      proto::TrackerMessage message;
      message.mutable_pod_report()->set_pod(name);
      message.mutable_pod_report()->set_state(proto::PodReport::REMOVED);
      messages.push_back(message.SerializeAsString());
    }
  }
  if (messages.empty() || subscribers_.empty()) return;
  liveness::append_frames(std::vector<std::string_view>(messages.begin(), messages.end()),
                          format_.may_compress, log_);
  schedule_sweep();
}

void ReportFeed::add_message(const proto::TrackerMessage& message) {
  net::append_frame(message.SerializeAsString(), log_);
}

bool ReportFeed::has_granted_lease(const std::string& pod_name) const {
  const auto entry = reports_.find(pod_name);
  return entry != reports_.end() && entry->second.grants_lease;
}

// After a tracker's restart, every pod joins that tracker, and has a new incarnation at the others.
bool ReportFeed::is_irrelevant_to_leases(proto::TrackerMessage message, const Report& previous) {
  proto::PodReport& report = *message.mutable_pod_report();
  if (previous.ranks.empty()) {
    return report.state() == proto::PodReport::JOINING && report.voted_through() == 0;
  }
  report.set_incarnation(previous.incarnation);
  return previous.grants_lease && message.SerializeAsString() == previous.message;
}

std::string ReportFeed::update_report(const PodRecord& pod, Report& report) {
  proto::TrackerMessage message;
  proto::PodReport& pod_report = *message.mutable_pod_report();
  pod_report = pod.create_report(!format_.omits_signals);
  if (format_.is_background) {
    for (proto::PodReport::Rank& rank : *pod_report.mutable_ranks()) {
      rank.clear_service_address();
      rank.clear_process_id();
    }
  }
  std::string bytes = message.SerializeAsString();
  if (bytes == report.message) return {};
  snapshot_.reset();
  if (format_.is_background && is_irrelevant_to_leases(message, report)) {
    report.message = std::move(bytes);
    report.incarnation = pod.incarnation;
    return {};
  }
  proto::PodReport ranks;
  ranks.mutable_ranks()->Swap(pod_report.mutable_ranks());
  const Report previous = std::exchange(
      report, {std::move(bytes), ranks.SerializeAsString(), pod.is_leased(), pod.incarnation});
  if (!format_.may_compress || report.ranks != previous.ranks) return report.message;
  pod_report.set_has_same_ranks(true);
  return message.SerializeAsString();
}

void ReportFeed::schedule_sweep() {
  if (log_.empty() || std::exchange(is_sweep_scheduled_, true)) return;
  sweep_timer_->start(std::max(next_sweep_time_ - runtime_.get_time(), Duration::zero()),
                      [this, offset = get_log_end()] {
                        if (format_.is_background) {
                          next_sweep_time_ = runtime_.get_time() +
                                             std::ssize(subscribers_) *
                                                 timeouts::kBackgroundSweepIntervalPerWatcher;
                        }
                        // Most subscribers have renewed their lease while a background sweep
                        // waited, and so have the log up to `offset`. Later changes get a sweep of
                        // their own.
                        continue_sweep(0, format_.is_background ? offset : get_log_end());
                      });
}

void ReportFeed::continue_sweep(net::ConnectionId first_id, std::size_t sweep_offset) {
  std::size_t write_count = 0;
  for (auto entry = subscribers_.lower_bound(first_id); entry != subscribers_.end(); ++entry) {
    if (write_count == (format_.is_background ? kMaxBackgroundWritesPerTurn : kMaxWritesPerTurn)) {
      return sweep_timer_->start(
          {}, std::bind_front(&ReportFeed::continue_sweep, this, entry->first, sweep_offset));
    }
    if (entry->second.log_offset >= sweep_offset || !queue_changes(entry->second)) continue;
    entry->second.channel->flush();
    ++write_count;
  }
  log_.erase(0, sweep_offset - std::exchange(log_begin_, sweep_offset));
  is_sweep_scheduled_ = false;
  schedule_sweep();
}

}  // namespace kvhandoff::tracker
