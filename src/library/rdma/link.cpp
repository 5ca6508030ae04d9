#include "library/rdma/link.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>

#include "library/net/random.h"
#include "library/rdma/context.h"
#include "library/rdma/queue_pair.h"
#include "library/transport/task_slot.h"

namespace kvhandoff::rdma {

struct Link::Poller {
  Poller(boost::asio::io_context& io_context, int channel) : descriptor(io_context, channel) {}
  /// The queue pair owns the descriptor.
  ~Poller() { descriptor.release(); }

  boost::asio::posix::stream_descriptor descriptor;
  transport::TaskSlot on_readable;
};

Link::Link(Context& context, Callbacks callbacks)
    : context_(context),
      callbacks_(std::make_shared<Callbacks>(std::move(callbacks))),
      queue_pair_(std::make_shared<std::unique_ptr<QueuePair>>()) {}

void Link::open_receiver() {
  run_setup_step(
      [&port = context_.get_port(), sequence_number = generate_sequence_number()](auto& result) {
        result = std::make_unique<QueuePair>(port, Direction::kReceive, sequence_number);
      },
      [this] { report_address(); });
}

void Link::open_sender(const proto::RdmaAddress& receiver) {
  run_setup_step(
      [&port = context_.get_port(), sequence_number = generate_sequence_number(),
       receiver](auto& result) {
        result = std::make_unique<QueuePair>(port, Direction::kSend, sequence_number);
        result->connect_peer(receiver);
      },
      [this] {
        start_polling();
        report_address();
      });
}

void Link::connect_sender(const proto::RdmaAddress& sender) {
  run_setup_step([sender](auto& queue_pair) { queue_pair->connect_peer(sender); },
                 [this] { start_polling(); });
}

Link::~Link() {
  if (poller_) {
    poller_.reset();
    (*queue_pair_)->stop_access();
  }
  context_.post_setup_task([queue_pair = queue_pair_] { queue_pair->reset(); });
}

bool Link::has_posted_buffers() const {
  return poller_ && (*queue_pair_)->has_posted_buffers();
}

std::future<void> Link::start_fence(Task on_done) {
  poller_.reset();
  const auto end = std::make_shared<std::promise<void>>();
  std::future<void> result = end->get_future();
  context_.post_fence_task([&runtime = context_.get_runtime(), end, on_done = std::move(on_done),
                            queue_pair = std::shared_ptr(std::move(*queue_pair_))] {
    queue_pair->stop_access();
    end->set_value();
    runtime.post(on_done);
  });
  return result;
}

std::uint32_t Link::generate_sequence_number() {
  return net::generate_random<std::uint32_t>(context_.get_runtime());
}

void Link::run_setup_step(std::function<void(std::unique_ptr<QueuePair>&)> step, Task on_success) {
  context_.post_setup_task([this, &runtime = context_.get_runtime(), observer = lifetime_.observe(),
                            queue_pair = queue_pair_, step = std::move(step),
                            on_done = std::move(on_success)]() mutable {
    if (observer.expired()) return;
    try {
      step(*queue_pair);
    } catch (const std::exception& error) {
      on_done = [this, detail = std::string(error.what())] { report_failure(detail); };
    }
    runtime.post([observer, on_done] {
      if (!observer.expired()) on_done();
    });
  });
}

void Link::start_polling() {
  try {
    poller_ = std::make_unique<Poller>(context_.get_io_context(), (*queue_pair_)->get_descriptor());
  } catch (const std::exception& error) {
    return report_failure(error.what());
  }
  poller_->on_readable.set([this] { poll_completions(); });
  context_.get_runtime().post(poller_->on_readable.make_handler());
}

bool Link::post_chunk(std::span<const ConstBytes> buffers, const Registration& registration) {
  if (!poller_ || has_failed_) return false;
  try {
    return (*queue_pair_)->post_chunk(buffers, registration);
  } catch (const std::runtime_error& error) {
    report_failure(error.what());
    return false;
  }
}

void Link::poll_completions() {
  QueuePair::Completions completions;
  try {
    completions = (*queue_pair_)->poll_completions();
  } catch (const std::runtime_error& error) {
    return report_failure(error.what());
  }
  poller_->on_readable.set([this] { poll_completions(); });
  poller_->descriptor.async_wait(boost::asio::posix::descriptor_base::wait_read,
                                 poller_->on_readable.make_handler());
  const std::weak_ptr<void> observer = lifetime_.observe();
  const std::shared_ptr<const Callbacks> callbacks = callbacks_;
  if (completions.has_test_message) callbacks->on_tested();
  if (completions.payload_bytes > 0 && !observer.expired()) {
    callbacks->on_completion(completions.payload_bytes);
  }
}

void Link::report_address() {
  if (has_failed_) return;
  const std::shared_ptr<const Callbacks> callbacks = callbacks_;
  callbacks->on_address(proto::RdmaAddress((*queue_pair_)->get_address()));
}

void Link::report_failure(const std::string& detail) {
  if (std::exchange(has_failed_, true)) return;
  if (poller_) poller_->on_readable.clear();
  context_.get_runtime().post(
      lifetime_.guard([callbacks = callbacks_, detail] { callbacks->on_failure(detail); }));
}

}  // namespace kvhandoff::rdma
