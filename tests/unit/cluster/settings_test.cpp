#include "tools/cluster/settings.h"

#include <boost/json.hpp>

#include "os/files.h"
#include "tools/cluster/credentials.h"
#include "unit/test_support.h"

namespace kvhandoff::cluster {
namespace {

class SettingsFileTest : public testing::Test {
 protected:
  Settings parse_file(std::string_view content) {
    os::replace_file(path_, content);
    Settings settings;
    apply_settings_file(settings, path_);
    return settings;
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "cluster.toml";
};

TEST(SettingsTest, PrefillCostScalesWithStateSizeUnlessItIsSet) {
  Settings settings;
  EXPECT_DOUBLE_EQ(settings.get_model_options().prefill_us_per_token, 110);
  apply_setting_text(settings, "kv_bytes_per_token", "4096");
  EXPECT_DOUBLE_EQ(settings.get_model_options().prefill_us_per_token, 3.4375);
  apply_setting_text(settings, "prefill_us_per_token", "0.5");
  EXPECT_DOUBLE_EQ(settings.get_model_options().prefill_us_per_token, 0.5);
}

TEST(SettingsTest, ConnectionLivenessOverridesTheFailureDomain) {
  Settings settings;
  apply_settings(settings, {{"failure_domain", "host"}});
  EXPECT_EQ(settings.get_failure_scope(), FailureScope::kHost);
  apply_settings(settings, {{"liveness", "connection"}});
  EXPECT_EQ(settings.get_failure_scope(), FailureScope::kConnection);
}

TEST(SettingsTest, BadValuesNameTheirKey) {
  Settings settings;
  for (const char* text : {"-1", "1.5", "many", "", "4097", "true", "null", "8 8"}) {
    EXPECT_THAT([&] { apply_setting_text(settings, "pods", text); },
                throws_invalid_argument("pods must be an integer"))
        << text;
  }
  EXPECT_THAT([&] { apply_setting_text(settings, "transport", "ucx"); },
              throws_invalid_argument("transport must be one of tcp|rdma, not \"ucx\""));
  EXPECT_THAT([&] { apply_setting(settings, "pod", 1); },
              throws_invalid_argument("unknown key \"pod\""));
  EXPECT_EQ(settings, Settings{});
}

TEST(SettingsTest, SilenceTimeoutHasTheRangeThatTheLoaderAccepts) {
  Settings settings;
  for (const char* text : {"99", "1701"}) {
    EXPECT_THAT([&] { apply_setting_text(settings, "silence_timeout_ms", text); },
                throws_invalid_argument("silence_timeout_ms must be an integer from 100 to 1700"));
  }
}

TEST(SettingsTest, RelatedSettingsAreValidatedTogether) {
  EXPECT_THAT([] { Settings{.pool_bytes = 1000}.validate(); },
              throws_invalid_argument("pool_bytes"));
  EXPECT_THAT([] { Settings{.block_bytes = 16}.validate(); },
              throws_invalid_argument("block_bytes"));
  EXPECT_THAT([] { Settings{.pods_per_host = 0}.validate(); },
              throws_invalid_argument("pods_per_host"));
  const Settings settings{.gateways = 2, .port = 65535};
  EXPECT_THAT([&] { settings.validate(); }, throws_invalid_argument("2 gateways"));
}

TEST_F(SettingsFileTest, EverySettingSurvivesBothFormats) {
  Settings original{.prefill_us_per_token = 0.21484375123,
                    .sharding = Sharding::kStriped,
                    .pool_bytes = std::uint64_t{1} << 40,
                    .secret_file = "/run/a \"quoted\" name"};
  EXPECT_EQ(parse_file(to_toml(original)), original);
  Settings copy;
  apply_settings(copy, boost::json::parse(serialize(to_json(original))).as_object());
  EXPECT_EQ(to_json(copy).size(), to_json(original).size());
  EXPECT_DOUBLE_EQ(copy.prefill_us_per_token.value_or(0), 0.21484375123);
}

TEST_F(SettingsFileTest, AcceptsByteOrderMarkAndCrlf) {
  const Settings settings =
      parse_file("\xef\xbb\xbfpods = 8\r\n# note\r\nsharding = 'striped'\r\n");
  EXPECT_EQ(settings, (Settings{.pods = 8, .sharding = Sharding::kStriped}));
}

TEST_F(SettingsFileTest, ErrorsNameTheLine) {
  EXPECT_THAT([&] { parse_file("pods = 2\nworkers = 3\n"); },
              throws_invalid_argument("cluster.toml:2: unknown key \"workers\""));
  EXPECT_THAT([&] { parse_file("\n\npods = \n"); }, throws_invalid_argument("cluster.toml:3:"));
  EXPECT_THAT([&] { parse_file("prefill_us_per_token = nan"); },
              throws_invalid_argument("prefill_us_per_token must be a finite number"));
  EXPECT_THAT([&] { parse_file("[cluster]\npods = 2"); }, throws_invalid_argument("not tables"));
}

TEST_F(SettingsFileTest, SecretFileIsRelativeToTheSettingsFile) {
  os::replace_file(directory_.get_path() / "secret", "two words\r\n");
  EXPECT_EQ(read_secret(parse_file("secret_file = 'secret'")), "two words");
  os::replace_file(directory_.get_path() / "secret", "\n");
  EXPECT_THAT([&] { return read_secret(parse_file("secret_file = 'secret'")); },
              throws_invalid_argument("is empty"));
}

TEST_F(SettingsFileTest, SecretWithAByteOrderMarkIsAnError) {
  for (const char* content : {"\xEF\xBB\xBFsecret\n", "old\n\xEF\xBB\xBFsecret\n"}) {
    os::replace_file(directory_.get_path() / "secret", content);
    EXPECT_THAT([&] { return read_secret(parse_file("secret_file = 'secret'")); },
                throws_invalid_argument("byte order mark"));
  }
}

TEST_F(SettingsFileTest, ApiKeyThatNoClientCanSendIsAnError) {
  const Settings settings = parse_file("api_key_file = 'key'");
  os::replace_file(directory_.get_path() / "key", "first\r\n");
  EXPECT_THAT(read_gateway_api_keys(settings), testing::ElementsAre("first"));
  os::replace_file(directory_.get_path() / "key", "sk-a_b.c\n\n//a+b=\n");
  EXPECT_THAT(read_gateway_api_keys(settings), testing::ElementsAre("sk-a_b.c", "//a+b="));
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"first\rsecond", "one line"},
      {std::string("\xFF\xFEk\0", 4), "one line"},
      {"\xEF\xBB\xBFkey", "byte order mark"},
      {"# The key of the gateways\r\n", "comment"},
      {"// The key of the gateways", "comment"},
      {"#old\nfirst\n", "comment"},
      {"first\nsecond # new\n", "comment"},
      {"//old-key\nfirst\n", "line 1 "},
      {"\nfirst\n\n/*new*/\nsecond\n", "line 4 "},
      {"first\n--------\nsecond\n", "line 2 "}};
  for (const auto& [content, message] : cases) {
    os::replace_file(directory_.get_path() / "key", content);
    EXPECT_THAT([&] { return read_gateway_api_keys(settings); }, throws_invalid_argument(message));
  }
}

}  // namespace
}  // namespace kvhandoff::cluster
