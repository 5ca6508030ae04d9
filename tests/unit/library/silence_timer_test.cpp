#include "library/net/silence_timer.h"

#include <set>

#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

constexpr Duration kCheckInterval = 25ms;

TEST(SilenceTimer, TimersThatStartAtDifferentTimesShareTheirWakeUps) {
  World world;
  Process& process = world.start_process("node");
  std::set<TimePoint> wake_up_times;
  const auto record_wake_up = [&](auto... /*silence*/) { wake_up_times.insert(world.get_time()); };
  net::PeriodicTimer periodic_timer(process, 6 * kCheckInterval, record_wake_up);
  net::SilenceTimer first_timer(process, kCheckInterval, record_wake_up);
  net::SilenceTimer second_timer(process, 2 * kCheckInterval, record_wake_up);
  periodic_timer.start();
  world.run_for(3ms);
  first_timer.start();
  world.run_for(7ms);
  second_timer.start();
  wake_up_times.clear();
  world.run_for(40 * kCheckInterval);
  EXPECT_EQ(wake_up_times.size(), 40);
}

TEST(SilenceTimer, ChecksAtTheMomentOfEachTimeout) {
  const std::vector<Duration> timeouts{100ms, 150ms, 300ms};
  for (const Duration input_delay : {0ms, 1ms, 13ms, 24ms}) {
    World world;
    Duration last_silence{};
    net::SilenceTimer timer(world.start_process("node"), kCheckInterval,
                            [&](Duration silence) { last_silence = silence; });
    timer.set_timeouts(timeouts);
    timer.start();
    world.run_for(4 * kCheckInterval + input_delay);
    timer.record_input();
    last_silence = {};
    for (const Duration limit : timeouts) {
      ASSERT_TRUE(world.run_until([&] { return last_silence >= limit; }, 1s));
      EXPECT_EQ(last_silence, limit);
    }
  }
}

}  // namespace
}  // namespace kvhandoff::simulation
