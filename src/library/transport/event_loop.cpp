#include "kvhandoff/event_loop.h"

#include <pthread.h>
#include <sodium.h>
#include <sys/eventfd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <exception>
#include <optional>
#include <stdexcept>
#include <thread>

#include "library/rdma/context.h"
#include "library/rdma/verbs.h"
#include "library/transport/cpu_affinity.h"
#include "library/transport/read_poller.h"
#include "library/transport/send_threads.h"
#include "library/transport/task_queue.h"
#include "library/transport/task_slot.h"
#include "library/transport/tcp_transport.h"
#include "os/signal_mask.h"

namespace kvhandoff {
namespace transport {
namespace {

namespace asio = boost::asio;

constexpr Duration kMinTaskTimeSlice = std::chrono::milliseconds(2);

class LoopTimer final : public Timer {
 public:
  explicit LoopTimer(asio::io_context& io_context) : io_context_(io_context), timer_(io_context) {}

  void start(Duration delay, Task task) override {
    on_expiry_.set(std::move(task));
    if (delay <= Duration::zero()) {
      // Writes are batched with this, so it must not cost a timerfd_settime call.
      asio::post(io_context_, on_expiry_.make_handler());
      return;
    }
    timer_.expires_after(delay);
    timer_.async_wait(on_expiry_.make_handler());
  }

  void cancel() override {
    timer_.cancel();
    on_expiry_.clear();
  }

 private:
  asio::io_context& io_context_;
  asio::steady_timer timer_;
  TaskSlot on_expiry_;
};

int open_eventfd() {
  const int descriptor = ::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC);
  if (descriptor < 0) throw std::system_error(get_last_error(), "eventfd");
  return descriptor;
}

class EventLoop final : public Runtime {
 public:
  /// `verbs` is null for `Transport::kTcp`.
  EventLoop(const EventLoopOptions& options, const rdma::Verbs* verbs)
      : on_event_([sink = options.on_event](const Event& event) {
          try {
            if (sink) sink(event);
          } catch (...) {  // NOLINT(bugprone-empty-catch): there is no other sink to report it to.
          }
        }),
        data_context_{io_context_,
                      *resolver_,
                      zero_copy_sender_,
                      read_poller_,
                      options.congestion_control,
                      /*carries_payload=*/true} {
    if (sodium_init() < 0) throw std::runtime_error("sodium_init failed");
    const os::ScopedSignalMask signal_mask(os::get_asynchronous_signals());
    if (verbs != nullptr) rdma_context_.emplace(*this, io_context_, *verbs, options, on_event_);
    data_context_.send_threads = &send_threads_.emplace(*this, zero_copy_sender_, options);
    thread_ = std::thread([this] { run_loop(); });
    try {
      set_cpu_affinity(thread_, options.cpu_affinity);
    } catch (...) {
      stop_thread();
      throw;
    }
  }

  ~EventLoop() override { stop_thread(); }

  [[nodiscard]] TimePoint get_time() const override { return std::chrono::steady_clock::now(); }

  [[nodiscard]] Duration get_wall_time() const override {
    return std::chrono::system_clock::now().time_since_epoch();
  }

  void fill_random(MutableBytes output) override { randombytes_buf(output.data(), output.size()); }

  void post(Task task) override {
    tasks_.push(std::move(task));
    if (current_loop == this) {
      schedule_tasks();
    } else {
      // Every caller signals. If only the first did, its preemption between the push and the
      // write would delay the tasks of all the others.
      ::eventfd_write(wakeup_descriptor_, 1);
    }
  }

  void run_or_post(const Task& task) override { current_loop == this ? task() : post(task); }

  void run_and_wait(const Task& task) override {
    if (current_loop == this) return task();
    // Not std::promise: the loop must not wait for a mutex that the caller holds.
    struct Completion {
      std::atomic<bool> is_done = false;
      std::exception_ptr exception;
    };
    const auto completion = std::make_shared<Completion>();
    post([&task, completion] {
      try {
        task();
      } catch (...) {
        completion->exception = std::current_exception();
      }
      completion->is_done = true;
      completion->is_done.notify_one();
    });
    completion->is_done.wait(false);
    if (completion->exception) std::rethrow_exception(std::exchange(completion->exception, {}));
  }

  [[nodiscard]] std::unique_ptr<Timer> create_timer() override {
    return std::make_unique<LoopTimer>(io_context_);
  }

  [[nodiscard]] std::unique_ptr<Stream> connect(const Address& address, Traffic traffic) override {
    return connect_tcp(get_tcp_context(traffic), address);
  }

