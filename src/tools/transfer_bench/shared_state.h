// What the benchmark's processes share, in memory that is mapped before they fork.
#pragma once

#include <pthread.h>

#include <array>
#include <atomic>
#include <span>

#include "kvhandoff/ticket.h"
#include "os/shared_array.h"
#include "tools/transfer_bench/handoff_memory.h"
#include "tools/transfer_bench/transfer_bench.h"

namespace kvhandoff::transfer_bench {

/// Round 0 is the warm-up. In each round, all processes meet at the barrier after the sources have
/// produced their offers, and again after the transfers. So producing and verifying the bytes
/// never competes with the timed part.
class SharedState {
 public:
  explicit SharedState(const Settings& settings);

  void wait_at_barrier() const;

  /// Offers are numbered with the measured handoffs first and the background ones after them.
  void store_ticket(std::size_t pair_index, std::size_t offer_index, std::size_t rank,
                    const Ticket& ticket) const;
  /// Returns the merged ticket of all ranks.
  [[nodiscard]] Ticket load_ticket(std::size_t pair_index, std::size_t offer_index) const;

  /// Differs for every run, and for every block of every handoff in it.
  [[nodiscard]] std::uint64_t get_block_seed(std::size_t round_index, std::size_t pair_index,
                                             std::size_t handoff_index,
                                             std::size_t block_index) const;

  /// The loads of one round, ordered by pair and then by handoff.
  [[nodiscard]] std::span<LoadInterval> get_intervals(std::size_t round_index) const;
  /// Adds a process's share to the totals, unless the round is the warm-up.
  void add_usage(std::size_t round_index, const Result& usage) const;
  /// Call it after every process has exited.
  [[nodiscard]] Result get_result() const;

 private:
  struct Totals {
    pthread_barrier_t barrier;
    std::atomic<std::size_t> verified_bytes;
    std::atomic<Duration::rep> transfer_cpu_nanoseconds;
    std::atomic<Duration::rep> publish_cpu_nanoseconds;
  };
  struct TicketSlot {
    std::size_t size;
    std::array<char, 504> bytes;
  };

  [[nodiscard]] std::span<TicketSlot> get_ticket_slots(std::size_t pair_index,
                                                       std::size_t offer_index) const;

  Settings settings_;
  std::uint64_t run_seed_;
  os::SharedArray<Totals> totals_memory_{1};
  Totals& totals_ = totals_memory_.get_elements().front();
  os::SharedArray<TicketSlot> tickets_;
  os::SharedArray<LoadInterval> intervals_;
};

}  // namespace kvhandoff::transfer_bench
