// Credentials come from a file or the environment, so that they appear in no command line.
#pragma once

#include <string>

#include "tools/cluster/settings.h"

namespace kvhandoff::cluster {

/// The content of the file `path` without surrounding whitespace, or else that of the environment
/// variable, or else empty.
[[nodiscard]] std::string read_credential(const std::string& path, const char* variable_name);

/// The content of `secret_file` without surrounding whitespace, or else $KVHANDOFF_SECRET, or else
/// empty. Throws std::exception if the file is unreadable or empty.
[[nodiscard]] std::string read_secret(const Settings& settings);

/// The same for `api_key_file` and $KVHANDOFF_API_KEY. Also throws std::invalid_argument if there
/// is no key and `listen_host` is not a loopback address.
[[nodiscard]] std::string read_api_key(const Settings& settings);

}  // namespace kvhandoff::cluster
