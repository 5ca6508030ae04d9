#include "http/relayed_response.h"

#include "http/router.h"

namespace kvhandoff::http {

template <typename Method, typename Argument>
void RelayedResponder::post_call(Method method, Argument argument) {
  ++call_count_;
  relay_thread_.post([channel = channel_, method, argument = std::move(argument)] {
    ++channel->call_count;
    if (channel->responder != nullptr) (channel->responder->*method)(argument);
  });
}

void RelayedResponder::send_response(const Response& response) {
  post_call(&Responder::send_response, response);
}

void RelayedResponder::start_stream(const Response& response) {
  post_call(&Responder::start_stream, response);
}

void RelayedResponder::write_chunk(std::string_view data) {
  post_call(&Responder::write_chunk, std::string(data));
}

void RelayedResponder::end_stream(std::string_view data) {
  post_call(&Responder::end_stream, std::string(data));
}

void RelayedResponder::break_stream(std::string_view data) {
  post_call(&Responder::break_stream, std::string(data));
}

std::unique_ptr<PendingResponse> RelayedRequests::relay_request(
    Handler handler, std::shared_ptr<const Request> request, MemoryClaim claim,
    Responder& responder) {
  const auto channel = std::make_shared<ResponseChannel>(ResponseChannel{&responder});
  runtime_.post([self = shared_from_this(), handler = std::move(handler),
                 request = std::move(request),
                 claim = std::make_shared<MemoryClaim>(std::move(claim)),
                 channel] { self->run_handler(handler, *request, channel); });
  return create_pending_response([self = shared_from_this(), channel] {
    channel->responder = nullptr;
    if (!self->is_stopping_)
      self->runtime_.post([self, channel] { self->end_call(channel.get()); });
  });
}

void RelayedRequests::run_handler(const Handler& handler, const Request& request,
                                  const std::shared_ptr<ResponseChannel>& channel) {
  if (is_stopping_) return;
  const auto call = calls_.insert(calls_.end(), {std::make_unique<RelayedResponder>(
                                                    *request.relay_thread, channel, is_stopping_)});
  positions_.emplace(channel.get(), call);
  try {
    call->pending_response = handler(request, *call->responder);
  } catch (const std::exception& error) {
    call->responder->send_response(to_error_response(error));
  }
}

void RelayedRequests::end_call(const ResponseChannel* channel) {
  if (const auto position = positions_.extract(channel)) calls_.erase(position.mapped());
}

void RelayedRequests::stop_handlers() {
  is_stopping_ = true;
  positions_.clear();
  calls_.clear();
}

}  // namespace kvhandoff::http
