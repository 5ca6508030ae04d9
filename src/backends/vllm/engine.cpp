#include "backends/vllm/engine.h"

namespace kvhandoff::vllm {

Engine::Engine(Runtime& runtime, std::string name, std::string fingerprint, Address api_address,
               Task on_change)
    : runtime_(runtime),
      name_(std::move(name)),
      fingerprint_(std::move(fingerprint)),
      monitor_(runtime, std::move(api_address), [this, on_change = std::move(on_change)] {
        notify_exchanges();
        on_change();
      }) {}

std::string_view Engine::get_fault() const {
  return reported_fault_.empty() && !monitor_.is_responsive() ? "connection_failed"
                                                              : reported_fault_;
}

void Engine::set_reported_fault(std::string_view fault) {
  if (std::exchange(reported_fault_, fault) != fault) notify_exchanges();
}

void Engine::notify_exchanges() {
  for (EngineExchange* exchange : exchanges_) exchange->schedule_check(Duration::zero());
}

EngineExchange::EngineExchange(std::shared_ptr<Engine> engine, const http::Request& request,
                               Task on_change)
    : engine_(std::move(engine)),
      on_change_(std::move(on_change)),
      last_input_time_(engine_->runtime_.get_time()),
      timer_(engine_->runtime_.create_timer()),
      exchange_(engine_->runtime_, engine_->get_api_address(), request,
                [this] { handle_progress(); }) {
  engine_->exchanges_.insert(this);
  engine_->monitor_.set_waiting(true);
  if (!engine_->is_available()) schedule_check(Duration::zero());
}

EngineExchange::~EngineExchange() {
  engine_->exchanges_.erase(this);
  engine_->monitor_.set_waiting(!engine_->exchanges_.empty());
}

Duration EngineExchange::get_silence() const {
  return engine_->runtime_.get_time() - last_input_time_;
}

void EngineExchange::schedule_check(Duration delay) {
  const TimePoint check_time = engine_->runtime_.get_time() + delay;
  if (check_time >= check_time_) return;
  check_time_ = check_time;
  timer_->start(delay, [this] {
    check_time_ = TimePoint::max();
    const Task on_change = on_change_;
    on_change();
  });
}

void EngineExchange::handle_progress() {
  if (exchange_.get_error().empty()) {
    last_input_time_ = engine_->runtime_.get_time();
    engine_->monitor_.record_input();
  } else if (exchange_.get_response().status == 0) {
    engine_->monitor_.record_failure();
  }
  const Task on_change = on_change_;
  on_change();
}

}  // namespace kvhandoff::vllm
