#include "gateway/linear_time_estimator.h"

#include <cmath>

#include "agent/timeouts.h"

namespace kvhandoff::gateway {
namespace {

using Seconds = std::chrono::duration<double>;

/// The weight of a sample falls by a factor of e in this time.
constexpr Seconds kHorizon{10};
/// The prior: this many operations that took no time, and a slope of 0 over this spread of tokens.
constexpr double kPriorCount = 0.25;
constexpr double kPriorTokenSpread = 2000;

}  // namespace

LinearTimeEstimator::Sums LinearTimeEstimator::get_aged_sums(TimePoint now) const {
  const double weight = std::exp(-std::max((now - last_sample_time_) / kHorizon, 0.0));
  return {weight * sums_.count, weight * sums_.tokens, weight * sums_.seconds,
          weight * sums_.squared_tokens, weight * sums_.token_seconds};
}

void LinearTimeEstimator::add_sample(TimePoint now, std::size_t token_count, Duration time) {
  const auto tokens = static_cast<double>(token_count);
  const double seconds = Seconds(time).count();
  const Sums old = get_aged_sums(now);
  sums_ = {old.count + 1, old.tokens + tokens, old.seconds + seconds,
           old.squared_tokens + tokens * tokens, old.token_seconds + tokens * seconds};
  last_sample_time_ = now;
}

void LinearTimeEstimator::add_limited_sample(TimePoint now, std::size_t token_count,
                                             Duration time) {
  add_sample(now, token_count,
             std::min(time, 2 * estimate_time(now, token_count) + timeouts::kPollInterval));
}

policy::LoadCost LinearTimeEstimator::estimate_cost(TimePoint now) const {
  const Sums sums = get_aged_sums(now);
  const double count = sums.count + kPriorCount;
  const double covariance = sums.token_seconds - sums.tokens * sums.seconds / count;
  const double variance = sums.squared_tokens - sums.tokens * sums.tokens / count +
                          kPriorTokenSpread * kPriorTokenSpread;
  const double slope = std::max(covariance / variance, 0.0);
  return {policy::estimate_time(1 / count, Seconds(sums.seconds - slope * sums.tokens)),
          policy::UnitTime(slope)};
}

}  // namespace kvhandoff::gateway
