#include "tools/cluster/launcher.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>

#include <algorithm>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <boost/json/serialize.hpp>
#include <future>
#include <mutex>
#include <stdexcept>
#include <thread>

#include "library/net/handshake.h"
#include "os/files.h"
#include "os/signals.h"
#include "tools/cluster/control_socket.h"
#include "tools/cluster/credentials.h"
#include "tools/cluster/fault_controller.h"

namespace kvhandoff::cluster {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

constexpr auto kStartTimeout = std::chrono::seconds(180);
/// How long the nodes get to flush their event files before SIGKILL.
constexpr auto kStopTimeout = std::chrono::seconds(2);
/// Changes within this time share one write of cluster.json.
constexpr auto kPublishDelay = std::chrono::milliseconds(5);
constexpr auto kPublishRetryDelay = std::chrono::milliseconds(250);
constexpr std::size_t kMaxLogExcerptBytes = 2000;

LauncherOptions validate_options(LauncherOptions options) {
  options.settings.validate();
  // Each node checks these too, but one error here is clearer than one from every node.
  net::validate_secret(read_secret(options.settings));
  std::ignore = read_gateway_api_keys(options.settings);
  if (options.run_directory.empty()) throw std::invalid_argument("the run directory is empty");
  options.run_directory = std::filesystem::absolute(options.run_directory);
  return options;
}

std::string read_log_excerpt(const std::filesystem::path& log_file) {
  std::string log = os::read_file(log_file);
  if (const std::size_t offset = log.find("error: "); offset != std::string::npos) {
    log = log.substr(offset, log.find('\n', offset) - offset);
  }
  return log.substr(log.size() - std::min(log.size(), kMaxLogExcerptBytes));
}

}  // namespace

class Launcher::Impl {
 public:
  explicit Impl(LauncherOptions options)
      : options_(validate_options(std::move(options))),
        lock_(claim_run_directory(options_.run_directory)),
        directory_(os::open_file(options_.run_directory, O_PATH | O_DIRECTORY)),
        plan_(options_),
        processes_(context_, plan_,
                   {.on_change = [this] { schedule_publish(); },
                    .on_exit = [this](const NodeInfo& leader,
                                      int wait_status) { handle_exit(leader, wait_status); }}),
        faults_(context_, options_.settings, processes_, plan_.get_fault_table(),
                [this] { schedule_publish(); }),
        control_server_(
            context_, os::get_descriptor_path(directory_),
            [this](const Fault& fault) { apply_fault(fault); },
            [this](const Target& target) { return report_target_phase(target); }) {
    // Otherwise the ranks of a killed supervisor stay zombies wherever init does not reap.
    os::check_system_call(::prctl(PR_SET_CHILD_SUBREAPER, 1), "PR_SET_CHILD_SUBREAPER");
    remove_node_files(options_.run_directory);
    asio::post(context_, [this] { start_nodes(); });
    thread_ = std::thread([this] { run_loop(); });
  }

  bool wait_until_ready(Duration timeout) {
    if (ready_future_.wait_for(timeout) != std::future_status::ready) return false;
    ready_future_.get();
    return true;
  }

  /// Runs `function` on the launcher's thread, or inline once that has ended.
  template <typename Function>
  auto run_and_wait(Function function) {
    const std::lock_guard guard(thread_mutex_);
    if (!thread_.joinable()) return function();
    std::packaged_task<decltype(function())()> task(std::move(function));
    auto result = task.get_future();
    asio::post(context_, [posted_task = std::move(task)]() mutable { posted_task(); });
    return result.get();
  }

  [[nodiscard]] const std::vector<NodeInfo>& get_nodes() const { return processes_.get_nodes(); }

  FaultId apply_fault(const Fault& fault) {
    require_running_phase();
    const FaultId fault_id = faults_.apply_fault(fault);
    options_.on_message("fault " + boost::json::serialize(fault.to_json()));
    publish_faults();
    return fault_id;
  }

  void end_fault(FaultId fault_id) {
    faults_.end_fault(fault_id);
    publish_faults();
  }

  void stop() {
    const std::lock_guard guard(thread_mutex_);
    if (!thread_.joinable()) return;
    asio::post(context_, [this] { stop_nodes(); });
    thread_.join();
  }

 private:
  enum class Phase { kStarting, kRunning, kFailed, kStopping };

  void require_running_phase() const {
    if (phase_ != Phase::kRunning) throw std::runtime_error("the cluster is starting or stopping");
  }

  TargetPhase report_target_phase(const Target& target) {
    require_running_phase();
    // The client's caller may read cluster.json as soon as it has the answer.
    if (is_publish_scheduled_) publish_faults();
    const NodeRange range = get_node_range(options_.settings, target);
    TargetPhase phase = TargetPhase::kReady;
    for (auto index = range.begin; index < range.end; ++index) {
      const NodeInfo& node = get_nodes().at(index);
      if (!node.pid) return TargetPhase::kDown;
      if (!node.is_ready) phase = TargetPhase::kStarted;
    }
    return phase;
  }

  /// Every node is created on this thread, because the parent-death signal follows the thread.
  void run_loop() {
    sigset_t signals;
    sigfillset(&signals);
    os::block_signals(signals);
    const auto work = asio::make_work_guard(context_);
    while (!context_.stopped()) {
      try {
        context_.run();
      } catch (const std::exception& error) {
        if (phase_ != Phase::kStarting) options_.on_message(error.what());
        fail_start(error.what());
      }
    }
  }

