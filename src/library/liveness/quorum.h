// What ranks and watchers have in common as clients of the trackers.
#pragma once

#include <algorithm>
#include <functional>
#include <string>
#include <vector>

#include "kvhandoff/event.h"
#include "kvhandoff/liveness.pb.h"
#include "kvhandoff/types.h"

namespace kvhandoff::liveness {

/// `TrackerMessage::protocol_version`.
inline constexpr std::uint32_t kProtocolVersion = 1;

inline std::size_t get_majority(std::size_t tracker_count) {
  return tracker_count / 2 + 1;
}

/// The highest value that a majority reaches, given one value for each tracker.
template <typename Value>
[[nodiscard]] Value get_majority_value(std::vector<Value> values) {
  std::ranges::sort(values, std::greater<>());
  return values[get_majority(values.size()) - 1];
}

/// The highest incarnation that a majority voted against, given each tracker's highest.
[[nodiscard]] Incarnation get_dead_through(std::vector<Incarnation> voted_through);

/// Throws std::invalid_argument if a client's first message is so large that the report of a pod
/// with `kMaxRankCount` such ranks would not fit into one message.
void validate_registration_size(const google::protobuf::MessageLite& message);

/// Whether a registered node ignores `error` from a tracker whose connection has `connection_age`.
/// That tracker may have restarted, and not yet know the peers that share the node's fingerprint.
[[nodiscard]] bool is_provisional_error(const proto::RegistrationError& error,
                                        Duration connection_age);

/// The registration error on which a majority of the trackers agrees.
class RegistrationErrors {
 public:
  explicit RegistrationErrors(std::size_t tracker_count) : errors_(tracker_count) {}

  /// Replaces the error from one tracker. Returns true if the majority now has a new error.
  bool set_error(std::size_t tracker_index, const proto::RegistrationError& error);
  /// Its cause is `NONE`, and its description is empty, unless a majority reports an error.
  [[nodiscard]] const proto::RegistrationError& get_error() const { return majority_error_; }
  /// Returns the event `registration_error` for `get_error()`.
  [[nodiscard]] Event create_event(TimePoint now) const;

 private:
  std::vector<proto::RegistrationError> errors_;
  proto::RegistrationError majority_error_;
};

}  // namespace kvhandoff::liveness
