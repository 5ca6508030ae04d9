// Every process of the program receives its signals synchronously, in its main thread.
#pragma once

#include <csignal>
#include <optional>
#include <string>

#include "kvhandoff/types.h"

namespace kvhandoff::os {

/// SIGTERM and SIGINT, which request a drain, and SIGQUIT, which requests an immediate exit.
[[nodiscard]] sigset_t get_stop_signals();
/// The stop signals and SIGUSR1, with which a launcher makes a node reset its connections.
[[nodiscard]] sigset_t get_node_signals();
/// Applies to the calling thread, and to the threads and children that it creates afterwards.
void block_signals(const sigset_t& signals);
/// Returns one of the blocked `signals`, or nothing after `timeout`. No timeout means forever.
[[nodiscard]] std::optional<int> wait_for_signal(const sigset_t& signals,
                                                 std::optional<Duration> timeout = std::nullopt);

/// Call it in a new child: it gets SIGKILL, even while stopped, when the thread that created it
/// ends. Exits if `parent_pid` has already ended. Async-signal-safe.
void set_parent_death_signal(int parent_pid);

/// Such as "exited with status 2" or "was killed by SIGKILL".
[[nodiscard]] std::string describe_exit(int wait_status);

}  // namespace kvhandoff::os
