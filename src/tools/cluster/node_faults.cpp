#include "tools/cluster/node_faults.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <filesystem>
#include <tuple>

#include "library/net/forwarding_runtime.h"
#include "os/file_descriptor.h"

namespace kvhandoff::cluster {
namespace {

class AliasRuntime final : public net::ForwardingRuntime {
 public:
  AliasRuntime(Runtime& inner, FaultTable table)
      : ForwardingRuntime(inner), table_(std::move(table)) {}

  std::unique_ptr<Stream> connect(const Address& address, Traffic traffic) override {
    return get_inner().connect(
        {address.host, table_.find_port_alias(address.port).value_or(address.port)}, traffic);
  }

  std::unique_ptr<Listener> listen(const Address& address, Traffic traffic,
                                   AcceptHandler on_accept) override {
    return get_inner().listen(address, traffic, std::move(on_accept));
  }

 private:
  FaultTable table_;
};

class ThrottledDevice final : public model::ComputeDevice {
 public:
  ThrottledDevice(std::unique_ptr<model::ComputeDevice> inner, FaultTable table,
                  std::uint32_t node_index)
      : inner_(std::move(inner)), table_(std::move(table)), node_index_(node_index) {}

  void submit(Duration cpu_time, Task kernel, Task on_done) override {
    inner_->submit(std::chrono::duration_cast<Duration>(cpu_time * get_slowdown()),
                   std::move(kernel), std::move(on_done));
  }

  void submit_step(Duration time, Task on_done) override {
    inner_->submit_step(std::chrono::duration_cast<Duration>(time * get_slowdown()),
                        std::move(on_done));
  }

 private:
  double get_slowdown() {
    table_.refresh_snapshot(snapshot_);
    double slowdown = 1;
    for (const FaultRule& rule : snapshot_.rules) {
      if (rule.action == FaultAction::kThrottleCompute && rule.target.contains(node_index_)) {
        slowdown = std::max(slowdown, rule.slowdown);
      }
    }
    return slowdown;
  }

  std::unique_ptr<model::ComputeDevice> inner_;
  FaultTable table_;
  std::uint32_t node_index_;
  FaultSnapshot snapshot_;
};

bool is_tcp_connection(const os::FileDescriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  return ::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
         info.tcpi_state == TCP_ESTABLISHED;
}

}  // namespace

std::unique_ptr<Runtime> create_alias_runtime(Runtime& inner, FaultTable table) {
  return std::make_unique<AliasRuntime>(inner, std::move(table));
}

std::unique_ptr<model::ComputeDevice> create_throttled_device(
    std::unique_ptr<model::ComputeDevice> inner, FaultTable table, std::uint32_t node_index) {
  return std::make_unique<ThrottledDevice>(std::move(inner), std::move(table), node_index);
}

void reset_tcp_connections() {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    // The duplicate keeps naming the same socket if an I/O thread closes the descriptor meanwhile.
    const os::FileDescriptor socket(
        ::fcntl(std::stoi(entry.path().filename()), F_DUPFD_CLOEXEC, 0));
    if (!is_tcp_connection(socket)) continue;
    // Connecting to AF_UNSPEC sends RST and leaves the descriptor open for its owner.
    const sockaddr no_address{.sa_family = AF_UNSPEC};
    std::ignore = ::connect(socket.get(), &no_address, sizeof(no_address));
  }
}

}  // namespace kvhandoff::cluster
