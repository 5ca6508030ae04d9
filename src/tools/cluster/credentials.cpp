#include "tools/cluster/credentials.h"

#include <fmt/format.h>

#include <boost/algorithm/string/trim.hpp>
#include <cstdlib>
#include <stdexcept>

#include "os/files.h"

namespace kvhandoff::cluster {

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
  return read_credential(settings.secret_file, "KVHANDOFF_SECRET");
}

std::string read_api_key(const Settings& settings) {
  std::string api_key = read_credential(settings.api_key_file, "KVHANDOFF_API_KEY");
  if (api_key.empty() && !Address{settings.listen_host}.is_loopback()) {
    throw std::invalid_argument(
        fmt::format("listen_host {} is not a loopback address, so the gateway requires an API key: "
                    "set --api-key-file or KVHANDOFF_API_KEY",
                    settings.listen_host));
  }
  return api_key;
}

}  // namespace kvhandoff::cluster
