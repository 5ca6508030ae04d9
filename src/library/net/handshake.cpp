#include "library/net/handshake.h"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <stdexcept>

namespace kvhandoff::net {
namespace {

constexpr std::uint32_t kProtocolVersion = 3;
constexpr std::size_t kNonceBytes = 16;
constexpr const char* kDifferentSecretError = "the peer has a different cluster secret";

const unsigned char* get_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

/// Returns the lines of `text` that are neither empty nor comments.
std::vector<std::string_view> split_lines(std::string_view text) {
  std::vector<std::string_view> lines;
  while (!text.empty()) {
    const std::string_view line = text.substr(0, text.find_first_of("\r\n"));
    if (!line.empty() && !is_comment(line)) lines.push_back(line);
    text.remove_prefix(std::min(line.size() + 1, text.size()));
  }
  return lines;
}

std::string compute_proof(std::string_view secret, std::string_view transcript) {
  std::string proof(crypto_auth_hmacsha256_BYTES, '\0');
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, get_bytes(secret), secret.size());
  crypto_auth_hmacsha256_update(&state, get_bytes(transcript), transcript.size());
  crypto_auth_hmacsha256_final(&state, reinterpret_cast<unsigned char*>(proof.data()));
  return proof;
}

std::string get_greeting_transcript(const std::string& client_nonce) {
  return "greeting" + client_nonce;
}

}  // namespace

std::vector<std::string> compute_proofs(std::string_view secret, std::string_view transcript) {
  std::vector<std::string> proofs;
  for (const std::string_view line : split_lines(secret)) {
    proofs.push_back(compute_proof(line, transcript));
  }
  return proofs;
}

bool has_valid_proof(std::string_view secret, std::string_view transcript,
                     const std::vector<std::string_view>& proofs) {
  return std::ranges::any_of(compute_proofs(secret, transcript), [&](const std::string& expected) {
    return std::ranges::any_of(proofs, [&](std::string_view proof) {
      return proof.size() == expected.size() &&
             sodium_memcmp(proof.data(), expected.data(), expected.size()) == 0;
    });
  });
}

bool is_comment(std::string_view line) {
  // The set has the bytes of a UTF-8 byte order mark and of a no-break space.
  line.remove_prefix(std::min(line.find_first_not_of(" \t\xEF\xBB\xBF\xC2\xA0"), line.size()));
  // A generated secret can start with "//" or ";", but it has no spaces.
  return line.starts_with('#') || ((line.starts_with("//") || line.starts_with(';')) &&
                                   line.find_first_of(" \t") != std::string_view::npos);
}

bool is_token(std::string_view line) {
  line = line.substr(0, line.find_last_not_of('=') + 1);
  std::string punctuation(line);
  std::erase_if(punctuation, [](char character) {
    return (character >= '0' && character <= '9') || (character >= 'a' && character <= 'z') ||
           (character >= 'A' && character <= 'Z');
  });
  return punctuation.size() < line.size() &&
         (punctuation.find_first_not_of("+/") == std::string::npos ||
          punctuation.find_first_not_of("-_.~") == std::string::npos);
}

void validate_secret(std::string_view secret) {
  if (secret.empty()) return;
  // `is_comment` would not recognize the comments of such a file.
  if (secret.starts_with("\xFF\xFE") || secret.starts_with("\xFE\xFF")) {
    throw std::invalid_argument("the cluster secret is UTF-16 text, expected UTF-8");
  }
  const std::vector<std::string_view> lines = split_lines(secret);
  if (lines.empty() || lines.size() > kMaxSecretCount) {
    throw std::invalid_argument(
        fmt::format("the cluster secret has {} lines besides comments, expected 1 to {} with one "
                    "secret on each; a line that starts with # is a comment",
                    lines.size(), kMaxSecretCount));
  }
  for (const std::string_view line : lines) {
    const auto line_number = std::count(secret.data(), line.data(), '\n') + 1;
    if (lines.size() > 1 && line.size() >= kMinSecretBytes && !is_token(line)) {
      throw std::invalid_argument(fmt::format(
          "line {} of the cluster secret is not hexadecimal or base64, which each of several "
          "secrets must be; start a comment with #",
          line_number));
    }
    if (line.size() >= kMinSecretBytes) continue;
    throw std::invalid_argument(fmt::format(
        "line {} of the cluster secret has {} bytes, expected at least {}; `openssl rand -hex 32` "
        "generates a secret",
        line_number, line.size(), kMinSecretBytes));
  }
}

Handshake::Handshake(Runtime& runtime, Side side, std::string secret)
    : side_(side), secret_(std::move(secret)), nonce_(secret_.empty() ? 0 : kNonceBytes, '\0') {
  if (!nonce_.empty()) runtime.fill_random(std::as_writable_bytes(std::span(nonce_)));
}

proto::Handshake Handshake::create_greeting() const {
  proto::Handshake greeting;
  greeting.set_protocol_version(kProtocolVersion);
  greeting.set_nonce(nonce_);
  if (side_ == Side::kServer) return greeting;
  for (const std::string& proof : compute_proofs(secret_, get_greeting_transcript(nonce_))) {
    greeting.add_greeting_proofs(proof);
  }
  return greeting;
}

Handshake::Step Handshake::handle_message(const proto::Handshake& message) {
  if (peer_nonce_.empty()) return handle_greeting(message);
  is_complete_ = select_secret(get_transcript(Side::kClient), {message.proof()});
  return {.error = is_complete_ ? "" : kDifferentSecretError};
}

Handshake::Step Handshake::handle_greeting(const proto::Handshake& message) {
  Step step;
  // A server also answers a greeting that it rejects, so that both ends log the cause.
  if (side_ == Side::kServer) step.reply = create_greeting();
  if (message.protocol_version() != kProtocolVersion) {
    step.error = fmt::format("the peer has protocol version {}, expected {}",
                             message.protocol_version(), kProtocolVersion);
    return step;
  }
  if (message.nonce().size() != nonce_.size()) {
    step.error = "only one side of the connection has a cluster secret";
    return step;
  }
  if (secret_.empty()) {
    is_complete_ = true;
    return step;
  }

  peer_nonce_ = message.nonce();
  const auto& greeting_proofs = message.greeting_proofs();
  const bool has_shared_secret =
      side_ == Side::kServer ? select_secret(get_greeting_transcript(peer_nonce_),
                                             {greeting_proofs.begin(), greeting_proofs.end()})
                             : select_secret(get_transcript(Side::kServer), {message.proof()});
  if (!has_shared_secret) {
    step.error = kDifferentSecretError;
    return step;
  }
  is_complete_ = side_ == Side::kClient;
  if (!step.reply) step.reply.emplace();
  step.reply->set_proof(compute_proof(secret_, get_transcript(side_)));
  return step;
}

bool Handshake::select_secret(std::string_view transcript,
                              const std::vector<std::string_view>& proofs) {
  for (const std::string_view secret : split_lines(secret_)) {
    if (has_valid_proof(secret, transcript, proofs)) {
      secret_ = std::string(secret);
      return true;
    }
  }
  return false;
}

std::string Handshake::get_transcript(Side prover) const {
  return (prover == Side::kClient ? "client" : "server") +
         (prover == side_ ? nonce_ + peer_nonce_ : peer_nonce_ + nonce_);
}

}  // namespace kvhandoff::net
