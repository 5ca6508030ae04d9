// What a node tells its launcher. Each notification is one line on a pipe that the processes of a
// pod share, and is shorter than PIPE_BUF, so lines do not interleave.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace kvhandoff::cluster {

/// The descriptor of that pipe in a process that the launcher started.
inline constexpr int kNotificationDescriptor = 3;

struct Notification {
  /// The position in the process group: 0 for its leader, and the rank plus 1 for a rank.
  std::size_t member_index = 0;
  int pid = 0;
  bool is_ready = false;
};

/// Ignores errors: they mean that the launcher is gone, which kills this process.
void send_notification(const Notification& notification);
[[nodiscard]] std::optional<Notification> parse_notification(const std::string& line);

}  // namespace kvhandoff::cluster
