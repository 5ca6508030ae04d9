#include "tools/cluster/notification.h"

#include <fmt/format.h>
#include <unistd.h>

#include <sstream>
#include <tuple>

namespace kvhandoff::cluster {

void send_notification(const Notification& notification) {
  const std::string line = fmt::format("{} {} {:d}\n", notification.member_index, notification.pid,
                                       notification.is_ready);
  std::ignore = ::write(kNotificationDescriptor, line.data(), line.size());
}

std::optional<Notification> parse_notification(const std::string& line) {
  Notification notification;
  std::istringstream fields(line);
  fields >> notification.member_index >> notification.pid >> notification.is_ready;
  return fields && notification.pid > 1 ? std::optional(notification) : std::nullopt;
}

}  // namespace kvhandoff::cluster
