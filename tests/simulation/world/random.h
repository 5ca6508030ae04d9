#pragma once

#include <cstdint>
#include <initializer_list>
#include <random>

#include "kvhandoff/types.h"

namespace kvhandoff::simulation {

/// Seeded draws. It avoids the standard distributions, whose results differ between standard
/// libraries, so that a seed replays on any machine.
class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t draw_bits() { return engine_(); }
  /// Both bounds are inclusive.
  std::uint64_t draw_integer(std::uint64_t min, std::uint64_t max) {
    return min + engine_() % (max - min + 1);
  }
  std::size_t draw_index(std::size_t size) { return engine_() % size; }
  Duration draw_duration(Duration min, Duration max) {
    return Duration(draw_integer(min.count(), max.count()));
  }
  bool draw_boolean(double probability) {
    return probability > 0 && static_cast<double>(engine_() >> 11) * 0x1p-53 < probability;
  }
  template <typename T>
  T draw_choice(std::initializer_list<T> choices) {
    return choices.begin()[draw_index(choices.size())];
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace kvhandoff::simulation
