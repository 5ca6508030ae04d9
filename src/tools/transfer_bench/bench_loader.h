// The loading side of the benchmark, on one host or between two.
#pragma once

#include <future>
#include <optional>
#include <span>

#include "kvhandoff/loader.h"
#include "tools/transfer_bench/handoff_memory.h"

namespace kvhandoff::transfer_bench {

class BenchLoader {
 public:
  struct Load {
    LoadId id;
    std::future<LoadResult> result;
  };

  /// `settings` and `memory` outlive it.
  BenchLoader(const Settings& settings, HandoffMemory& memory, const std::string& secret = {});

  /// `interval` outlives the load.
  [[nodiscard]] Load start_load(const Ticket& ticket, BlockList destination,
                                LoadInterval& interval);
  void cancel_load(LoadId load_id) { loader_->cancel_load(load_id); }
  /// Loads the handoffs of one round. Throws std::runtime_error if one falls back.
  [[nodiscard]] std::vector<BlockList> load_handoffs(
      const std::function<Ticket(std::size_t handoff_index)>& get_ticket,
      std::span<LoadInterval> intervals);

  // With the RDMA transport, these two throw std::runtime_error rather than measure TCP.

  /// Call it after the warm-up round. It waits for the links of that round's connections.
  void wait_for_transport();
  /// Checks that no payload has used TCP since then.
  void require_transport() const;

 private:
  [[nodiscard]] std::vector<PeerTransport> list_peers() const;

  const Settings& settings_;
  HandoffMemory& memory_;
  std::vector<std::unique_ptr<Runtime>> runtimes_;
  std::vector<Runtime*> runtime_pointers_;
  std::optional<Loader> loader_;
  std::uint64_t warm_up_tcp_bytes_ = 0;
};

/// Throws std::runtime_error if the load has fallen back.
[[nodiscard]] BlockList take_blocks(LoadResult result);

/// Compares every byte with `fill_block` of `first_seed` plus the block's index, independently of
/// the library's checksums. Returns their number, or throws std::runtime_error.
[[nodiscard]] std::size_t verify_handoff(const BlockList& blocks, std::uint64_t first_seed);

}  // namespace kvhandoff::transfer_bench
