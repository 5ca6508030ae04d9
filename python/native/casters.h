// Converts addresses to and from "host:port", durations to and from seconds, and times from the
// seconds of `time.monotonic()`.
#pragma once

#include <fmt/format.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include "kvhandoff/types.h"

namespace pybind11::detail {

template <>
struct type_caster<kvhandoff::Address> {
  PYBIND11_TYPE_CASTER(kvhandoff::Address, const_name("str"));

  bool load(handle source, bool /*convert*/) {
    if (!isinstance<str>(source)) {
      return false;
    }
    value = kvhandoff::Address::parse(source.cast<std::string>());
    return true;
  }

  static handle cast(const kvhandoff::Address& address, return_value_policy /*policy*/,
                     handle /*parent*/) {
    return str(address.to_string()).release();
  }
};

template <>
struct type_caster<kvhandoff::Duration> {
  using Seconds = std::chrono::duration<double>;
  /// Far below the value at which adding a duration to the clock overflows.
  static constexpr double kMaxSeconds = 1e9;

  PYBIND11_TYPE_CASTER(kvhandoff::Duration, const_name("float"));

  bool load(handle source, bool convert) {
    make_caster<double> number;
    if (!number.load(source, convert)) {
      return false;
    }
    const double seconds = cast_op<double>(number);
    const bool is_in_range = seconds >= 0 && seconds <= kMaxSeconds;  // False for NaN.
    if (!is_in_range) {
      throw value_error(fmt::format("expected 0 to {} seconds, got {}", kMaxSeconds, seconds));
    }
    value = std::chrono::round<kvhandoff::Duration>(Seconds(seconds));
    return true;
  }

  static handle cast(kvhandoff::Duration duration, return_value_policy /*policy*/,
                     handle /*parent*/) {
    return float_(Seconds(duration).count()).release();
  }
};

template <>
struct type_caster<kvhandoff::TimePoint> {
  PYBIND11_TYPE_CASTER(kvhandoff::TimePoint, const_name("float"));

  bool load(handle source, bool convert) {
    make_caster<kvhandoff::Duration> duration;
    if (!duration.load(source, convert)) {
      return false;
    }
    value = kvhandoff::TimePoint(cast_op<kvhandoff::Duration>(duration));
    return true;
  }

  static handle cast(kvhandoff::TimePoint time, return_value_policy policy, handle parent) {
    return make_caster<kvhandoff::Duration>::cast(time.time_since_epoch(), policy, parent);
  }
};

}  // namespace pybind11::detail
