#pragma once

#include "gateway/linear_time_estimator.h"

namespace kvhandoff::gateway {

/// The parts of a route's time in which no device computes its prompt. No single instance can
/// measure them, because each begins on one node and ends on another.
struct RouteTimes {
  /// From the dispatch of a prompt until an instance without a prefill queue has reported its
  /// arrival: the upload, the tokenization and the rest of a decode step.
  LinearTimeEstimator prefill_intake;
  LinearTimeEstimator decode_intake;
  /// The same until both instances have, which a history plan requires.
  LinearTimeEstimator joint_intake;
  /// From a plan until the prefill instance has the history, by the loaded tokens.
  LinearTimeEstimator history_load;
  /// From the end of remote prefill to the first token, by the transferred tokens.
  LinearTimeEstimator delivery;
};

}  // namespace kvhandoff::gateway
