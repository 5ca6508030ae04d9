#include "tools/bench/response_parser.h"

#define XXH_STATIC_LINKING_ONLY
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>
#include <charconv>
#include <limits>
#include <vector>

#include "backends/fake/tokenizer.h"
#include "http/prefetch.h"
#include "tools/bench/statistics.h"

namespace kvhandoff::bench {
namespace {

namespace http = boost::beast::http;
namespace json = boost::json;

/// Bounds one event line or error body.
constexpr std::size_t kMaxBufferedBytes = std::size_t{4} << 20;
/// Replaces the header in a stream whose status has preceded its first token.
constexpr std::string_view kPathComment = ": X-KV-Path: ";

std::optional<int> parse_integer(std::string_view text) {
  int value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc() && end == text.end() ? std::optional(value) : std::nullopt;
}

/// Null unless there is a string at `pointer`.
const json::string* find_string(const json::value& document, std::string_view pointer) {
  json::error_code error;
  const json::value* value = document.find_pointer(pointer, error);
  return value == nullptr ? nullptr : value->if_string();
}

/// The text of a completion chunk or of a chat chunk.
const json::string* find_text(const json::value& event) {
  const json::string* text = find_string(event, "/choices/0/text");
  return text != nullptr ? text : find_string(event, "/choices/0/delta/content");
}

Outcome classify_error_status(int status) {
  if (status == 429 || status == 503) return Outcome::kRefused;
  return status >= 400 && status < 500 ? Outcome::kRejected : Outcome::kFailed;
}

}  // namespace

class ResponseParser::Impl {
 public:
  Impl(Response& response, GapCallback on_token_gap)
      : response_(response), on_token_gap_(std::move(on_token_gap)) {
    parser_.eager(true);
    // The parser allocates whatever Content-Length announces, up to this limit.
    parser_.body_limit(kMaxBufferedBytes);
    XXH64_reset(&text_hash_, 0);
  }

  bool consume_bytes(std::string_view bytes, double now_ms) {
    kvhandoff::http::prefetch_memory(this, sizeof(*this));
    kvhandoff::http::prefetch_memory(&response_, sizeof(response_));
    __builtin_prefetch(gaps_ms_.data() + gaps_ms_.size());
    // All streams share these two buffers, which so stay in the CPU's cache.
    thread_local std::string input;
    thread_local std::string shared_body;
    std::string& body = parser_.get().body();
    const bool uses_shared_body = response_.status == 200 && body.empty();
    if (uses_shared_body) body.swap(shared_body);
    std::string_view rest = input.assign(unparsed_bytes_).append(bytes);
    boost::beast::error_code error;
    while (!error && !rest.empty() && !parser_.is_done()) {
      rest.remove_prefix(parser_.put(boost::asio::buffer(rest), error));
    }
    std::string(rest).swap(unparsed_bytes_);
    if (response_.status == 0 && parser_.is_header_done()) read_header();
    if (response_.status == 200) consume_event_lines(now_ms);
    if (uses_shared_body && body.empty()) body.swap(shared_body);
    if (error && error != http::error::need_more) {
      set_error("malformed HTTP response: " + error.message());
    } else if (parser_.get().body().size() > kMaxBufferedBytes) {
      set_error("the response has an event line or error body over 4 MiB");
    } else if (parser_.is_done()) {
      read_outcome();
    } else {
      return false;
    }
    return true;
  }

  void summarize_tokens() {
    response_.text_hash = XXH64_digest(&text_hash_);
    if (gaps_ms_.empty()) return;
    const Percentiles gaps = compute_percentiles(std::move(gaps_ms_));
    response_.p99_token_gap_ms = gaps.p99;
    response_.max_token_gap_ms = gaps.max;
  }

 private:
  void set_error(std::string_view message) {
    if (response_.error.empty()) assign_printable_text(response_.error, message);
  }

