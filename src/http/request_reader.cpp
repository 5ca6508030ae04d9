#include "http/request_reader.h"

#include <fmt/format.h>

#include <boost/beast/http/parser.hpp>

#include "http/json_body.h"

namespace kvhandoff::http {
namespace {

namespace beast_http = boost::beast::http;

/// `target` is in origin form, "/path?query", or in absolute form, "http://host/path?query".
std::string_view get_target_path(std::string_view target) {
  target = target.substr(0, target.find('?'));
  for (const std::string_view scheme : {"http://", "https://"}) {
    if (!boost::beast::iequals(target.substr(0, scheme.size()), scheme)) continue;
    const std::size_t path_offset = target.find('/', scheme.size());
    return path_offset == std::string_view::npos ? "/" : target.substr(path_offset);
  }
  return target;
}

// NOLINTBEGIN(readability-identifier-naming): Beast's Body concept has these names.
/// As Beast's `string_body`, but it can count the bytes without storing them.
struct DiscardableBody {
  struct value_type {
    std::string text;
    std::size_t byte_count = 0;
    bool is_discarded = false;
  };

  class reader {
   public:
    template <typename Header>
    reader(Header& /*header*/, value_type& body) : body_(body) {}

    void init(const boost::optional<std::uint64_t>& length, boost::beast::error_code& /*error*/) {
      if (!body_.is_discarded) body_.text.reserve(length.value_or(0) + kJsonPaddingBytes);
    }
    std::size_t put(boost::asio::const_buffer input, boost::beast::error_code& /*error*/) {
      if (!body_.is_discarded)
        body_.text.append(static_cast<const char*>(input.data()), input.size());
      body_.byte_count += input.size();
      return input.size();
    }
    void finish(boost::beast::error_code& /*error*/) {}

   private:
    value_type& body_;
  };
};
// NOLINTEND(readability-identifier-naming)

}  // namespace

struct RequestReader::Parser : beast_http::request_parser<DiscardableBody> {};

RequestReader::RequestReader(std::size_t max_header_bytes, std::size_t max_body_bytes)
    : parser_(std::make_unique<Parser>()),
      max_header_bytes_(max_header_bytes),
      max_body_bytes_(max_body_bytes) {
  request_->self = request_;
  parser_->header_limit(static_cast<std::uint32_t>(max_header_bytes));
  parser_->body_limit(max_body_bytes);
}

RequestReader::~RequestReader() = default;

void RequestReader::consume(std::string_view& input) {
  if (input.empty() || is_done()) return;
  const bool was_header_done = is_header_done();
  parser_->eager(was_header_done);
  boost::beast::error_code error;
  const std::size_t parsed_bytes = parser_->put(boost::asio::buffer(input), error);
  input.remove_prefix(parsed_bytes);
  if (!was_header_done) header_bytes_ += parsed_bytes;

  // Beast's own limit applies to each call, and not to chunk extensions or trailers.
  const bool needs_more = error == beast_http::error::need_more;
  if (error == beast_http::error::header_limit || header_bytes_ > max_header_bytes_ ||
      (needs_more && input.size() > max_header_bytes_)) {
    throw RequestError(431, "header_too_large", "",
                       fmt::format("the request header exceeds {} bytes", max_header_bytes_));
  }
  if (error == beast_http::error::body_limit) {
    throw RequestError(413, "body_too_large", "",
                       fmt::format("the request body exceeds {} bytes", max_body_bytes_));
  }
  if (error && !needs_more) {
    throw RequestError(400, "malformed_request", "", "malformed HTTP request: " + error.message());
  }
  if (!was_header_done && is_header_done()) copy_header();
  if (is_done()) request_->body = std::move(parser_->get().body().text);
}

void RequestReader::copy_header() {
  const auto& message = parser_->get();
  // Beast would assume an empty body, and the real one would then be parsed as the next request.
  if (message.count(beast_http::field::transfer_encoding) != 0 && !parser_->chunked()) {
    throw RequestError(400, "malformed_request", "Transfer-Encoding",
                       "Transfer-Encoding must be \"chunked\"");
  }
  request_->method = message.method_string();
  request_->path = get_target_path(message.target());
  for (const auto& field : message) {
    request_->headers.push_back({field.name_string(), field.value()});
  }
}

bool RequestReader::is_header_done() const {
  return parser_->is_header_done();
}

bool RequestReader::is_done() const {
  return parser_->is_done();
}

std::size_t RequestReader::get_received_body_bytes() const {
  return parser_->get().body().byte_count;
}

void RequestReader::discard_body() {
  parser_->get().body().is_discarded = true;
}

bool RequestReader::allows_keep_alive() const {
  return parser_->keep_alive() && is_http_1_1();
}

bool RequestReader::is_http_1_1() const {
  return parser_->get().version() == 11;
}

bool RequestReader::expects_continue() const {
  return is_http_1_1() &&
         boost::beast::iequals(parser_->get()[beast_http::field::expect], "100-continue");
}

}  // namespace kvhandoff::http