  void start_nodes() {
    phase_timer_.expires_after(kStartTimeout);
    phase_timer_.async_wait([this](error_code error) {
      const NodeInfo* node = find_unready_node();
      if (error || node == nullptr) return;
      fail_start(fmt::format("{} is not ready after {} s; see {}", node->target.to_string(),
                             kStartTimeout.count(), node->log_file.string()));
    });
    processes_.start_all();
  }

  [[nodiscard]] const NodeInfo* find_unready_node() const {
    const auto& nodes = get_nodes();
    const auto node = std::find_if(nodes.begin(), nodes.end(),
                                   [](const NodeInfo& candidate) { return !candidate.is_ready; });
    return node == nodes.end() ? nullptr : &*node;
  }

  void fail_start(const std::string& message) {
    if (phase_ != Phase::kStarting) return;
    phase_ = Phase::kFailed;
    ready_promise_.set_exception(std::make_exception_ptr(std::runtime_error(message)));
  }

  void handle_exit(const NodeInfo& leader, int wait_status) {
    const std::string message = leader.target.to_string() + " " + os::describe_exit(wait_status);
    if (phase_ == Phase::kStarting) {
      fail_start(message + " during start-up\n" + read_log_excerpt(leader.log_file));
    } else if (phase_ == Phase::kRunning) {
      options_.on_message(message);
    } else if (phase_ == Phase::kStopping && !processes_.is_stage_stopping()) {
      stop_next_stage();
    }
  }

  void schedule_publish(Duration delay = kPublishDelay) {
    if (std::exchange(is_publish_scheduled_, true)) return;
    publish_timer_.expires_after(delay);
    publish_timer_.async_wait([this](error_code /*error*/) {
      is_publish_scheduled_ = false;
      if (phase_ == Phase::kStarting) return publish_state();
      publish_faults();
    });
  }

  /// The faults are in force even if cluster.json cannot be written, as on a full disk.
  void publish_faults() {
    try {
      publish_state();
      has_publish_failed_ = false;
    } catch (const std::system_error& error) {
      if (!std::exchange(has_publish_failed_, true)) options_.on_message(error.what());
      schedule_publish(kPublishRetryDelay);
    }
  }

  void publish_state() {
    const bool became_ready = phase_ == Phase::kStarting && find_unready_node() == nullptr;
    if (!became_ready && phase_ != Phase::kRunning) return;
    write_cluster_state(os::get_descriptor_path(directory_),
                        {options_.settings, get_nodes(), faults_.get_active_faults()});
    if (!became_ready) return;
    phase_ = Phase::kRunning;
    phase_timer_.cancel();
    ready_promise_.set_value();
  }

  void stop_nodes() {
    fail_start("the cluster was stopped during start-up");
    phase_ = Phase::kStopping;
    std::error_code ignored;
    std::filesystem::remove(os::get_descriptor_path(directory_) / kClusterFileName, ignored);
    faults_.cancel_timers();
    stop_next_stage();
  }

  void stop_next_stage() {
    processes_.stop_next_stage(SIGQUIT);
    if (!processes_.is_stage_stopping()) return context_.stop();
    phase_timer_.expires_after(kStopTimeout);
    phase_timer_.async_wait([this](error_code error) {
      if (!error) processes_.stop_next_stage(SIGKILL);
    });
  }

  LauncherOptions options_;
  os::FileDescriptor lock_;
  /// After the run directory is renamed, its path can belong to another launcher.
  os::FileDescriptor directory_;
  ClusterPlan plan_;
  asio::io_context context_{1};
  ProcessTable processes_;
  FaultController faults_;
  ControlServer control_server_;
  asio::steady_timer phase_timer_{context_};
  asio::steady_timer publish_timer_{context_};
  Phase phase_ = Phase::kStarting;
  bool is_publish_scheduled_ = false;
  bool has_publish_failed_ = false;
  std::promise<void> ready_promise_;
  std::shared_future<void> ready_future_ = ready_promise_.get_future();
  std::mutex thread_mutex_;
  std::thread thread_;
};

Launcher::Launcher(LauncherOptions options) : impl_(std::make_unique<Impl>(std::move(options))) {}

Launcher::~Launcher() {
  stop();
}

bool Launcher::wait_until_ready(Duration timeout) {
  return impl_->wait_until_ready(timeout);
}

void Launcher::wait_until_ready() {
  while (!wait_until_ready(kStartTimeout)) {
  }
}

std::vector<NodeInfo> Launcher::get_nodes() const {
  return impl_->run_and_wait([this] { return impl_->get_nodes(); });
}

std::vector<Address> Launcher::get_gateway_addresses() const {
  std::vector<Address> addresses;
  for (const NodeInfo& node : get_nodes()) {
    if (node.target.kind == Target::Kind::kGateway)
      addresses.push_back(node.service_address.value());
  }
  return addresses;
}

FaultId Launcher::apply_fault(const Fault& fault) {
  return impl_->run_and_wait([&] { return impl_->apply_fault(fault); });
}

void Launcher::end_fault(FaultId fault_id) {
  impl_->run_and_wait([&] { impl_->end_fault(fault_id); });
}

void Launcher::stop() {
  impl_->stop();
}

}  // namespace kvhandoff::cluster
