#pragma once

#include <deque>
#include <map>
#include <optional>

#include "library/transfer/progress_monitor.h"
#include "library/transfer/send_connection.h"

namespace kvhandoff::transfer {

/// A ticket from `Ticket::create` can reach a consumer before its offer exists. This class keeps
/// the reads that wait for such an offer, and the recent capabilities for which none should wait.
class EarlyReads {
 public:
  struct Read {
    SendConnection* connection;
    proto::ConsumerMessage::Read message;
  };

  /// A read waits for `options.offer_timeout`, or until `progress_counter` has been constant for
  /// `options.progress_timeout`.
  EarlyReads(Runtime& runtime, const ProgressCounter& progress_counter,
             const SourceOptions& options)
      : runtime_(runtime), progress_counter_(progress_counter), options_(options) {}

  /// Returns false if the read cannot wait: its offer is closed or has another read, or too many
  /// reads wait.
  [[nodiscard]] bool add_read(const Capability& capability, Read read);
  [[nodiscard]] std::optional<Read> take_read(const Capability& capability);
  /// Drops the read `read_id` of `connection`, or all of its reads, and declines their offers.
  void remove_reads(const SendConnection& connection, std::optional<std::uint64_t> read_id);

  /// The offer was released, or declined before it existed. Only the first call counts.
  void mark_closed(const Capability& capability, bool is_declined);
  /// The offer is being created. Returns whether a consumer has declined it already.
  [[nodiscard]] bool mark_open(const Capability& capability);

 private:
  struct Entry {
    Read read;
    std::uint64_t progress_count;
    /// On the observed clock of `timer`, which excludes a pause of this process.
    TimePoint deadline;
    std::unique_ptr<net::SilenceTimer> timer;
  };

  /// A ticket is read once, so the end of its read declines the offer that is still to come.
  void end_read(const Capability& capability);
  void check_timeouts(const Capability& capability, Duration idle_time);

  Runtime& runtime_;
  const ProgressCounter& progress_counter_;
  const SourceOptions& options_;
  std::map<Capability, Entry> reads_;
  /// The value says whether the offer was declined before it existed.
  std::map<Capability, bool> closed_offers_;
  /// The oldest first.
  std::deque<Capability> closing_order_;
};

}  // namespace kvhandoff::transfer
