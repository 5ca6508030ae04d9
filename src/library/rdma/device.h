#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "library/rdma/device_selection.h"

namespace kvhandoff::rdma {

/// An open device and its protection domain. The event loops of a process share it, so memory is
/// pinned once for all of them. Thread-safe.
class Device {
 public:
  /// Use `open_port`.
  Device(const Verbs& verbs, ibv_device* device);

  [[nodiscard]] const Verbs& get_verbs() const { return verbs_; }
  [[nodiscard]] ibv_context* get_context() const { return context_.get(); }
  [[nodiscard]] ibv_pd* get_protection_domain() const { return protection_domain_.get(); }
  [[nodiscard]] const ibv_device_attr& get_attributes() const { return attributes_; }

  /// These two return the present state. They throw std::system_error.
  [[nodiscard]] ibv_port_attr query_port(std::uint8_t port_number) const;
  [[nodiscard]] std::vector<ibv_gid_entry> query_gids() const;

  /// The result counts as one queue pair of this process until it is destroyed. Throws
  /// std::runtime_error if `max_count` are in use.
  [[nodiscard]] std::shared_ptr<void> reserve_queue_pair(std::size_t max_count);

 private:
  const Verbs& verbs_;
  Handle<ibv_context> context_;
  Handle<ibv_pd> protection_domain_;
  ibv_device_attr attributes_{};
  std::atomic<std::size_t> queue_pair_count_ = 0;
};

/// One port of a device, with the options that its queue pairs use.
struct Port {
  std::shared_ptr<Device> device;
  PortName name;
  RdmaOptions options;
};

/// Opens the port that `options` select. Throws std::exception if there is none.
[[nodiscard]] Port open_port(const Verbs& verbs, const RdmaOptions& options);

}  // namespace kvhandoff::rdma
