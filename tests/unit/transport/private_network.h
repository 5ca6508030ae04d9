// A network namespace for one test, in which it may change addresses, firewall rules and sysctls.
#pragma once

#include <gtest/gtest.h>
#include <sched.h>

#include <cstdio>
#include <string>
#include <thread>

#include "kvhandoff/types.h"

namespace kvhandoff::transport {

/// A local address whose connections come from another local address, as if between two hosts.
inline constexpr const char* kRemoteHost = "192.0.2.1";

/// Runs a shell command in the calling thread's namespaces, and returns its output.
inline std::string run_command(const std::string& command) {
  std::string output;
  FILE* const pipe = ::popen(("PATH=$PATH:/usr/sbin:/sbin; " + command).c_str(), "r");
  for (int character = 0; (character = std::fgetc(pipe)) != EOF;) {
    output += static_cast<char>(character);
  }
  EXPECT_EQ(::pclose(pipe), 0) << command;
  return output;
}

/// Drops the incoming packets that match the nftables expression `match`.
inline void drop_packets(const std::string& match) {
  run_command("nft 'add rule inet test input " + match + " drop'");
}

/// Runs `test` on a thread with new network and mount namespaces. Threads that it starts inherit
/// them. Skips the test without the privilege.
inline void run_in_private_network(const Task& test) {
  std::thread([&test] {
    if (::unshare(CLONE_NEWNET | CLONE_NEWNS) != 0) GTEST_SKIP() << "namespaces need root";
    run_command(
        "mount --make-rprivate / && ip link set lo up && ip address add 192.0.2.2/32 dev lo && "
        "ip address add 192.0.2.1/32 dev lo && "
        "ip route replace table local local 192.0.2.1 dev lo src 192.0.2.2 && "
        "nft 'add table inet test; add chain inet test input { type filter hook input priority 0; "
        "}'");
    if (!testing::Test::HasFailure()) test();
  }).join();
}

}  // namespace kvhandoff::transport
