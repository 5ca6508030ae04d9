#include "http/cluster_keys.h"

#include <sodium.h>

#include <boost/algorithm/hex.hpp>

#include "library/net/handshake.h"

namespace kvhandoff::http {

std::string derive_cluster_keys(std::string_view secret) {
  std::string keys;
  for (const std::string& proof : net::compute_proofs(secret, "HTTP cluster key")) {
    keys += boost::algorithm::hex(proof);
  }
  return keys;
}

bool has_common_key(std::string_view own_keys, std::string_view peer_keys) {
  constexpr std::size_t kKeyBytes = std::size_t{2} * crypto_auth_hmacsha256_BYTES;
  for (; own_keys.size() >= kKeyBytes; own_keys.remove_prefix(kKeyBytes)) {
    for (std::size_t offset = 0; offset + kKeyBytes <= peer_keys.size(); offset += kKeyBytes) {
      if (sodium_memcmp(own_keys.data(), &peer_keys[offset], kKeyBytes) == 0) return true;
    }
  }
  return false;
}

}  // namespace kvhandoff::http
