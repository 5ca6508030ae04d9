#include <gtest/gtest.h>

#include "tools/cluster/settings.h"

namespace kvhandoff::cluster {
namespace {

using namespace std::chrono_literals;

TEST(DrainTimeout, DefaultOfAGatewayCoversTheLongestAnswerOfTheFakeModel) {
  const Settings settings;
  EXPECT_GT(settings.get_gateway_drain_timeout(), 32'768 * 50ms);
  EXPECT_EQ(settings.get_drain_timeout(), 30s);
}

TEST(DrainTimeout, SettingAppliesToEveryRole) {
  Settings settings;
  settings.drain_timeout_ms = 100;
  EXPECT_EQ(settings.get_gateway_drain_timeout(), 100ms);
  EXPECT_EQ(settings.get_drain_timeout(), 100ms);
}

}  // namespace
}  // namespace kvhandoff::cluster
