#pragma once

#include <optional>
#include <string>

#include "kvhandoff/handshake.pb.h"
#include "kvhandoff/runtime.h"

namespace kvhandoff::net {

enum class Side { kClient, kServer };

/// Checks the protocol version and, with a secret, proves to each side that the other holds it:
///
///   client: version, nonce
///   server: version, nonce, proof
///   client: proof
///
/// Without a secret, each side sends only its version.
class Handshake {
 public:
  struct Step {
    std::optional<proto::Handshake> reply;
    /// Not empty if the connection must be closed after `reply` is sent.
    std::string error;
  };

  Handshake(Runtime& runtime, Side side, std::string secret);

  /// The client's first message.
  [[nodiscard]] proto::Handshake create_greeting() const;
  [[nodiscard]] Step handle_message(const proto::Handshake& message);
  [[nodiscard]] bool is_complete() const { return is_complete_; }
  /// Whether other messages may be sent. Without a secret there is nothing to wait for.
  [[nodiscard]] bool allows_output() const {
    return is_complete_ || (side_ == Side::kClient && secret_.empty());
  }

 private:
  [[nodiscard]] Step handle_greeting(const proto::Handshake& message);
  [[nodiscard]] std::string compute_proof(Side prover) const;
  /// Completes the handshake, or returns the error.
  [[nodiscard]] std::string verify_proof(const std::string& proof);

  Side side_;
  std::string secret_;
  std::string nonce_;
  std::string peer_nonce_;
  bool is_complete_ = false;
};

}  // namespace kvhandoff::net
