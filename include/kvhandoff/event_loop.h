#pragma once

#include <memory>
#include <string>
#include <vector>

#include "kvhandoff/event.h"
#include "kvhandoff/runtime.h"

namespace kvhandoff {

class BlockPool;
class PagedCache;

/// docs/rdma.md describes `kRdma`, which has run only on a software device.
enum class Transport { kTcp, kRdma };

/// "tcp" or "rdma".
[[nodiscard]] std::string_view to_string(Transport transport);

struct RdmaOptions {
  /// NAME[:PORT[:GID_INDEX]], or several separated by commas, of which `rank` selects one. Empty
  /// means the active port that is nearest to `pci_address`, or else to the calling thread's CPUs.
  /// Among equally near ports the fastest are used, and `rank` selects one of those.
  std::string device{};
  /// That of the rank's accelerator, as sysfs writes it: "0000:3b:00.0". May be empty.
  std::string pci_address{};
  /// The index of this process among those of its host that use RDMA.
  std::size_t rank = 0;
  /// The traffic class of RoCE packets, which is four times the DSCP value.
  std::uint8_t traffic_class = 0;
  /// For each device and process. Further connections use TCP.
  std::size_t max_queue_pair_count = 8192;
};

struct EventLoopOptions {
  /// Carries payload. A connection uses RDMA if both ends select it and it works, and else TCP.
  Transport transport = Transport::kTcp;
  /// The TCP algorithm for data sockets. Empty means the host's default, except that connections
  /// over loopback use Reno, and that BBR replaces Reno only after loss or queueing. If
  /// the kernel refuses an algorithm, the host's default stays in force.
  std::string congestion_control{};
  /// The CPUs on which the I/O thread may run. Empty means those of all the process's threads, so
  /// that the thread does not inherit the one core to which OpenMP has pinned its creator. If the
  /// environment tells OpenMP to bind threads, the parent process's CPUs are added.
  std::vector<int> cpu_affinity{};
  /// Receives `lookup_failed`, `fast_path_degraded`, `rdma_connect`, `rdma_failover` and
  /// `task_failed` on the I/O thread.
  EventSink on_event = ignore_event;
  RdmaOptions rdma{};
  /// Further threads that write large TCP payload, with the same `cpu_affinity`. One thread sends 5
  /// to 10 GB/s. It is 0 by default because each write then costs two wake-ups. Set it if one
  /// source sends faster than that on several connections. See journal/send-threads.md.
  std::size_t send_thread_count = 0;
};

/// Starts one I/O thread and returns its runtime. Destroying the runtime, from another thread, runs
/// the tasks that were already posted and joins the thread. The thread blocks all asynchronous
/// signals, SIGPIPE included. It reports an exception from a task or callback as `task_failed`,
/// and continues. Throws std::exception if `options.transport` or `options.cpu_affinity` is
/// unavailable.
[[nodiscard]] std::unique_ptr<Runtime> start_event_loop(const EventLoopOptions& options = {});

/// Pins all of the memory for the RDMA device of `runtime`, until its last list is destroyed. Call
/// it at startup: otherwise the first `Offer::attach` or `Loader::start_load` does that, and uses
/// TCP if it fails. Does nothing with `Transport::kTcp`. Throws std::runtime_error if the memlock
/// limit is too low, and std::invalid_argument for a pool with `is_unpinned`.
void register_memory(Runtime& runtime, const BlockPool& pool);
void register_memory(Runtime& runtime, const PagedCache& cache);

/// How the payload of one source reaches a runtime.
struct PeerTransport {
  Address address;
  Transport transport = Transport::kTcp;
  /// Why RDMA has failed. Empty if it has not, or works again.
  std::string detail;
  /// The payload that has arrived by each transport since the source entered the list.
  std::uint64_t rdma_bytes = 0;
  std::uint64_t tcp_bytes = 0;
};

/// The sources to which loads on `runtimes` have a connection, or to which RDMA has failed lately,
/// ordered by address. One has `kRdma` if it does on each runtime that lists it. Runtimes with
/// `Transport::kTcp` list none.
[[nodiscard]] std::vector<PeerTransport> list_peer_transports(
    const std::vector<Runtime*>& runtimes);

}  // namespace kvhandoff
