#include "serving/lateness_gate.h"

#include <gtest/gtest.h>

#include <vector>

namespace kvhandoff::serving {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kNow{1h};

std::vector<LatenessGate::Handle> add_handoffs(LatenessGate& gate, TimePoint now, int count) {
  std::vector<LatenessGate::Handle> handles;
  handles.reserve(count);
  for (int index = 0; index < count; ++index) handles.push_back(gate.add_handoff(now, 100ms));
  return handles;
}

TEST(LatenessGate, ClosesWhenManyHandoffsAreOverdueAndOpensWhenTheyEnd) {
  LatenessGate gate;
  const auto handles = add_handoffs(gate, kNow, 32);
  EXPECT_FALSE(gate.is_closed(kNow + 799ms));
  EXPECT_TRUE(gate.is_closed(kNow + 800ms));
  gate.remove_handoff(handles.front());
  EXPECT_FALSE(gate.is_closed(kNow + 1h));
}

TEST(LatenessGate, IgnoresASmallShareOfOverdueHandoffs) {
  LatenessGate gate;
  add_handoffs(gate, kNow, 40);
  add_handoffs(gate, kNow + 5s, 200);
  EXPECT_FALSE(gate.is_closed(kNow + 5s));
}

}  // namespace
}  // namespace kvhandoff::serving
