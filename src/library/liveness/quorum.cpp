#include "library/liveness/quorum.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "kvhandoff/ticket.h"
#include "library/net/channel.h"
#include "library/timeouts.h"

namespace kvhandoff::liveness {
namespace {

using proto::RegistrationError;

constexpr std::size_t kMaxRegistrationBytes = 3800;
static_assert((kMaxRankCount + 8) * kMaxRegistrationBytes < net::kMaxMessageBytes);

bool is_error(const RegistrationError& error) {
  return error.cause() != RegistrationError::NONE;
}

std::string_view get_cause_name(RegistrationError::Cause cause) {
  if (cause == RegistrationError::IDENTITY) return "identity";
  return cause == RegistrationError::ADDRESS ? "address" : "fingerprint";
}

}  // namespace

Incarnation get_dead_through(std::vector<Incarnation> voted_through) {
  return get_majority_value(std::move(voted_through));
}

void validate_registration_size(const google::protobuf::MessageLite& message) {
  if (message.ByteSizeLong() <= kMaxRegistrationBytes) return;
  throw std::invalid_argument(fmt::format(
      "the names, addresses and fingerprint of a registration have {} bytes; the limit is {}",
      message.ByteSizeLong(), kMaxRegistrationBytes));
}

bool is_provisional_error(const proto::RegistrationError& error, Duration connection_age) {
  return error.cause() == proto::RegistrationError::FINGERPRINT &&
         connection_age < timeouts::kMinCatchUpTime;
}

bool RegistrationErrors::set_error(std::size_t tracker_index, const RegistrationError& error) {
  errors_[tracker_index] = error;
  const std::size_t error_count = std::ranges::count_if(errors_, is_error);
  if (error_count < get_majority(errors_.size())) {
    majority_error_.Clear();
    return false;
  }
  // The trackers may word one cause differently, which is no new error.
  if (is_error(majority_error_) &&
      std::ranges::count(errors_, majority_error_.cause(), &RegistrationError::cause) > 0) {
    return false;
  }
  majority_error_ = *std::ranges::find_if(errors_, is_error);
  return true;
}

Event RegistrationErrors::create_event(TimePoint now) const {
  return {.name = "registration_error",
          .time = now,
          .reason = get_cause_name(majority_error_.cause()),
          .detail = majority_error_.description()};
}

}  // namespace kvhandoff::liveness
