#include "tools/cluster/supervisor.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <boost/algorithm/string/replace.hpp>
#include <map>
#include <stdexcept>

#include "os/files.h"
#include "os/signals.h"
#include "tools/cluster/node_roles.h"
#include "tools/cluster/notification.h"
#include "tools/cluster/port_reservation.h"
#include "tools/telemetry/line_writer.h"

namespace kvhandoff::cluster {
namespace {

using Clock = std::chrono::steady_clock;

/// How long a rank may take to exit after its own drain timeout, or after SIGQUIT.
constexpr Duration kExitTimeout = std::chrono::seconds(2);

std::string get_rank_name(const PodOptions& options, std::uint32_t rank) {
  return fmt::format("{}/rank/{}", options.domain.pod, rank);
}

[[noreturn]] void run_rank_process(const PodOptions& options, std::uint32_t rank,
                                   const std::optional<Address>& group_address,
                                   PodStatusTable& pod_status) {
  const auto ports = std::span(options.ports).subspan(rank * kPortsPerRank, kPortsPerRank);
  NodeOptions node = options.node;
  node.name = get_rank_name(options, rank);
  node.admin_port = ports[2];
  if (!options.api_ports.empty()) node.api_port = options.api_ports[rank];
  node.member_index = rank + 1;
  node.event_file =
      boost::replace_all_copy(node.event_file.string(), "{rank}", std::to_string(rank));
  try {
    run_prefill_rank(node,
                     {.domain = options.domain,
                      .rank = rank,
                      .data_port = ports[0],
                      .agent_port = ports[1],
                      .group_address = group_address},
                     pod_status);
  } catch (const std::exception& error) {
    telemetry::print_error_line(fmt::format("error: {}: {}", node.name, error.what()));
    ::_exit(EXIT_FAILURE);
  }
  ::_exit(EXIT_SUCCESS);
}

class Supervisor {
 public:
  explicit Supervisor(const PodOptions& options) : options_(options) {
    sigaddset(&signals_, SIGCHLD);
    os::block_signals(signals_);
    // An inherited SIG_IGN would discard the ranks' exit statuses.
    std::ignore = std::signal(SIGCHLD, SIG_DFL);
    ::prctl(PR_SET_NAME, "kvhandoff");
  }

  /// The ranks do not exec, which saves loading the shared libraries in each of them.
  void start_ranks(const std::optional<Address>& group_address) {
    const int supervisor_pid = ::getpid();
    for (std::uint32_t rank = 0; rank < options_.node.settings.ranks_per_pod; ++rank) {
      const int pid = os::check_system_call(::fork(), "cannot start a rank");
      if (pid == 0) {
        os::set_parent_death_signal(supervisor_pid);
        run_rank_process(options_, rank, group_address, pod_status_);
      }
      ranks_by_pid_[pid] = rank;
      notify_launcher({.member_index = rank + 1, .pid = pid});
    }
    notify_launcher({.pid = supervisor_pid, .is_ready = true});
  }

  bool wait_for_ranks() {
    while (!ranks_by_pid_.empty()) {
      std::optional<Duration> timeout;
      if (kill_time_) timeout = std::max<Duration>(*kill_time_ - Clock::now(), Duration::zero());
      const std::optional<int> signal = os::wait_for_signal(signals_, timeout);
      if (!signal) {
        kill_ranks("its ranks did not exit in time");
      } else if (*signal == SIGCHLD) {
        reap_ranks();
      } else if (*signal == SIGQUIT || std::exchange(has_stop_signal_, true)) {
        signal_ranks(SIGQUIT);
        kill_time_ = Clock::now() + kExitTimeout;
      } else {
        drain_ranks();
      }
    }
    return !has_failed_;
  }

 private:
  void notify_launcher(const Notification& notification) const {
    if (options_.node.notifies_launcher) send_notification(notification);
  }

  void signal_ranks(int signal) const {
    for (const auto& [pid, rank] : ranks_by_pid_) ::kill(pid, signal);
  }

  void drain_ranks() {
    if (kill_time_ || has_failed_) return;
    signal_ranks(SIGTERM);
    kill_time_ = Clock::now() + options_.node.settings.get_drain_timeout() + kExitTimeout;
  }

  void kill_ranks(const std::string& reason) {
    signal_ranks(SIGKILL);
    kill_time_.reset();
    if (std::exchange(has_failed_, true)) return;
    telemetry::print_error_line(
        fmt::format("{}: killing the pod because {}", options_.domain.pod, reason));
  }

  void reap_ranks() {
    int status = 0;
    for (int pid = 0; (pid = ::waitpid(-1, &status, WNOHANG)) > 0;) {
      const auto entry = ranks_by_pid_.extract(pid);
      if (entry.empty()) continue;
      // Status 0 means that the rank drained, and its siblings may still be finishing transfers.
      if (status == 0) {
        drain_ranks();
      } else {
        kill_ranks(get_rank_name(options_, entry.mapped()) + " " + os::describe_exit(status));
      }
    }
  }

  const PodOptions& options_;
  PodStatusTable pod_status_{options_.node.settings.ranks_per_pod};
  sigset_t signals_ = os::get_stop_signals();
  std::map<int, std::uint32_t> ranks_by_pid_;
  std::optional<TimePoint> kill_time_;
  bool has_stop_signal_ = false;
  bool has_failed_ = false;
};

}  // namespace

bool run_pod(const PodOptions& options) {
  const std::uint32_t rank_count = options.node.settings.ranks_per_pod;
  if (options.ports.size() != kPortsPerRank * rank_count) {
    throw std::invalid_argument(fmt::format("ranks_per_pod {} requires {} ports, not {}",
                                            rank_count, kPortsPerRank * rank_count,
                                            options.ports.size()));
  }
  if (!options.api_ports.empty() && options.api_ports.size() != rank_count) {
    throw std::invalid_argument(fmt::format("ranks_per_pod {0} requires {0} API ports, not {1}",
                                            rank_count, options.api_ports.size()));
  }
  // The ranks of a tensor-parallel instance meet at a loopback port.
  std::optional<PortReservation> group_port;
  if (options.node.settings.sharding == Sharding::kStriped) group_port = bind_port({});
  Supervisor supervisor(options);
  supervisor.start_ranks(group_port ? std::optional(group_port->address) : std::nullopt);
  return supervisor.wait_for_ranks();
}

}  // namespace kvhandoff::cluster
