#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <deque>
#include <latch>
#include <thread>

#include "backends/fake/compute_device.h"
#include "library/assertion.h"
#include "library/net/lifetime.h"
#include "os/cpu_time.h"

namespace kvhandoff::model {
namespace {

Duration get_thread_cpu_time() {
  return os::get_cpu_time(CLOCK_THREAD_CPUTIME_ID);
}

/// Takes a few microseconds.
void burn_cpu() {
  constexpr int kIterationCount = 2000;
  volatile std::uint64_t state = 1;
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    state = state * 6364136223846793005U + 1;
  }
}

/// The thread can be starved for seconds at any instruction, so it shares no lock with the loop.
class ComputeThread final : public ComputeDevice {
 public:
  ComputeThread(Runtime& runtime, ComputePriority priority, const char* thread_name)
      : runtime_(runtime),
        finish_jobs_(lifetime_.guard([this] { finish_jobs(); })),
        finish_step_(lifetime_.guard([this] { std::exchange(on_step_done_, {})(); })),
        thread_(
            [this, priority, first_job = &jobs_.emplace_back()](const std::stop_token& stop_token) {
              // A killed process closes a socket when the last thread that shares it has exited,
              // and this thread can wait long for the CPU. So it shares none that is opened from
              // now on.
              unshare(CLONE_FILES);
              // SCHED_IDLE would make its core look idle, so the kernel would wake other threads
              // there while cores are free. See journal/compute-priority.md.
              setpriority(PRIO_PROCESS, gettid(), static_cast<int>(priority));
              started_.count_down();
              run_jobs(stop_token, first_job);
            }) {
    started_.wait();
    pthread_setname_np(thread_.native_handle(), thread_name);
  }

  ~ComputeThread() override {
    thread_.request_stop();
    wake_thread();
  }

  void submit(Duration cpu_time, Task kernel, Task on_done) override {
    Job& job = jobs_.back();
    const bool has_on_done = on_done != nullptr;
    job.cpu_time = cpu_time;
    job.kernel = std::move(kernel);
    job.on_done = std::move(on_done);
    job.next = &jobs_.emplace_back();
    if (has_on_done) wake_thread();
  }

  void submit_step(Duration time, Task on_done) override {
    KVHANDOFF_ASSERT(!on_step_done_);
    on_step_done_ = std::move(on_done);
    step_end_ = std::chrono::steady_clock::now() + time;
    wake_thread();
  }

 private:
  struct Job {
    Duration cpu_time{};
    Task kernel;
    Task on_done;
    /// Setting it publishes the job to the thread.
    std::atomic<const Job*> next = nullptr;
  };

  void wake_thread() {
    ++wake_count_;
    wake_count_.notify_one();
  }

  void run_jobs(const std::stop_token& stop_token, const Job* job) {
    busy_until_ = get_thread_cpu_time();
    for (;;) {
      const unsigned wake_count = wake_count_;
      if (stop_token.stop_requested()) return;
      run_pending_step();
      if (const Job* next_job = job->next) {
        run_job(*std::exchange(job, next_job));
      } else {
        wake_count_.wait(wake_count);
        busy_until_ = get_thread_cpu_time();
      }
    }
  }

  void run_job(const Job& job) {
    if (job.cpu_time == Duration::zero()) {
      run_uncharged(job.kernel);
    } else {
      job.kernel();
      busy_until_ += job.cpu_time;
      while (get_thread_cpu_time() < busy_until_) {
        run_pending_step();
        burn_cpu();
      }
    }
    if (job.on_done) runtime_.post(finish_jobs_);
  }

  /// A step occupies the device for wall time from its submission on, because the host's other
  /// threads do not delay a GPU. See journal/decode-step.md.
  void run_pending_step() {
    if (step_end_.load(std::memory_order_relaxed) == TimePoint()) return;
    run_uncharged([this] {
      const TimePoint end = step_end_.exchange({});
      while (std::chrono::steady_clock::now() < end) burn_cpu();
    });
    runtime_.post(finish_step_);
  }

  /// Runs `task` without counting its CPU time towards the cost of any kernel.
  void run_uncharged(const Task& task) {
    const Duration start_time = get_thread_cpu_time();
    task();
    busy_until_ += get_thread_cpu_time() - start_time;
  }

  /// Removes the jobs up to the oldest one that has `on_done`.
  void finish_jobs() {
    Task on_done;
    for (; !on_done; jobs_.pop_front()) on_done = std::move(jobs_.front().on_done);
    on_done();
  }

  Runtime& runtime_;
  net::Lifetime lifetime_;
  const Task finish_jobs_;
  const Task finish_step_;
  /// Owned by the runtime's thread. The last entry is empty, and the next job fills it.
  std::deque<Job> jobs_;
  Task on_step_done_;
  /// Set while a step waits for the thread.
  std::atomic<TimePoint> step_end_{};
  /// The thread's CPU time at which all kernels so far are paid for. A kernel that overruns its
  /// cost shortens the next ones, so a whole prefill costs its sum.
  Duration busy_until_{};
  std::atomic<unsigned> wake_count_ = 0;
  std::latch started_{1};
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<ComputeDevice> start_compute_thread(Runtime& runtime, ComputePriority priority,
                                                    const char* thread_name) {
  return std::make_unique<ComputeThread>(runtime, priority, thread_name);
}

}  // namespace kvhandoff::model