  [[nodiscard]] std::unique_ptr<Listener> listen(const Address& address, Traffic traffic,
                                                 AcceptHandler on_accept) override {
    return listen_tcp(get_tcp_context(traffic), address, std::move(on_accept));
  }

  [[nodiscard]] std::unique_ptr<Stream> adopt_socket(int socket) override {
    return adopt_tcp(control_context_, FileDescriptor(socket));
  }

  [[nodiscard]] rdma::Context* get_rdma_context() override {
    return rdma_context_ ? &*rdma_context_ : nullptr;
  }

 private:
  TcpContext& get_tcp_context(Traffic traffic) {
    return traffic == Traffic::kData ? data_context_ : control_context_;
  }

  void stop_thread() {
    post([this] { io_context_.stop(); });
    thread_.join();
    // Its lookup threads post to this loop, so it goes before the members that `post` uses.
    resolver_.reset();
  }

  void run_loop() {
    current_loop = this;
    pthread_setname_np(pthread_self(), "kvhandoff-io");
    wait_for_wakeup();
    while (!io_context_.stopped()) {
      try {
        io_context_.run();
      } catch (...) {
        report_exception();
      }
    }
    tasks_.discard_tasks();
  }

  /// A backlog of tasks yields to the sockets and timers. It then gets as much time as they have
  /// taken, because their handlers could otherwise post tasks faster than those run.
  void run_tasks() {
    const TimePoint now = get_time();
    const Duration time_slice = std::max(kMinTaskTimeSlice, now - yield_time_.value_or(now));
    yield_time_.reset();
    if (tasks_.run_tasks(now + time_slice, [this] { report_exception(); })) return;
    yield_time_ = get_time();
    schedule_tasks();
  }

  /// Call it in a catch block.
  void report_exception() const {
    std::string detail;
    try {
      throw;
    } catch (const std::exception& error) {
      detail = error.what();
    } catch (...) {
      detail = "an exception that is not a std::exception";
    }
    on_event_({.name = "task_failed", .time = get_time(), .detail = detail});
  }

  void wait_for_wakeup() {
    wakeup_.async_read_some(asio::buffer(&wakeup_count_, sizeof(wakeup_count_)),
                            [this](const boost::system::error_code&, std::size_t) {
                              if (!are_tasks_scheduled_) run_tasks();
                              wait_for_wakeup();
                            });
  }

  /// Asio polls the sockets and timers before it runs the batch, so reposting starves neither.
  void schedule_tasks() {
    if (std::exchange(are_tasks_scheduled_, true)) return;
    asio::post(io_context_, [this] {
      are_tasks_scheduled_ = false;
      run_tasks();
    });
  }

  static inline thread_local const EventLoop* current_loop = nullptr;

  /// Without locks: other threads reach the loop only through `tasks_` and `wakeup_descriptor_`.
  asio::io_context io_context_{BOOST_ASIO_CONCURRENCY_HINT_UNSAFE};
  const EventSink on_event_;
  std::optional<HostResolver> resolver_{std::in_place, *this, on_event_};
  ZeroCopySender zero_copy_sender_{on_event_};
  ReadPoller read_poller_{io_context_};
  TcpContext control_context_{io_context_, *resolver_, zero_copy_sender_, read_poller_};
  TcpContext data_context_;
  const int wakeup_descriptor_ = open_eventfd();
  asio::posix::stream_descriptor wakeup_{io_context_, wakeup_descriptor_};
  eventfd_t wakeup_count_ = 0;
  TaskQueue tasks_;
  bool are_tasks_scheduled_ = false;
  /// Set while tasks remain from the last time slice.
  std::optional<TimePoint> yield_time_;
  /// The threads of these two post to this loop, so they follow the members that `post` uses.
  std::optional<SendThreads> send_threads_;
  std::optional<rdma::Context> rdma_context_;
  std::thread thread_;
};

}  // namespace
}  // namespace transport

std::string_view to_string(Transport transport) {
  return transport == Transport::kRdma ? "rdma" : "tcp";
}

std::unique_ptr<Runtime> start_event_loop(const EventLoopOptions& options) {
  return std::make_unique<transport::EventLoop>(
      options, options.transport == Transport::kRdma ? &rdma::load_verbs() : nullptr);
}

std::unique_ptr<Runtime> rdma::start_event_loop(const EventLoopOptions& options,
                                                const Verbs& verbs) {
  return std::make_unique<transport::EventLoop>(options, &verbs);
}

}  // namespace kvhandoff
