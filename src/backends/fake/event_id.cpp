#include "backends/fake/event_id.h"

#include <fmt/compile.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <array>
#include <charconv>

#include "http/request_fields.h"

namespace kvhandoff::model {
namespace {

constexpr std::size_t kMaxEventIdBytes = 32;

[[noreturn]] void reject_event_id(const char* code, std::string_view problem) {
  throw http::RequestError(400, code, http::kLastEventIdHeader,
                           fmt::format("{} {}", http::kLastEventIdHeader, problem));
}

template <typename Integer>
bool parse_integer(std::string_view text, int base, Integer& value) {
  const char* text_end = text.data() + text.size();
  const auto [end, error] = std::from_chars(text.data(), text_end, value, base);
  return error == std::errc{} && end == text_end;
}

}  // namespace

Digest compute_stream_digest(const ModelOptions& model, std::span<const Token> prompt) {
  const std::string fingerprint = model.get_fingerprint();
  return XXH3_64bits_withSeed(prompt.data(), prompt.size_bytes(),
                              XXH3_64bits(fingerprint.data(), fingerprint.size()));
}

void append_event_id(std::uint32_t token_index, Digest stream_digest, std::string& output) {
  std::array<char, kMaxEventIdBytes> text{};
  output.append(text.data(),
                fmt::format_to(text.data(), FMT_COMPILE("{}-{:x}"), token_index, stream_digest));
}

std::uint32_t parse_event_id(std::string_view event_id, const CompletionRequest& request) {
  if (request.prompts.size() > 1) {
    reject_event_id("invalid_header", "cannot resume a batch of prompts");
  }
  const std::size_t hyphen_offset = event_id.find('-');
  std::uint32_t token_index = 0;
  Digest stream_digest = 0;
  if (hyphen_offset == std::string_view::npos ||
      !parse_integer(event_id.substr(0, hyphen_offset), 10, token_index) ||
      !parse_integer(event_id.substr(hyphen_offset + 1), 16, stream_digest)) {
    reject_event_id("invalid_header", "must be the unchanged id of an event");
  }
  if (stream_digest != request.stream_digest) {
    reject_event_id("stream_mismatch",
                    "belongs to another model or prompt; discard the partial answer, and send the "
                    "request without that header");
  }
  if (token_index >= request.max_tokens) {
    reject_event_id("invalid_header", fmt::format("has the token index {}, but max_tokens is {}",
                                                  token_index, request.max_tokens));
  }
  return token_index;
}

}  // namespace kvhandoff::model
