#include "http/message.h"

#include <boost/beast/core/string.hpp>
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>
#include <utility>

namespace kvhandoff::http {
namespace {

const char* get_error_type(unsigned status) {
  if (status == 401) return "authentication_error";
  if (status == 429) return "rate_limit_error";
  return status >= 500 || status == 424 ? "server_error" : "invalid_request_error";
}

}  // namespace

SharedText share_text(std::string text) {
  const auto owner = std::make_shared<const std::string>(std::move(text));
  return {owner, *owner};
}

void Request::append_body(const SharedText& part) {
  constexpr std::size_t kMinSharedBytes = std::size_t{16} << 10;
  if (part.text.size() < kMinSharedBytes) {
    body += part.text;
    return;
  }
  body_prefix.push_back(share_text(std::exchange(body, {})));
  body_prefix.push_back(part);
}

SharedText Request::share_body() const {
  std::shared_ptr<const Request> owner = self.lock();
  return owner.get() == this ? SharedText{std::move(owner), body} : share_text(body);
}

std::size_t Request::count_body_bytes() const {
  std::size_t byte_count = body.size();
  for (const SharedText& part : body_prefix) byte_count += part.text.size();
  return byte_count;
}

std::optional<std::string_view> Request::find_header(std::string_view name) const {
  for (const Header& header : headers) {
    if (boost::beast::iequals(header.name, name)) return header.value;
  }
  return std::nullopt;
}

RequestError::RequestError(unsigned status, std::string code, std::string parameter,
                           const std::string& message, std::chrono::milliseconds min_retry_delay)
    : std::runtime_error(message),
      status_(status),
      code_(std::move(code)),
      parameter_(std::move(parameter)),
      min_retry_delay_(min_retry_delay) {}

Response RequestError::to_response() const {
  boost::json::object error{
      {"message", what()}, {"type", get_error_type(status_)}, {"param", nullptr}, {"code", code_}};
  if (!parameter_.empty()) error["param"] = parameter_;
  return {.status = status_,
          .body = boost::json::serialize(boost::json::object{{"error", error}}),
          .is_retryable = status_ == 429 || status_ == 503,
          .min_retry_delay = min_retry_delay_};
}

void mark_event_stream(Response& response) {
  response.content_type = "text/event-stream";
  response.headers.push_back({"Cache-Control", "no-cache"});
  response.headers.push_back({"X-Accel-Buffering", "no"});
}

std::string format_error_event(const Response& error) {
  return "data: " + error.body + "\n\n";
}

}  // namespace kvhandoff::http
