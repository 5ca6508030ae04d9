#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <deque>
#include <latch>
#include <thread>

#include "library/net/lifetime.h"
#include "os/cpu_time.h"
#include "serving/compute_device.h"

namespace kvhandoff::serving {
namespace {

Duration get_thread_cpu_time() {
  return os::get_cpu_time(CLOCK_THREAD_CPUTIME_ID);
}

void burn_cpu_until(Duration cpu_time) {
  constexpr int kIterationsPerClockRead = 2000;
  volatile std::uint64_t state = 1;
  while (get_thread_cpu_time() < cpu_time) {
    for (int iteration = 0; iteration < kIterationsPerClockRead; ++iteration) {
      state = state * 6364136223846793005U + 1;
    }
  }
}

/// The thread can be starved for seconds at any instruction, so it shares no lock with the loop.
class ComputeThread final : public ComputeDevice {
 public:
  ComputeThread(Runtime& runtime, ComputePriority priority)
      : runtime_(runtime),
        finish_oldest_job_(lifetime_.guard([this] { finish_oldest_job(); })),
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
    pthread_setname_np(thread_.native_handle(), "compute");
  }

  ~ComputeThread() override {
    thread_.request_stop();
    wake_thread();
  }

  void submit(Duration cpu_time, Task kernel, Task on_done) override {
    Job& job = jobs_.back();
    job.cpu_time = cpu_time;
    job.kernel = std::move(kernel);
    job.on_done = std::move(on_done);
    job.next = &jobs_.emplace_back();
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
    // A kernel that overruns its cost shortens the next ones, so a whole prefill costs its sum.
    Duration busy_until = get_thread_cpu_time();
    for (;;) {
      const unsigned wake_count = wake_count_;
      if (stop_token.stop_requested()) return;
      const Job* next_job = job->next;
      if (next_job == nullptr) {
        wake_count_.wait(wake_count);
        busy_until = get_thread_cpu_time();
        continue;
      }
      job->kernel();
      busy_until =
          job->cpu_time > Duration::zero() ? busy_until + job->cpu_time : get_thread_cpu_time();
      burn_cpu_until(busy_until);
      runtime_.post(finish_oldest_job_);
      job = next_job;
    }
  }

  void finish_oldest_job() {
    const Task on_done = std::move(jobs_.front().on_done);
    jobs_.pop_front();
    on_done();
  }

  Runtime& runtime_;
  net::Lifetime lifetime_;
  const Task finish_oldest_job_;
  /// Owned by the runtime's thread. The last entry is empty, and the next job fills it.
  std::deque<Job> jobs_;
  std::atomic<unsigned> wake_count_ = 0;
  std::latch started_{1};
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<ComputeDevice> start_compute_thread(Runtime& runtime, ComputePriority priority) {
  return std::make_unique<ComputeThread>(runtime, priority);
}

}  // namespace kvhandoff::serving
