#include "library/transfer/early_reads.h"

#include "library/timeouts.h"

namespace kvhandoff::transfer {
namespace {

constexpr std::size_t kMaxReadCount = 8192;
/// A read of a closed offer that is older than these ends by `offer_timeout`.
constexpr std::size_t kMaxClosedOfferCount = 16'384;

}  // namespace

bool EarlyReads::add_read(const Capability& capability, Read read) {
  if (reads_.size() >= kMaxReadCount || reads_.contains(capability) ||
      closed_offers_.contains(capability)) {
    return false;
  }
  // A load outlasts a pause below its silence timeout, so the pause must count towards its wait.
  auto timer = std::make_unique<net::SilenceTimer>(
      runtime_, timeouts::kEarlyReadCheckInterval,
      std::bind_front(&EarlyReads::check_timeouts, this, capability), defaults::kSilenceTimeout);
  timer->start();
  const TimePoint deadline = timer->get_observed_time() + options_.offer_timeout;
  reads_.emplace(capability, Entry{std::move(read), progress_counter_, deadline, std::move(timer)});
  return true;
}

std::optional<EarlyReads::Read> EarlyReads::take_read(const Capability& capability) {
  auto entry = reads_.extract(capability);
  return entry ? std::optional(std::move(entry.mapped().read)) : std::nullopt;
}

void EarlyReads::remove_reads(const SendConnection& connection,
                              std::optional<std::uint64_t> read_id) {
  for (auto entry = reads_.begin(); entry != reads_.end();) {
    const Capability capability = entry->first;
    const Read& read = (entry++)->second.read;
    if (read.connection == &connection && (!read_id || read.message.read_id() == *read_id)) {
      end_read(capability);
    }
  }
}

void EarlyReads::end_read(const Capability& capability) {
  mark_closed(reads_.extract(capability).key(), /*is_declined=*/true);
}

void EarlyReads::mark_closed(const Capability& capability, bool is_declined) {
  if (reads_.contains(capability) || !closed_offers_.emplace(capability, is_declined).second)
    return;
  closing_order_.push_back(capability);
  if (closing_order_.size() > kMaxClosedOfferCount) {
    closed_offers_.erase(closing_order_.front());
    closing_order_.pop_front();
  }
}

bool EarlyReads::mark_open(const Capability& capability) {
  const auto entry = closed_offers_.extract(capability);
  return entry && entry.mapped();
}

void EarlyReads::check_timeouts(const Capability& capability, Duration idle_time) {
  Entry& entry = reads_.at(capability);
  const std::uint64_t count = progress_counter_;
  const bool has_progress = std::exchange(entry.progress_count, count) != count;
  if (has_progress) entry.timer->record_input();
  const bool is_engine_idle = !has_progress && idle_time >= options_.progress_timeout;
  if (!is_engine_idle && entry.timer->get_observed_time() < entry.deadline) return;
  entry.read.connection->send_unavailable(entry.read.message.read_id());
  end_read(capability);
}

}  // namespace kvhandoff::transfer
