#include "http/relayed_response.h"

#include <algorithm>

#include "http/connection.h"
#include "http/router.h"

namespace kvhandoff::http {

template <typename Method, typename Argument>
void RelayedResponder::post_call(Method method, Argument argument) {
  update_move_state();
  ++call_count_;
  Task call = [channel = channel_, method, argument = std::move(argument)] {
    if (channel->connection != nullptr) (channel->connection->*method)(argument);
    ++channel->call_count;
  };
  if (!is_moving()) return relay_thread_->post(std::move(call));
  previous_thread_->post([thread = relay_thread_, call = std::move(call)]() mutable {
    thread->post(std::move(call));
  });
}

void RelayedResponder::update_move_state() {
  if (is_moving() && channel_->call_count == call_count_) previous_thread_ = nullptr;
}

bool RelayedResponder::try_move_connection(Runtime& relay_thread) {
  update_move_state();
  if (&relay_thread == relay_thread_) return true;
  if (is_moving() || std::ranges::count(server_threads_, &relay_thread) == 0) return false;
  ++call_count_;
  previous_thread_ = std::exchange(relay_thread_, &relay_thread);
  previous_thread_->post([channel = channel_, &relay_thread] {
    // If the response has ended, the connection stays here, and later calls would have no effect.
    if (Connection* connection = std::exchange(channel->connection, nullptr)) {
      connection->move_to_thread(relay_thread,
                                 [channel](Connection& moved) { channel->connection = &moved; });
    }
    relay_thread.post([channel] { ++channel->call_count; });
  });
  return true;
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
    Connection& connection) {
  const auto channel = std::make_shared<ResponseChannel>();
  channel->connection = &connection;
  runtime_.post([self = shared_from_this(), handler = std::move(handler),
                 request = std::move(request),
                 claim = std::make_shared<MemoryClaim>(std::move(claim)),
                 channel] { self->run_handler(handler, *request, channel); });
  return create_pending_response([self = shared_from_this(), channel] {
    // After a move that has found the response ended, another thread may be reading the null.
    if (channel->connection != nullptr) channel->connection = nullptr;
    if (!self->is_stopping_)
      self->runtime_.post([self, channel] { self->end_call(channel.get()); });
  });
}

void RelayedRequests::run_handler(const Handler& handler, const Request& request,
                                  const std::shared_ptr<ResponseChannel>& channel) {
  if (is_stopping_) return;
  const auto call = calls_.insert(
      calls_.end(), {std::make_unique<RelayedResponder>(*request.relay_thread, relay_threads_,
                                                        channel, is_stopping_)});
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
