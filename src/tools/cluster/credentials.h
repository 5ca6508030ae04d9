// Credentials come from a file or the environment, so that they appear in no command line.
#pragma once

#include <string>
#include <vector>

#include "tools/cluster/settings.h"

namespace kvhandoff::cluster {

/// The content of `secret_file` without surrounding whitespace, or else $KVHANDOFF_SECRET, or else
/// empty. Throws std::exception if the file is unreadable or empty.
[[nodiscard]] std::string read_secret(const Settings& settings);

/// The keys of the file `path`, or else of $KVHANDOFF_API_KEY, one on each line. Throws as
/// `read_secret` does, and for a line that cannot be a key.
[[nodiscard]] std::vector<std::string> read_api_keys(const std::string& path);
/// The same for `api_key_file`. Also throws std::invalid_argument if there is no key and
/// `listen_host` is not a loopback address.
[[nodiscard]] std::vector<std::string> read_gateway_api_keys(const Settings& settings);
/// The key that a command sends to a gateway: the first, if there is any.
[[nodiscard]] std::string select_client_key(const std::vector<std::string>& keys);

}  // namespace kvhandoff::cluster
