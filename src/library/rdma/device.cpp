#include "library/rdma/device.h"

#include <fmt/format.h>

#include <map>
#include <mutex>
#include <stdexcept>
#include <tuple>

namespace kvhandoff::rdma {
namespace {

std::shared_ptr<Device> open_shared_device(const Verbs& verbs, ibv_device* device) {
  static std::mutex mutex;
  static std::map<std::tuple<pid_t, const Verbs*, std::string>, std::weak_ptr<Device>> open_devices;
  const std::scoped_lock lock(mutex);
  std::weak_ptr<Device>& entry = open_devices[{::getpid(), &verbs, device->name}];
  std::shared_ptr<Device> shared_device = entry.lock();
  if (!shared_device) entry = shared_device = std::make_shared<Device>(verbs, device);
  return shared_device;
}

}  // namespace

Device::Device(const Verbs& verbs, ibv_device* device)
    : verbs_(verbs),
      context_(create_handle(verbs.open_device(device), verbs.close_device, "ibv_open_device")),
      protection_domain_(
          create_handle(verbs.alloc_pd(context_.get()), verbs.dealloc_pd, "ibv_alloc_pd")) {
  check_result(verbs.query_device(context_.get(), &attributes_), "ibv_query_device");
}

ibv_port_attr Device::query_port(std::uint8_t port_number) const {
  // The exported function fills the leading fields, which include every one that is used here.
  ibv_port_attr attributes{.max_mtu = IBV_MTU_256, .active_mtu = IBV_MTU_256};
  check_result(verbs_.query_port(context_.get(), port_number,
                                 reinterpret_cast<_compat_ibv_port_attr*>(&attributes)),
               "ibv_query_port");
  return attributes;
}

std::vector<ibv_gid_entry> Device::query_gids() const {
  std::vector<ibv_gid_entry> entries;
  for (int port_number = 1; port_number <= attributes_.phys_port_cnt; ++port_number) {
    entries.resize(entries.size() + query_port(port_number).gid_tbl_len);
  }
  const ssize_t entry_count = verbs_.query_gid_table(context_.get(), entries.data(), entries.size(),
                                                     /*flags=*/0, sizeof(ibv_gid_entry));
  check_result(entry_count < 0 ? static_cast<int>(-entry_count) : 0, "ibv_query_gid_table");
  entries.resize(entry_count);
  return entries;
}

std::shared_ptr<void> Device::reserve_queue_pair(std::size_t max_count) {
  const bool is_within_limit = ++queue_pair_count_ <= max_count;
  std::shared_ptr<void> reservation(this, [](Device* device) { --device->queue_pair_count_; });
  if (is_within_limit) return reservation;
  throw std::runtime_error(
      fmt::format("the process has max_queue_pair_count ({}) queue pairs", max_count));
}

Port open_port(const Verbs& verbs, const RdmaOptions& options) {
  // The list is null on a kernel without RDMA support.
  const std::unique_ptr<ibv_device*[], void (*)(ibv_device**)> list(verbs.get_device_list(nullptr),
                                                                    verbs.free_device_list);
  std::map<std::string, std::shared_ptr<Device>> devices;
  std::vector<PortCandidate> candidates;
  std::string errors;
  for (std::size_t index = 0; list && list[index] != nullptr; ++index) {
    ibv_device* const entry = list[index];
    // iWARP needs a connection manager, and EFA has no reliable connections.
    if (entry->transport_type != IBV_TRANSPORT_IB) continue;
    try {
      const Device& device = *(devices[entry->name] = open_shared_device(verbs, entry));
      for (int number = 1; number <= device.get_attributes().phys_port_cnt; ++number) {
        candidates.push_back({entry->name, static_cast<std::uint8_t>(number), entry->ibdev_path,
                              device.query_port(number).state == IBV_PORT_ACTIVE});
      }
    } catch (const std::system_error& error) {
      // A container may list devices that are assigned to others.
      errors += fmt::format("; {}: {}", entry->name, error.what());
    }
  }
  try {
    const PortName name = select_port(std::move(candidates), options);
    const std::shared_ptr<Device>& device = devices.at(name.device_name);
    // A port that is down may get its GIDs later.
    if (name.gid_index && device->query_port(*name.port_number).state == IBV_PORT_ACTIVE) {
      std::ignore = select_gid(device->query_gids(), name);
    }
    return {device, name, options};
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(error.what() + errors);
  }
}

}  // namespace kvhandoff::rdma
