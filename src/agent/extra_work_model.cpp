#include "agent/extra_work_model.h"

#include <algorithm>

namespace kvhandoff::agent {
namespace {

/// The median of these excludes a warm-up or a pause.
constexpr std::size_t kSampleCount = 3;
/// Each adapter is a kind, so the model starts anew beyond this many.
constexpr std::size_t kMaxKindCount = 16'384;

}  // namespace

bool ExtraWorkModel::is_known(std::span<const ExtraWork> parts) const {
  return std::ranges::all_of(parts, [this](const ExtraWork& part) {
    const auto entry = samples_by_kind_.find(part.kind);
    return entry != samples_by_kind_.end() && entry->second.size() == kSampleCount;
  });
}

double ExtraWorkModel::estimate_work(std::span<const ExtraWork> parts,
                                     policy::UnitTime unit_time) const {
  double work = 0;
  for (const ExtraWork& part : parts) {
    const auto entry = samples_by_kind_.find(part.kind);
    if (entry == samples_by_kind_.end()) continue;
    std::vector<double> costs;
    for (const Sample& sample : entry->second) {
      costs.push_back(sample.time / unit_time - sample.other_work);
    }
    std::ranges::sort(costs);
    work += std::max(costs[(costs.size() - 1) / 2], 0.0) * static_cast<double>(part.unit_count);
  }
  return work;
}

void ExtraWorkModel::add_sample(std::span<const ExtraWork> parts, double model_work, Duration time,
                                policy::UnitTime unit_time) {
  std::map<std::string, std::size_t> unknown_unit_counts;
  double known_work = model_work;
  for (const ExtraWork& part : parts) {
    if (is_known({&part, 1})) {
      known_work += estimate_work({&part, 1}, unit_time);
    } else {
      unknown_unit_counts[part.kind] += part.unit_count;
    }
  }
  if (samples_by_kind_.size() > kMaxKindCount) samples_by_kind_.clear();
  // The unknown kinds share the remaining time equally.
  for (const auto& [kind, unit_count] : unknown_unit_counts) {
    const auto divisor =
        static_cast<double>(unknown_unit_counts.size() * std::max<std::size_t>(unit_count, 1));
    samples_by_kind_[kind].push_back({policy::UnitTime(time) / divisor, known_work / divisor});
  }
}

}  // namespace kvhandoff::agent
