#include "tools/cluster/credentials.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <cstdlib>
#include <stdexcept>
#include <vector>

#include "library/net/handshake.h"
#include "os/files.h"

namespace kvhandoff::cluster {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

/// The content of the file `path`, or else that of the environment variable, as trimmed lines. A
/// line therefore means the same whether it is alone or not.
std::vector<std::string> read_lines(const std::string& path, const char* variable_name) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): this program never changes its environment.
  const char* value = std::getenv(variable_name);
  const std::string text = boost::trim_right_copy(!path.empty()      ? os::read_file(path)
                                                  : value == nullptr ? ""
                                                                     : value);
  if (text.empty() && !path.empty()) throw std::invalid_argument(path + " is empty");
  std::vector<std::string> lines;
  boost::split(lines, text, [](char character) { return character == '\n'; });
  for (std::string& line : lines) {
    boost::trim(line);
    if (!line.starts_with(kByteOrderMark)) continue;
    throw std::invalid_argument(
        fmt::format("each line of {} must be UTF-8 text without a byte order mark",
                    path.empty() ? variable_name : path));
  }
  return lines;
}

}  // namespace

std::string read_secret(const Settings& settings) {
  return fmt::format("{}", fmt::join(read_lines(settings.secret_file, "KVHANDOFF_SECRET"), "\n"));
}

std::vector<std::string> read_api_keys(const std::string& path) {
  std::vector<std::string> keys = read_lines(path, "KVHANDOFF_API_KEY");
  const bool has_several_keys = std::ssize(keys) - std::ranges::count(keys, "") > 1;
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const std::string& key = keys[index];
    // No client would send a key with a control character.
    const bool is_valid = !net::is_comment(key) && (!has_several_keys || net::is_token(key)) &&
                          key.find_first_of(std::string_view("\r\0", 2)) == std::string::npos;
    if (is_valid || key.empty()) continue;
    throw std::invalid_argument(
        fmt::format("line {} of {} is not an API key: each must be one line of UTF-8 text without "
                    "a comment, and each of several must be hexadecimal or base64",
                    index + 1, path.empty() ? "KVHANDOFF_API_KEY" : path));
  }
  std::erase(keys, "");
  return keys;
}

std::vector<std::string> read_gateway_api_keys(const Settings& settings) {
  std::vector<std::string> keys = read_api_keys(settings.api_key_file);
  if (keys.empty() && !Address{settings.listen_host}.is_loopback()) {
    throw std::invalid_argument(
        fmt::format("listen_host {} is not a loopback address, so the gateway requires an API key: "
                    "set --api-key-file or KVHANDOFF_API_KEY",
                    settings.listen_host));
  }
  return keys;
}

std::string select_client_key(const std::vector<std::string>& keys) {
  return keys.empty() ? std::string() : keys.front();
}

}  // namespace kvhandoff::cluster
