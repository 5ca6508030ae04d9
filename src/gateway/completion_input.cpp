#include "gateway/completion_input.h"

#include "gateway/openai/python_json.h"
#include "http/request_fields.h"

namespace kvhandoff::gateway {

CompletionInput::CompletionInput(const http::Request& request, const GatewayOptions& options,
                                 Runtime& runtime)
    : request_(request), options_(options), request_id_(http::read_request_id(request, runtime)) {}

void CompletionInput::parse_body() {
  try {
    const DenseBodyLock lock = lock_dense_body_or_refuse(request_.body);
    is_beam_search_ = is_beam_search();
    if (!*is_beam_search_) body_.emplace(request_, request_id_, /*hashes_prefixes=*/true);
  } catch (const http::RequestError&) {
    error_ = std::current_exception();
  }
}

bool CompletionInput::is_beam_search() const {
  if (is_beam_search_) return *is_beam_search_;
  if (error_) std::rethrow_exception(error_);
  return options_.forwards_beam_search && requests_beam_search(request_);
}

EngineRequest CompletionInput::take_body(bool hashes_prefixes) {
  if (error_) std::rethrow_exception(error_);
  if (!body_) return {request_, request_id_, hashes_prefixes};
  if (!hashes_prefixes) body_->clear_prefixes();
  return std::move(*body_);
}

}  // namespace kvhandoff::gateway
