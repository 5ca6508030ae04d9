#include "http/client_exchange.h"

#include <fmt/format.h>

#include <array>
#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

namespace kvhandoff::http {
namespace {

namespace beast_http = boost::beast::http;

constexpr std::size_t kReadBytes = std::size_t{32} << 10;

std::string format_request(const Address& address, const Request& request) {
  beast_http::request<beast_http::empty_body> message;
  message.method_string(request.method);
  message.target(request.path);
  message.set(beast_http::field::host, address.to_string());
  for (const Header& header : request.headers) message.set(header.name, header.value);
  if (request.method != "GET") {
    message.set(beast_http::field::content_type, "application/json");
    message.content_length(request.body.size());
  }
  message.keep_alive(false);
  const beast_http::fields::writer writer(message, message.version(), message.method());
  return boost::beast::buffers_to_string(writer.get()) + request.body;
}

}  // namespace

struct ClientExchange::Parser : beast_http::response_parser<beast_http::string_body> {};

ClientExchange::ClientExchange(Runtime& runtime, const Address& address, const Request& request,
                               Task on_progress)
    : stream_(runtime.connect(address, Traffic::kControl)),
      parser_(std::make_unique<Parser>()),
      on_progress_(std::move(on_progress)),
      output_(format_request(address, request)) {
  parser_->body_limit(kMaxBufferedBodyBytes);
  write_request();
  wait_for_input();
}

ClientExchange::~ClientExchange() = default;

// After a write error the read side ends the exchange, because a response may precede the error.
void ClientExchange::write_request() {
  const ConstBytes buffer = std::as_bytes(std::span(output_)).subspan(written_bytes_);
  const IoResult result = stream_->write_some({&buffer, 1}, WriteMode::kMessage);
  written_bytes_ += result.byte_count;
  if (!result.error && written_bytes_ < output_.size()) {
    stream_->wait_writable([this] { write_request(); });
  } else {
    std::string().swap(output_);
  }
}

void ClientExchange::wait_for_input() {
  stream_->wait_readable([this] { read_input(); });
}

void ClientExchange::read_input() {
  std::array<char, kReadBytes> bytes;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  const MutableBytes buffer = std::as_writable_bytes(std::span(bytes));
  const IoResult result = stream_->read_some({&buffer, 1});
  input_.append(bytes.data(), result.byte_count);
  parse_input();
  // A body that only the end of the connection delimits could have been cut, so it is an error too.
  if (result.error && !is_complete_ && error_.empty()) error_ = result.error.message();
  if (is_complete_ || !error_.empty()) {
    stream_.reset();
  } else {
    wait_for_input();
    if (result.byte_count == 0) return;
  }
  const Task on_progress = on_progress_;
  on_progress();
}

void ClientExchange::parse_input() {
  boost::beast::error_code error;
  std::size_t parsed_bytes = 0;
  while (parsed_bytes < input_.size() && !error && !parser_->is_done()) {
    parsed_bytes += parser_->put(boost::asio::buffer(input_) + parsed_bytes, error);
    if (response_.status != 0 || !parser_->is_header_done()) continue;
    response_.status = parser_->get().result_int();
    response_.content_type = parser_->get()[beast_http::field::content_type];
    if (parser_->chunked()) parser_->body_limit(boost::none);
  }
  input_.erase(0, parsed_bytes);
  response_.body += parser_->get().body();
  parser_->get().body().clear();
  if (error && error != beast_http::error::need_more) {
    error_ = "malformed HTTP response: " + error.message();
  } else if (response_.body.size() + input_.size() > kMaxBufferedBodyBytes) {
    error_ = fmt::format("the response exceeds {} bytes", kMaxBufferedBodyBytes);
  } else {
    is_complete_ = parser_->is_done();
  }
}

}  // namespace kvhandoff::http
