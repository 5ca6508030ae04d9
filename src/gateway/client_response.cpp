#include "gateway/client_response.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "http/request_fields.h"

namespace kvhandoff::gateway {
namespace {

constexpr const char* kPathHeader = "X-KV-Path";

const char* get_path_name(bool used_transfer) {
  return used_transfer ? "transfer" : "local_prefill";
}

}  // namespace

void ClientResponse::write_events(std::string& events, bool is_last,
                                  std::optional<bool> used_transfer) {
  if (!events.empty() && used_transfer && !std::exchange(has_sent_path_, true) &&
      has_sent_status_) {
    events.insert(0, fmt::format(": {}: {}\n\n", kPathHeader, get_path_name(*used_transfer)));
  }
  if (!has_sent_status_ && !events.empty()) {
    has_sent_status_ = true;
    http::Response response{.body = std::exchange(events, {})};
    http::mark_event_stream(response);
    add_headers(response, used_transfer);
    responder_.start_stream(response);
  }
  if (is_last) return responder_.end_stream(events);
  if (!events.empty()) responder_.write_chunk(events);
}

void ClientResponse::write_comment() {
  std::string comment = ": keep-alive\n\n";
  write_events(comment, /*is_last=*/false, std::nullopt);
}

void ClientResponse::send_response(http::Response& response, std::optional<bool> used_transfer) {
  add_headers(response, used_transfer);
  responder_.send_response(response);
}

void ClientResponse::send_error(http::Response error) {
  if (!has_sent_status_) return send_response(error, std::nullopt);
  // An engine's error body can have several lines, or be plain text.
  boost::json::error_code parse_error;
  const boost::json::value body = boost::json::parse(error.body, parse_error);
  error.body =
      body.is_object()
          ? boost::json::serialize(body)
          : http::RequestError(error.status, "engine_error", "", error.body).to_response().body;
  responder_.end_stream(request_.body.format_error_event(error));
}

void ClientResponse::add_headers(http::Response& response,
                                 std::optional<bool> used_transfer) const {
  response.headers.push_back({http::kRequestIdHeader, request_.id});
  if (const std::string& pod = request_.handoffs.get_first_pod(); !pod.empty()) {
    response.headers.push_back({"X-KV-Pod", pod});
  }
  if (used_transfer) response.headers.push_back({kPathHeader, get_path_name(*used_transfer)});
}

}  // namespace kvhandoff::gateway
