#pragma once

#include <boost/describe/class.hpp>
#include <cstdint>
#include <string>

namespace kvhandoff::serving {

/// A gateway's view of one engine instance. Its figures cover the requests of all gateways.
struct InstanceStatus {
  /// "prefill" or "decode".
  std::string role;
  std::string model;
  /// The pod of a prefill instance.
  std::string name;
  std::string api_address;
  /// "available", "degraded", "full", "draining", "stalled" or "unavailable".
  std::string state;
  /// The wait of a new prefill.
  std::uint64_t queue_ms = 0;
  /// The recent prefill time of 1,000 tokens, or 0 if it has measured none.
  std::uint64_t prefill_ms = 0;
  /// The others are for decode instances. The first counts the requests with a first token.
  std::uint64_t running_count = 0;
  std::uint64_t pending_count = 0;
  std::uint64_t step_ms = 0;
  std::uint64_t cache_percent = 0;
};
BOOST_DESCRIBE_STRUCT(InstanceStatus, (),
                      (role, model, name, api_address, state, queue_ms, prefill_ms, running_count,
                       pending_count, step_ms, cache_percent))

}  // namespace kvhandoff::serving