  void read_header() {
    parser_.body_limit(std::numeric_limits<std::uint64_t>::max());  // A stream may be longer.
    const auto& header = parser_.get();
    response_.status = static_cast<int>(header.result_int());
    assign_printable_text(response_.path, header["X-KV-Path"]);
    assign_printable_text(response_.pod, header["X-KV-Pod"]);
    response_.retry_after_s = parse_integer(header[http::field::retry_after]);
  }

  void read_outcome() {
    if (response_.status != 200) {
      response_.outcome = classify_error_status(response_.status);
      json::error_code error;
      const json::value body = json::parse(parser_.get().body(), error);
      const json::string* message = find_string(body, "/error/message");
      set_error(message == nullptr ? parser_.get().body() : std::string_view(*message));
    } else if (!has_done_event_) {
      set_error("the stream ended without [DONE]");
    } else if (response_.error.empty()) {
      response_.outcome = Outcome::kCompleted;
    }
  }

  /// Removes the complete lines from the body, so that it stays small.
  void consume_event_lines(double now_ms) {
    std::string& body = parser_.get().body();
    std::size_t begin = 0;
    for (std::size_t end = 0; (end = body.find('\n', begin)) != std::string::npos;
         begin = end + 1) {
      const std::string_view line = std::string_view(body).substr(begin, end - begin);
      if (line.starts_with("id: ")) event_id_ = parse_integer(line.substr(4, line.find('-') - 4));
      if (line.starts_with("data: ")) read_event_data(line.substr(6), now_ms);
      if (line.starts_with(kPathComment))
        assign_printable_text(response_.path, line.substr(kPathComment.size()));
      if (line.empty()) check_event_id();
    }
    body.erase(0, begin);
  }

  void read_event_data(std::string_view data, double now_ms) {
    if (data == "[DONE]") {
      has_done_event_ = true;
      return;
    }
    std::array<unsigned char, 4096> storage;  // NOLINT(cppcoreguidelines-pro-type-member-init)
    json::monotonic_resource resource(storage.data(), storage.size());
    json::error_code error;
    const json::value event = json::parse(data, error, &resource);
    if (error) {
      set_error("an event is not JSON: " + error.message());
    } else if (const json::string* text = find_text(event)) {
      if (!text->empty()) add_text(*text, now_ms);
    } else if (const json::string* message = find_string(event, "/error/message")) {
      set_error(*message);
    }
  }

  void add_text(std::string_view text, double now_ms) {
    XXH64_update(&text_hash_, text.data(), text.size());
    response_.token_count += text.size() / model::kTokenTextBytes;
    event_has_text_ = true;
    if (response_.first_token_ms) {
      gaps_ms_.push_back(now_ms - last_token_ms_);
      on_token_gap_(now_ms, gaps_ms_.back());
    } else {
      response_.first_token_ms = now_ms;
    }
    last_token_ms_ = now_ms;
  }

  /// An event's id is the index of its last token. Only a change of the offset between ids and
  /// tokens is counted, so that one gap is one error.
  void check_event_id() {
    if (event_has_text_) {
      const std::int64_t offset = std::int64_t{event_id_.value_or(-1)} + 1 - response_.token_count;
      if (offset != id_offset_) ++response_.sequence_error_count;
      id_offset_ = offset;
    }
    event_has_text_ = false;
    event_id_.reset();
  }

  Response& response_;
  GapCallback on_token_gap_;
  http::response_parser<http::string_body> parser_;
  std::string unparsed_bytes_;
  XXH64_state_t text_hash_{};
  std::vector<double> gaps_ms_;
  double last_token_ms_ = 0;
  std::optional<int> event_id_;
  std::int64_t id_offset_ = 0;
  bool event_has_text_ = false;
  bool has_done_event_ = false;
};

ResponseParser::ResponseParser(Response& response, GapCallback on_token_gap)
    : impl_(std::make_unique<Impl>(response, std::move(on_token_gap))) {}

ResponseParser::~ResponseParser() = default;

bool ResponseParser::consume_bytes(std::string_view bytes, double now_ms) {
  return impl_->consume_bytes(bytes, now_ms);
}

void ResponseParser::summarize_tokens() {
  impl_->summarize_tokens();
}

}  // namespace kvhandoff::bench
