// How one node of a cluster proves to the HTTP server of another that they have a secret in common.
#pragma once

#include <string>
#include <string_view>

namespace kvhandoff::http {

/// Authorization stays free for the key of the client.
inline constexpr const char* kClusterKeysHeader = "X-KV-Cluster-Keys";

/// The value of that header: a key for each line of `secret`. A key does not reveal its secret.
[[nodiscard]] std::string derive_cluster_keys(std::string_view secret);
/// Compares two such values. Its time does not depend on the content of a key.
[[nodiscard]] bool has_common_key(std::string_view own_keys, std::string_view peer_keys);

}  // namespace kvhandoff::http
