// What one client request received.
#pragma once

#include <boost/static_string/static_string.hpp>
#include <cstdint>
#include <optional>
#include <string_view>

namespace kvhandoff::bench {

/// docs/run-record.md defines these.
enum class Outcome : std::uint8_t {
  kFailed,
  kCompleted,
  kRefused,
  kRejected,
  kCancelled,
  kDisconnected,
  kTimedOut,
};

/// Holds no pointers, because worker processes write it into shared memory.
struct Response {
  Outcome outcome = Outcome::kFailed;
  int status = 0;
  std::size_t gateway_index = 0;
  /// When the request was due. Empty if it was not sent.
  std::optional<double> sent_ms;
  std::optional<double> send_lag_ms;
  std::optional<double> first_token_ms;
  double end_ms = 0;
  std::uint32_t token_count = 0;
  std::uint32_t sequence_error_count = 0;
  /// XXH64 of all text received, with seed 0.
  std::uint64_t text_hash = 0;
  std::optional<double> max_token_gap_ms;
  std::optional<double> p99_token_gap_ms;
  std::optional<int> retry_after_s;
  boost::static_string<23> path;
  boost::static_string<79> pod;
  boost::static_string<239> error;
};

/// Copies as much of `text` as fits, with '?' for each byte that is not printable ASCII. Headers
/// and truncated messages need not be valid UTF-8, and the record has to be.
template <std::size_t Capacity>
void assign_printable_text(boost::static_string<Capacity>& field, std::string_view text) {
  field.clear();
  for (const char byte : text.substr(0, Capacity)) {
    field.push_back(byte >= ' ' && byte <= '~' ? byte : '?');
  }
}

}  // namespace kvhandoff::bench
