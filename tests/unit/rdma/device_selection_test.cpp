#include "library/rdma/device_selection.h"

#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <sched.h>
#include <unistd.h>

#include <fstream>

namespace kvhandoff::rdma {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

class PortSelection : public testing::Test {
 protected:
  ~PortSelection() override { fs::remove_all(sysfs_); }

  static void write_file(const fs::path& path, const std::string& text) {
    fs::create_directories(path.parent_path());
    std::ofstream(path) << text << '\n';
  }

  /// `pci_path` is relative to /sys/devices.
  void add_pci_device(const fs::path& link, const fs::path& pci_path, int numa_node) const {
    write_file(sysfs_ / "devices" / pci_path / "numa_node", std::to_string(numa_node));
    fs::create_directories(link.parent_path());
    fs::create_symlink(sysfs_ / "devices" / pci_path, link);
  }

  void add_port(const std::string& name, const fs::path& pci_path, int numa_node,
                const std::string& rate = "400 Gb/sec (4X NDR)") {
    const fs::path directory = sysfs_ / "class/infiniband" / name;
    add_pci_device(directory / "device", pci_path, numa_node);
    write_file(directory / "ports/1/rate", rate);
    ports_.push_back({name, 1, directory});
  }

  [[nodiscard]] std::string select_device(const RdmaOptions& options) const {
    return select_port(ports_, options, sysfs_).device_name;
  }

  const fs::path sysfs_ = testing::TempDir() + "kvhandoff-sysfs-" + std::to_string(::getpid());
  std::vector<PortCandidate> ports_;
};

TEST_F(PortSelection, PrefersThePciSwitchAndThenTheNumaNodeOfTheAccelerator) {
  add_port("a", "pci0000:10/0000:10:01.0/0000:11:00.0", 0);
  add_port("b", "pci0000:10/0000:10:02.0/0000:20:00.0/0000:21:00.0", 0);
  add_port("c", "pci0000:80/0000:80:01.0/0000:81:00.0", 1);
  const fs::path devices = sysfs_ / "bus/pci/devices";
  add_pci_device(devices / "0000:22:00.0", "pci0000:10/0000:10:02.0/0000:20:00.0/0000:22:00.0", 0);
  add_pci_device(devices / "0000:c1:00.0", "pci0000:c0/0000:c1:00.0", 1);
  EXPECT_EQ(select_device({.pci_address = "0000:22:00.0"}), "b");
  EXPECT_EQ(select_device({.pci_address = "0000:c1:00.0"}), "c");
  ports_[1].is_active = false;
  EXPECT_EQ(select_device({.pci_address = "0000:22:00.0"}), "a");
}

TEST_F(PortSelection, SpreadsRanksOverTheFastestPortsOnTheirNumaNode) {
  add_port("slow", "pci0000:10/0", 1, "25 Gb/sec (1X EDR)");
  add_port("remote", "pci0000:10/1", 0);
  add_port("second", "pci0000:10/2", 1);
  add_port("first", "pci0000:10/3", 1);
  write_file(sysfs_ / ("devices/system/node/node1/cpu" + std::to_string(::sched_getcpu())), "");
  EXPECT_EQ(select_device({.rank = 0}), "first");
  EXPECT_EQ(select_device({.rank = 1}), "second");
  EXPECT_EQ(select_device({.rank = 2}), "first");
}

TEST_F(PortSelection, RankSelectsOneOfTheNamedPortsEvenIfItIsDown) {
  ports_ = {{"a", 1}, {"a", 2, {}, false}, {"b", 1}};
  EXPECT_EQ(select_device({.device = "b,a:2:3"}), "b");
  const PortName port = select_port(ports_, {.device = "b,a:2:3", .rank = 3}, sysfs_);
  EXPECT_EQ(std::tie(port.device_name, port.port_number, port.gid_index), std::tuple("a", 2, 3));
}

TEST_F(PortSelection, RejectsAMalformedNameAndAHostWithoutDevices) {
  for (const char* device : {",", "a,", ":1", "a:", "a:x", "a:256", "a::1", "a:1:2:3"}) {
    EXPECT_THROW(std::ignore = parse_port_names(device), std::invalid_argument) << device;
  }
  EXPECT_THAT([&] { return select_device({}); },
              ThrowsMessage<std::runtime_error>(HasSubstr("no InfiniBand or RoCE device")));
}

TEST(GidSelection, PrefersARoutableAddressOfThePort) {
  std::vector<ibv_gid_entry> entries;
  const auto add_entry = [&](const char* address, ibv_gid_type type, std::uint32_t port_number) {
    const auto index = static_cast<std::uint32_t>(entries.size());
    entries.push_back({.gid_index = index, .port_num = port_number, .gid_type = type});
    ::inet_pton(AF_INET6, address, entries.back().gid.raw);
    return select_gid(entries, {"a", 1}).gid_index;
  };
  EXPECT_EQ(add_entry("::ffff:192.0.2.1", IBV_GID_TYPE_ROCE_V1, 1), 0);
  EXPECT_EQ(add_entry("fe80::1", IBV_GID_TYPE_ROCE_V2, 1), 1);
  EXPECT_EQ(add_entry("2001:db8::1", IBV_GID_TYPE_ROCE_V2, 1), 2);
  EXPECT_EQ(add_entry("::ffff:192.0.2.2", IBV_GID_TYPE_ROCE_V2, 2), 2);
  EXPECT_EQ(add_entry("::ffff:192.0.2.1", IBV_GID_TYPE_ROCE_V2, 1), 4);
  EXPECT_EQ(select_gid(entries, {"a", 1, 1}).gid_index, 1);
  EXPECT_THROW(std::ignore = select_gid(entries, {"a", 1, 3}), std::runtime_error);
}

}  // namespace
}  // namespace kvhandoff::rdma
