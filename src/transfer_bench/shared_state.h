// What the benchmark's processes share, in memory that is mapped before they fork.
#pragma once

#include <pthread.h>
#include <sys/mman.h>

#include <array>
#include <atomic>
#include <memory>
#include <span>

#include "kvhandoff/ticket.h"
#include "transfer_bench/handoff_memory.h"
#include "transfer_bench/transfer_bench.h"

namespace kvhandoff::transfer_bench {

/// Zero-initialized elements that stay shared after a fork.
template <typename Element>
class SharedArray {
 public:
  explicit SharedArray(std::size_t size)
      : memory_(map_memory(size * sizeof(Element), MAP_SHARED)), size_(size) {}

  [[nodiscard]] std::span<Element> get_elements() const {
    return {reinterpret_cast<Element*>(memory_.get()), size_};
  }
  Element& operator[](std::size_t index) const { return get_elements()[index]; }

 private:
  std::shared_ptr<std::byte> memory_;
  std::size_t size_;
};

struct LoadInterval {
  TimePoint start;
  TimePoint end;
};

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
  SharedArray<Totals> totals_{1};
  SharedArray<TicketSlot> tickets_;
  SharedArray<LoadInterval> intervals_;
};

}  // namespace kvhandoff::transfer_bench
