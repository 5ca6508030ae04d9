#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "kvhandoff/handshake.pb.h"
#include "kvhandoff/runtime.h"

namespace kvhandoff::net {

enum class Side { kClient, kServer };

inline constexpr std::size_t kMinSecretBytes = 16;
inline constexpr std::size_t kMaxSecretCount = 4;

/// Whether a line of a secret or of an API key file is a comment, and so no credential.
[[nodiscard]] bool is_comment(std::string_view line);

/// Whether `line` has the form of a generated credential: letters and digits, the punctuation of
/// either base64 ("+/") or URLs ("-_.~"), and padding. Each of several credentials must have it,
/// because a label or header among them would be a credential that anyone can guess.
[[nodiscard]] bool is_token(std::string_view line);

/// Throws std::invalid_argument unless `secret` is empty, or holds between 1 and `kMaxSecretCount`
/// secrets of at least `kMinSecretBytes`, one on each line. Comment lines are skipped. Each of
/// several secrets must satisfy `is_token`.
void validate_secret(std::string_view secret);

/// The HMAC-SHA-256 of `transcript` under each line of `secret`.
[[nodiscard]] std::vector<std::string> compute_proofs(std::string_view secret,
                                                      std::string_view transcript);

/// Whether one of `proofs` is among the results of `compute_proofs`.
[[nodiscard]] bool has_valid_proof(std::string_view secret, std::string_view transcript,
                                   const std::vector<std::string_view>& proofs);

/// Checks the protocol version and, with secrets, proves to each side that the other holds one of
/// the same secrets:
///
///   client: version, nonce, and a proof over that nonce for each of its secrets
///   server: version, nonce, and a proof over both nonces
///   client: a proof over both nonces
///
/// The server sends a proof only after it has verified one, so a client without a secret gets
/// nothing against which it could test guesses. The client's first message can be replayed, so only
/// its second one authenticates it. Without a secret, each side sends only its version.
class Handshake {
 public:
  struct Step {
    std::optional<proto::Handshake> reply;
    /// Not empty if the connection must be closed after `reply` is sent.
    std::string error;
  };

  /// `secret` has the format that `validate_secret` checks.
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
  /// Reduces `secret_` to the line under which one of `proofs` authenticates `transcript`. Returns
  /// false if there is no such line.
  [[nodiscard]] bool select_secret(std::string_view transcript,
                                   const std::vector<std::string_view>& proofs);
  [[nodiscard]] std::string get_transcript(Side prover) const;

  Side side_;
  std::string secret_;
  std::string nonce_;
  std::string peer_nonce_;
  bool is_complete_ = false;
};

}  // namespace kvhandoff::net
