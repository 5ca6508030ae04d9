#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "tools/cluster/notification.h"

namespace kvhandoff::cluster {

/// One child of the launcher together with its own children: a pod, or any other single node. Use
/// it on the thread of `context`, which must outlive the processes: they are killed when it ends.
/// It needs no SIGCHLD handler, because the end of the notification pipe signals the exit.
class ProcessGroup {
 public:
  struct Callbacks {
    std::function<void(const Notification&)> on_notification;
    /// Every member has been reaped. `wait_status` is the leader's.
    std::function<void(int wait_status)> on_exit;
  };

  ProcessGroup(boost::asio::io_context& context, Callbacks callbacks);

  /// Runs this program with `arguments`, appending its output to `log_file`, and returns the
  /// leader's pid. The group must not be running. Throws std::system_error.
  int start(std::vector<std::string> arguments, const std::filesystem::path& log_file);
  /// Signals every member. Does nothing if the group is not running.
  void send_signal(int signal) const;
  [[nodiscard]] bool is_running() const { return leader_pid_ != 0; }

 private:
  void read_notification();
  void reap_members();

  Callbacks callbacks_;
  boost::asio::posix::stream_descriptor pipe_;
  boost::asio::steady_timer reap_timer_;
  std::string input_;
  int leader_pid_ = 0;
  int leader_status_ = 0;
};

}  // namespace kvhandoff::cluster
