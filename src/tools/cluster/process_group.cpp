#include "tools/cluster/process_group.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <boost/asio/read_until.hpp>
#include <cerrno>

#include "os/files.h"
#include "os/signals.h"

namespace kvhandoff::cluster {
namespace {

/// It still names the running binary after a rebuild has replaced the file.
constexpr const char* kOwnExecutable = "/proc/self/exe";
constexpr int kExecFailedExitCode = 127;
constexpr auto kReapInterval = std::chrono::milliseconds(2);

/// `descriptors[i]` becomes descriptor `i` of the child. posix_spawn cannot set the parent-death
/// signal, and fork would copy the page tables of a large caller such as the load generator.
int spawn_process(char* const* argv, const std::array<int, 4>& descriptors) {
  // Blocked from the start, so a node that is asked to stop early still exits in order.
  const sigset_t signals = os::get_node_signals();
  const int parent_pid = ::getpid();
  // NOLINTBEGIN(clang-analyzer-security.insecureAPI.vfork,clang-analyzer-unix.Vfork): the child
  // makes only system calls, and the calling thread blocks every signal.
  const int pid = ::vfork();
  if (pid != 0) return pid;
  os::set_parent_death_signal(parent_pid);
  // A process group keeps the terminal's SIGINT away. A session would also be a scheduler
  // autogroup, in which the low priority of fake compute no longer yields to other nodes.
  ::setpgid(0, 0);
  for (std::size_t index = 0; index < descriptors.size(); ++index) {
    ::dup2(descriptors[index], static_cast<int>(index));
  }
  ::closefrom(static_cast<int>(descriptors.size()));
  ::sigprocmask(SIG_SETMASK, &signals, nullptr);
  ::execv(kOwnExecutable, argv);
  ::_exit(kExecFailedExitCode);
  // NOLINTEND(clang-analyzer-security.insecureAPI.vfork,clang-analyzer-unix.Vfork)
}

}  // namespace

ProcessGroup::ProcessGroup(boost::asio::io_context& context, Callbacks callbacks)
    : callbacks_(std::move(callbacks)), pipe_(context), reap_timer_(context) {}

int ProcessGroup::start(std::vector<std::string> arguments, const std::filesystem::path& log_file) {
  std::vector<char*> argv{program_invocation_name};
  for (std::string& argument : arguments) argv.push_back(argument.data());
  argv.push_back(nullptr);

  const os::FileDescriptor input = os::open_file("/dev/null", O_RDONLY);
  const os::FileDescriptor log = os::open_file(log_file, O_WRONLY | O_CREAT | O_APPEND);
  std::array<int, 2> pipe_ends{};
  os::check_system_call(::pipe2(pipe_ends.data(), O_CLOEXEC), "cannot create a pipe");
  os::FileDescriptor read_end(pipe_ends[0]);
  const os::FileDescriptor write_end(pipe_ends[1]);

  static_assert(kNotificationDescriptor == 3);
  leader_pid_ = os::check_system_call(
      spawn_process(argv.data(), {input.get(), log.get(), log.get(), write_end.get()}),
      "cannot start a process");
  pipe_.assign(read_end.release());
  input_.clear();
  read_notification();
  return leader_pid_;
}

void ProcessGroup::send_signal(int signal) const {
  if (is_running()) ::kill(-leader_pid_, signal);
}

void ProcessGroup::read_notification() {
  boost::asio::async_read_until(pipe_, boost::asio::dynamic_buffer(input_), '\n',
                                [this](boost::system::error_code error, std::size_t line_size) {
                                  if (error) {
                                    pipe_.close();
                                    reap_members();
                                    return;
                                  }
                                  const auto notification =
                                      parse_notification(input_.substr(0, line_size));
                                  input_.erase(0, line_size);
                                  read_notification();
                                  if (notification) callbacks_.on_notification(*notification);
                                });
}

void ProcessGroup::reap_members() {
  int status = 0;
  int pid = 0;
  // The launcher is a subreaper, so the ranks of a dead supervisor are its children too.
  while ((pid = ::waitpid(-leader_pid_, &status, WNOHANG)) > 0) {
    if (pid == leader_pid_) leader_status_ = status;
  }
  if (pid == 0) {
    reap_timer_.expires_after(kReapInterval);
    reap_timer_.async_wait([this](boost::system::error_code /*error*/) { reap_members(); });
    return;
  }
  leader_pid_ = 0;
  callbacks_.on_exit(leader_status_);
}

}  // namespace kvhandoff::cluster
