#include "gateway/query.h"

#include "gateway/placement.h"

namespace kvhandoff::gateway {
namespace {

/// Bounds how many API servers one request can crash.
constexpr std::size_t kMaxLossCount = 3;
constexpr std::size_t kMaxAttemptCount = 10;

}  // namespace

Query::Query(Context& context, const Instance& instance, http::Request request, std::string model,
             Task on_progress)
    : context_(context),
      request_(std::move(request)),
      model_(std::move(model)),
      on_progress_(std::move(on_progress)),
      timer_(context.runtime, timeouts::kOutputPollInterval, [this] { check_instance(); }) {
  send_request(instance);
  timer_.start();
}

void Query::send_request(const Instance& instance) {
  instance_ids_.push_back(instance.get_id());
  exchange_ = instance.start_exchange(request_, [this] {
    // An API server that shuts down answers with status 500.
    const bool has_failed = !exchange_->get_error().empty() ||
                            (exchange_->is_complete() && exchange_->get_response().status >= 500);
    if (has_failed && try_next_instance()) return;
    if (exchange_->is_complete() && exchange_->get_response().status == 500) {
      const Instance* last = context_.decode_pool.find_instance(instance_ids_.back());
      if (last != nullptr && last->get_load().is_draining()) {
        exchange_->get_response() =
            http::RequestError(503, "no_decode_worker", "", "the instance is shutting down")
                .to_response();
      }
    }
    const Task on_progress = on_progress_;
    on_progress();
  });
}

void Query::check_instance() {
  if (exchange_->get_response().status != 0 || !exchange_->get_error().empty()) return;
  Instance* instance = context_.decode_pool.find_instance(instance_ids_.back());
  if (instance != nullptr && instance->is_usable()) {
    instance->send_poll();
    instance->request_api_probe();
    // A body may be what occupies the API server, and it would occupy the next one too.
    if (instance->get_api_state() == ApiMonitor::State::kResponsive ||
        request_.count_body_bytes() > 0)
      return;
  }
  try_next_instance();
}

bool Query::try_next_instance() {
  const unsigned status = exchange_->get_response().status;
  if ((status != 0 && status < 500) || instance_ids_.size() == kMaxAttemptCount ||
      loss_count_ + 1 == kMaxLossCount) {
    return false;
  }
  const policy::PromptPrefixes prefixes;
  Placement placement(context_, model_, prefixes, 0);
  placement.excluded_decode_ids = instance_ids_;
  const auto choice = placement.select_decode(nullptr, /*accepts_full=*/true);
  if (!choice) return false;
  if (!exchange_->is_complete()) ++loss_count_;
  send_request(context_.decode_pool.get_instance(choice->instance_id));
  return true;
}

}  // namespace kvhandoff::gateway
