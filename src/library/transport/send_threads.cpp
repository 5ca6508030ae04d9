#include "library/transport/send_threads.h"

#include <algorithm>

namespace kvhandoff::transport {
namespace {

constexpr std::size_t kMinThreadedSendBytes = std::size_t{256} << 10;

}  // namespace

SendResult ThreadedSend::finish_send() {
  on_done_ = nullptr;
  State state = State::kQueued;
  if (!state_.compare_exchange_strong(state, State::kFinished)) state_.wait(State::kRunning);
  return result_;
}

void ThreadedSend::run_send(ZeroCopySender& sender) {
  State state = State::kQueued;
  if (!state_.compare_exchange_strong(state, State::kRunning)) return;
  result_ = sender.send(socket_, buffers_, method_);
  state_ = State::kFinished;
  state_.notify_one();
}

SendThreads::SendThreads(Runtime& loop, ZeroCopySender& loop_sender,
                         const EventLoopOptions& options)
    : loop_(loop) {
  for (std::size_t index = 0; index < options.send_thread_count; ++index) {
    Thread& thread = threads_.emplace_back();
    thread.on_event = [&loop, &loop_sender](const Event& event) {
      loop.post([&loop_sender, event] { loop_sender.report_degradation(event); });
    };
    thread.runtime = start_event_loop({.cpu_affinity = options.cpu_affinity});
  }
}

bool SendThreads::accepts_send(std::size_t byte_count) const {
  return !threads_.empty() && byte_count >= kMinThreadedSendBytes;
}

void SendThreads::start_send(std::shared_ptr<ThreadedSend> send) {
  Thread& thread = *std::ranges::min_element(threads_, {}, &Thread::send_count);
  ++thread.send_count;
  thread.runtime->post([this, &thread, send = std::move(send)] {
    send->run_send(thread.sender);
    loop_.post([&thread, send] {
      --thread.send_count;
      if (send->on_done_) std::exchange(send->on_done_, nullptr)();
    });
  });
}

}  // namespace kvhandoff::transport
