#include "library/net/handshake.h"

#include <fmt/format.h>
#include <sodium.h>

namespace kvhandoff::net {
namespace {

constexpr std::uint32_t kProtocolVersion = 1;
constexpr std::size_t kNonceBytes = 16;

const unsigned char* get_bytes(const std::string& text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

}  // namespace

Handshake::Handshake(Runtime& runtime, Side side, std::string secret)
    : side_(side), secret_(std::move(secret)), nonce_(secret_.empty() ? 0 : kNonceBytes, '\0') {
  if (!nonce_.empty()) runtime.fill_random(std::as_writable_bytes(std::span(nonce_)));
}

proto::Handshake Handshake::create_greeting() const {
  proto::Handshake greeting;
  greeting.set_protocol_version(kProtocolVersion);
  greeting.set_nonce(nonce_);
  return greeting;
}

Handshake::Step Handshake::handle_message(const proto::Handshake& message) {
  if (peer_nonce_.empty()) return handle_greeting(message);
  return {.error = verify_proof(message.proof())};
}

Handshake::Step Handshake::handle_greeting(const proto::Handshake& message) {
  Step step;
  if (side_ == Side::kServer) step.reply = create_greeting();
  if (message.protocol_version() != kProtocolVersion) {
    step.error = fmt::format("the peer has protocol version {}, expected {}",
                             message.protocol_version(), kProtocolVersion);
  } else if (message.nonce().size() != nonce_.size()) {
    step.error = "only one side of the connection has a cluster secret";
  } else if (secret_.empty()) {
    is_complete_ = true;
  } else {
    peer_nonce_ = message.nonce();
    if (side_ == Side::kClient) step.error = verify_proof(message.proof());
    if (!step.reply) step.reply.emplace();
    // A client sends an empty proof to a server that failed, so that both ends log the cause.
    if (step.error.empty()) step.reply->set_proof(compute_proof(side_));
  }
  return step;
}

std::string Handshake::compute_proof(Side prover) const {
  const std::string transcript = (prover == Side::kClient ? "client" : "server") +
                                 (prover == side_ ? nonce_ + peer_nonce_ : peer_nonce_ + nonce_);
  std::string proof(crypto_auth_hmacsha256_BYTES, '\0');
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, get_bytes(secret_), secret_.size());
  crypto_auth_hmacsha256_update(&state, get_bytes(transcript), transcript.size());
  crypto_auth_hmacsha256_final(&state, reinterpret_cast<unsigned char*>(proof.data()));
  return proof;
}

std::string Handshake::verify_proof(const std::string& proof) {
  const std::string expected =
      compute_proof(side_ == Side::kClient ? Side::kServer : Side::kClient);
  is_complete_ = proof.size() == expected.size() &&
                 sodium_memcmp(proof.data(), expected.data(), expected.size()) == 0;
  return is_complete_ ? "" : "the peer has a different cluster secret";
}

}  // namespace kvhandoff::net
