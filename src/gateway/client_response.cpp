#include "gateway/client_response.h"

#include "http/request_fields.h"

namespace kvhandoff::gateway {

void ClientResponse::write_events(std::string& events, bool is_last, bool used_transfer) {
  if (!has_sent_header_ && !events.empty()) {
    has_sent_header_ = true;
    http::Response response{.body = std::exchange(events, {})};
    http::mark_event_stream(response);
    add_headers(response, used_transfer);
    responder_.start_stream(response);
  }
  if (is_last) return responder_.end_stream(events);
  if (!events.empty()) responder_.write_chunk(events);
}

void ClientResponse::send_response(http::Response& response, bool used_transfer) {
  add_headers(response, used_transfer);
  responder_.send_response(response);
}

void ClientResponse::send_error(http::Response error) {
  if (!has_sent_header_) return send_response(error);
  responder_.end_stream(request_.body.format_error_event(error));
}

void ClientResponse::add_headers(http::Response& response, bool used_transfer) const {
  response.headers.push_back({http::kRequestIdHeader, request_.id});
  if (const std::string& pod = request_.attempts.get_first_pod(); !pod.empty()) {
    response.headers.push_back({"X-KV-Pod", pod});
  }
  if (response.status != 200) return;
  response.headers.push_back({"X-KV-Path", used_transfer ? "transfer" : "local_prefill"});
}

}  // namespace kvhandoff::gateway
