#include "simulation/cluster/client.h"

#include <fmt/format.h>

namespace kvhandoff::simulation {

Client::Client(World& world, const Member& gateway, const model::ModelOptions& model,
               serving::GenerationRequest request, ViolationSink on_violation)
    : world_(world),
      gateway_(gateway),
      process_(*gateway.process),
      request_id_(request.request_id),
      max_tokens_(request.max_tokens),
      reference_(model::compute_reference(model, request.prompt)),
      on_violation_(std::move(on_violation)),
      next_token_index_(request.first_token_index) {
  if (!process_.is_alive()) state_ = State::kDisconnected;
  process_.post([this, request = std::move(request)] {
    if (has_ended()) return;
    serving::Generator& generator = gateway_.get_dispatcher();
    if (const auto error = generator.shed_request(request.request_id, request.prompt.size())) {
      return on_error(*error, "");
    }
    generation_ = generator.start_generation(request, *this);
  });
}

void Client::cancel_request() {
  process_.post([this] { disconnect(); });
}

void Client::disconnect() {
  if (!has_ended()) end_request(State::kDisconnected);
}

void Client::on_start(bool used_transfer, const std::string& pod) {
  expect(state_ == State::kWaiting, "on_start came twice or after the end");
  state_ = State::kStreaming;
  used_transfer_ = used_transfer;
  pod_ = pod;
  first_token_time_ = world_.get_time();
}

void Client::on_token(std::uint32_t token_index, model::Token token) {
  expect(state_ == State::kStreaming, "a token came before on_start or after the end");
  expect(token_index == next_token_index_, "a token is missing or repeated");
  expect(token == reference_.get_token(token_index), "a token differs from the reference");
  if (++next_token_index_ == max_tokens_) end_request(State::kCompleted);
}

void Client::on_error(const serving::GenerationError& error, const std::string& pod) {
  expect(!has_ended(), "on_error came after the end");
  expect(state_ == State::kWaiting || error.kind == serving::GenerationError::Kind::kFailed,
         "a request was refused after its first token");
  error_kind_ = error.kind;
  pod_ = pod;
  end_request(State::kError);
}

void Client::expect(bool condition, std::string_view message) {
  if (condition) return;
  on_violation_(
      fmt::format("output: {}: request {}, token {}", message, request_id_, next_token_index_));
}

void Client::end_request(State state) {
  state_ = state;
  generation_.reset();
}

}  // namespace kvhandoff::simulation
