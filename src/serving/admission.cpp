#include "serving/admission.h"

#include <algorithm>

#include "serving/costs.h"

namespace kvhandoff::serving {
namespace {

/// Below this laxity, deadlines decide. It covers the slices that are already on the device and the
/// interval between two decisions.
constexpr Duration kUrgentLaxity = std::chrono::milliseconds(300);

}  // namespace

CommitmentSchedule::CommitmentSchedule(TimePoint now, Duration detection_time,
                                       std::vector<Commitment> commitments)
    : now_(now), detection_time_(detection_time), commitments_(std::move(commitments)) {
  std::ranges::stable_sort(commitments_, {}, &Commitment::first_token_deadline);
}

template <typename Visitor>
void CommitmentSchedule::visit_schedule(std::string_view host, Visitor visit) const {
  TimePoint end = now_;
  for (const Commitment& commitment : commitments_) {
    if (!commitment.host.empty() && commitment.host != host) continue;
    end += add_prefill_slack(commitment.prefill_time);
    visit(commitment, commitment.first_token_deadline - end);
  }
}

CommitmentSchedule CommitmentSchedule::add_commitment(const Commitment& commitment) const {
  std::vector<Commitment> commitments = commitments_;
  commitments.push_back(commitment);
  return {now_, detection_time_, std::move(commitments)};
}

bool CommitmentSchedule::can_admit(const Commitment& candidate) const {
  const CommitmentSchedule extended = add_commitment(candidate);
  const auto survives = [&](std::string_view host) {
    return extended.survives_loss_of(host, candidate.first_token_deadline);
  };
  // Local work delays the fallbacks of every host; a handoff only those of its own.
  return survives(candidate.host) &&
         (!candidate.host.empty() || std::ranges::all_of(get_hosts(), survives));
}

bool CommitmentSchedule::survives_loss_of(std::string_view host,
                                          TimePoint earliest_deadline) const {
  bool meets_deadlines = true;
  // The worst moment is bounded by two cases: the host fails now, and its requests queue with the
  // local ones; or it fails just before the last handoff ends, and they all start over.
  TimePoint last_handoff_end = now_;
  Duration pinned_time{};
  visit_schedule(host, [&](const Commitment& commitment, Duration laxity) {
    if (!commitment.host.empty()) {
      last_handoff_end = std::max(last_handoff_end, commitment.expected_end);
      pinned_time += add_prefill_slack(commitment.prefill_time);
    }
    if (pinned_time > Duration::zero()) {
      laxity = std::min(laxity, commitment.first_token_deadline - last_handoff_end - pinned_time) -
               detection_time_;
    }
    if (laxity < Duration::zero() && commitment.first_token_deadline >= earliest_deadline) {
      meets_deadlines = false;
    }
  });
  return meets_deadlines;
}

Duration CommitmentSchedule::get_exposure(std::string_view host) const {
  Duration exposure{};
  visit_schedule(host, [&](const Commitment& commitment, Duration /*laxity*/) {
    exposure += commitment.prefill_time;
  });
  return exposure;
}

std::optional<std::uint64_t> CommitmentSchedule::select_local_request() const {
  const Commitment* earliest_deadline = nullptr;
  const Commitment* earliest_end = nullptr;
  bool is_urgent = false;
  visit_schedule({}, [&](const Commitment& commitment, Duration laxity) {
    if (earliest_deadline == nullptr) earliest_deadline = earliest_end = &commitment;
    if (commitment.expected_end < earliest_end->expected_end) earliest_end = &commitment;
    is_urgent = is_urgent || laxity < kUrgentLaxity;
  });
  if (earliest_deadline == nullptr) return std::nullopt;
  return (is_urgent ? earliest_deadline : earliest_end)->request_index;
}

std::vector<std::uint64_t> CommitmentSchedule::select_late_handoffs() const {
  std::vector<std::uint64_t> late_handoffs;
  // Admission reserved time for the fallbacks of one host, but handoffs of several can be late. So
  // each one falls back only if the local requests, with those selected so far, have room for it.
  CommitmentSchedule local(now_, detection_time_, commitments_);
  std::erase_if(local.commitments_, [](const Commitment& entry) { return !entry.host.empty(); });
  for (const Commitment* handoff : find_urgent_handoffs()) {
    Commitment fallback = *handoff;
    fallback.host = {};
    if (!local.can_admit(fallback)) continue;
    local = local.add_commitment(fallback);
    late_handoffs.push_back(fallback.request_index);
  }
  return late_handoffs;
}

std::vector<std::uint64_t> CommitmentSchedule::select_stalled_handoffs() const {
  std::vector<std::uint64_t> stalled_handoffs;
  std::optional<CommitmentSchedule> with_fallbacks;
  for (Commitment fallback : commitments_) {
    if (!fallback.has_stalled_rank) continue;
    fallback.host = {};
    CommitmentSchedule others = with_fallbacks.value_or(*this);
    std::erase_if(others.commitments_, [&](const Commitment& entry) {
      return entry.request_index == fallback.request_index;
    });
    if (!others.can_admit(fallback)) continue;
    with_fallbacks = others.add_commitment(fallback);
    stalled_handoffs.push_back(fallback.request_index);
  }
  return stalled_handoffs;
}

std::vector<const Commitment*> CommitmentSchedule::find_urgent_handoffs() const {
  std::vector<const Commitment*> urgent_handoffs;
  const std::optional<std::uint64_t> running_request = select_local_request();
  for (const std::string_view host : get_hosts()) {
    std::vector<const Commitment*> overdue_handoffs;
    bool follows_running_request = false;
    visit_schedule(host, [&](const Commitment& commitment, Duration laxity) {
      // While the device works on an earlier deadline, a fallback would only queue, and the laxity
      // does not shrink. The handoff may finish meanwhile, which matters most in a fallback storm.
      if (commitment.request_index == running_request) follows_running_request = true;
      if (follows_running_request) return;
      if (!commitment.host.empty() && now_ > commitment.expected_end) {
        overdue_handoffs.push_back(&commitment);
      }
      // Once local prefill would be too late as well, the handoff is the better chance.
      if (laxity < kUrgentLaxity && laxity >= Duration::zero()) {
        urgent_handoffs.insert(urgent_handoffs.end(), overdue_handoffs.begin(),
                               overdue_handoffs.end());
        overdue_handoffs.clear();
      }
    });
  }
  return urgent_handoffs;
}

std::vector<std::string_view> CommitmentSchedule::get_hosts() const {
  std::vector<std::string_view> hosts;
  for (const Commitment& commitment : commitments_) {
    if (!commitment.host.empty()) hosts.push_back(commitment.host);
  }
  std::ranges::sort(hosts);
  hosts.erase(std::unique(hosts.begin(), hosts.end()), hosts.end());
  return hosts;
}

}  // namespace kvhandoff::serving
