#include "tools/transfer_bench/shared_state.h"

#include <algorithm>
#include <random>
#include <stdexcept>
#include <vector>

namespace kvhandoff::transfer_bench {

SharedState::SharedState(const Settings& settings)
    : settings_(settings),
      run_seed_(std::random_device{}()),
      tickets_(settings.pair_count * (settings.handoffs_per_round + settings.background_count) *
               settings.rank_count),
      intervals_((settings.round_count + 1) * settings.pair_count * settings.handoffs_per_round) {
  pthread_barrierattr_t attributes;
  pthread_barrierattr_init(&attributes);
  pthread_barrierattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_barrier_init(&totals_.barrier, &attributes,
                       static_cast<unsigned>(settings.pair_count * (settings.rank_count + 1)));
  pthread_barrierattr_destroy(&attributes);
}

void SharedState::wait_at_barrier() const {
  pthread_barrier_wait(&totals_.barrier);
}

std::span<SharedState::TicketSlot> SharedState::get_ticket_slots(std::size_t pair_index,
                                                                 std::size_t offer_index) const {
  const std::size_t offer_count = settings_.handoffs_per_round + settings_.background_count;
  return tickets_.get_elements().subspan(
      (pair_index * offer_count + offer_index) * settings_.rank_count, settings_.rank_count);
}

void SharedState::store_ticket(std::size_t pair_index, std::size_t offer_index, std::size_t rank,
                               const Ticket& ticket) const {
  TicketSlot& slot = get_ticket_slots(pair_index, offer_index)[rank];
  const std::string bytes = ticket.to_bytes();
  if (bytes.size() > slot.bytes.size()) throw std::length_error("a ticket exceeds its slot");
  slot.size = bytes.copy(slot.bytes.data(), slot.bytes.size());
}

Ticket SharedState::load_ticket(std::size_t pair_index, std::size_t offer_index) const {
  std::vector<Ticket> tickets;
  for (const TicketSlot& slot : get_ticket_slots(pair_index, offer_index)) {
    tickets.push_back(Ticket::from_bytes({slot.bytes.data(), slot.size}));
  }
  return Ticket::merge(tickets);
}

std::uint64_t SharedState::get_block_seed(std::size_t round_index, std::size_t pair_index,
                                          std::size_t handoff_index,
                                          std::size_t block_index) const {
  const std::size_t handoff_number =
      (round_index * settings_.pair_count + pair_index) * settings_.handoffs_per_round +
      handoff_index;
  return run_seed_ + handoff_number * kMaxBlockCount + block_index;
}

std::span<LoadInterval> SharedState::get_intervals(std::size_t round_index) const {
  const std::size_t load_count = settings_.pair_count * settings_.handoffs_per_round;
  return intervals_.get_elements().subspan(round_index * load_count, load_count);
}

void SharedState::add_usage(std::size_t round_index, const Result& usage) const {
  if (round_index == 0) return;
  totals_.verified_bytes += usage.verified_bytes;
  totals_.transfer_cpu_nanoseconds += usage.transfer_cpu_time.count();
  totals_.publish_cpu_nanoseconds += usage.publish_cpu_time.count();
}

Result SharedState::get_result() const {
  Result result{.verified_bytes = totals_.verified_bytes,
                .transfer_cpu_time = Duration(totals_.transfer_cpu_nanoseconds),
                .publish_cpu_time = Duration(totals_.publish_cpu_nanoseconds)};
  const std::size_t load_count = settings_.pair_count * settings_.handoffs_per_round;
  add_load_times(intervals_.get_elements().subspan(load_count, settings_.round_count * load_count),
                 load_count, result);
  return result;
}

}  // namespace kvhandoff::transfer_bench
