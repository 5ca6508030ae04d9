#include "tools/cluster/credentials.h"

#include <fmt/format.h>

#include <boost/algorithm/string/split.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <cstdlib>
#include <stdexcept>
#include <vector>

#include "os/files.h"

namespace kvhandoff::cluster {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

}  // namespace

std::string read_credential(const std::string& path, const char* variable_name) {
  if (path.empty()) {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): this program never changes its environment.
    const char* value = std::getenv(variable_name);
    return boost::trim_copy(std::string(value == nullptr ? "" : value));
  }
  std::string credential = boost::trim_copy(os::read_file(path));
  if (credential.empty()) throw std::invalid_argument(path + " is empty");
  return credential;
}

std::string read_secret(const Settings& settings) {
  // A line must mean the same secret whether it is alone or not.
  std::vector<std::string> lines;
  boost::split(lines, read_credential(settings.secret_file, "KVHANDOFF_SECRET"),
               [](char character) { return character == '\n'; });
  for (std::string& line : lines) {
    boost::trim(line);
    if (!line.starts_with(kByteOrderMark)) continue;
    throw std::invalid_argument(
        fmt::format("a secret in {} must not start with a byte order mark",
                    settings.secret_file.empty() ? "KVHANDOFF_SECRET" : settings.secret_file));
  }
  return fmt::format("{}", fmt::join(lines, "\n"));
}

std::string read_api_key(const Settings& settings) {
  std::string api_key = read_credential(settings.api_key_file, "KVHANDOFF_API_KEY");
  // No client would send such a key, so the gateway would be ready and reject every request.
  if (api_key.starts_with(kByteOrderMark) ||
      api_key.find_first_of(std::string_view("\r\n\0", 3)) != std::string::npos) {
    throw std::invalid_argument(
        fmt::format("the API key in {} must be one line of UTF-8 text, without a byte order mark",
                    settings.api_key_file.empty() ? "KVHANDOFF_API_KEY" : settings.api_key_file));
  }
  if (api_key.empty() && !Address{settings.listen_host}.is_loopback()) {
    throw std::invalid_argument(
        fmt::format("listen_host {} is not a loopback address, so the gateway requires an API key: "
                    "set --api-key-file or KVHANDOFF_API_KEY",
                    settings.listen_host));
  }
  return api_key;
}

}  // namespace kvhandoff::cluster
