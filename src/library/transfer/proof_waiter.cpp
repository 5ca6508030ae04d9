#include "library/transfer/proof_waiter.h"

#include <algorithm>

#include "library/timeouts.h"

namespace kvhandoff::transfer {
namespace {

bool has_proof(const ProofWaiter::Read& read) {
  return find_release_proof(read.state).has_value();
}

bool needs_revocation(const ProofWaiter::Read& read) {
  return read.state.is_revocable && !has_proof(read);
}

}  // namespace

void ProofWaiter::add_stream(std::unique_ptr<Stream> stream, std::vector<Read> reads) {
  poll_entry(
      entries_.insert(entries_.end(), {std::move(stream), std::move(reads), runtime_.create_timer(),
                                       timeouts::kMinProofPollDelay}),
      /*is_first_poll=*/true);
}

bool ProofWaiter::update_states(Entry& entry) {
  if (std::ranges::none_of(entry.reads, needs_revocation)) return false;
  if (!entry.stream->revoke_payload()) return true;
  for (Read& read : entry.reads) read.state.is_revoked = true;
  return false;
}

void ProofWaiter::poll_entry(std::list<Entry>::iterator entry, bool is_first_poll) {
  const bool is_waiting = update_states(*entry);
  // No write may follow a release, and a stream can have writes in progress.
  if (!is_waiting) entry->stream.reset();
  for (const Read& read : entry->reads) {
    if (is_first_poll || has_proof(read)) read.on_state(read.state);
  }
  std::erase_if(entry->reads, has_proof);
  if (!is_waiting) {
    entries_.erase(entry);
    return;
  }
  if (is_first_poll) {
    entry->stream->wait_readable([] {});
    entry->stream->wait_writable([] {});
  }
  entry->poll_timer->start(entry->poll_delay,
                           [this, entry] { poll_entry(entry, /*is_first_poll=*/false); });
  entry->poll_delay = std::min(2 * entry->poll_delay, timeouts::kMaxProofPollDelay);
}

}  // namespace kvhandoff::transfer
