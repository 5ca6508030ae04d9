// Why a gateway ends a request with an error.
#pragma once

#include <array>
#include <string_view>

namespace kvhandoff::serving {

/// `name` is the `detail` of the `finish` event and a metric label. docs/metrics.md lists them.
struct Cause {
  std::string_view name;
  std::string_view description;
};

namespace causes {

// These have status 429.
inline constexpr Cause kPrefillQueue{"prefill_queue", "the prefill instances' queues are too long"};
inline constexpr Cause kLocalPrefillQueue{
    "local_prefill_queue", "the prompt has no prefill instance, and local prefill would be late"};
inline constexpr Cause kDecodeMemory{"decode_memory",
                                     "the decode instances' KV cache or staging memory is full"};
inline constexpr Cause kDecodeStreams{"decode_streams",
                                      "the decode instances run their maximum number of sequences"};
inline constexpr Cause kDecodeAdapters{
    "decode_adapters", "the decode instances run their maximum number of other LoRA adapters"};
inline constexpr Cause kDecodeReserve{
    "decode_reserve", "no decode instance could meet the deadline after a prefill host's loss"};
inline constexpr Cause kDecodeCapacity{"decode_capacity", "no decode instance has room"};
inline constexpr Cause kGatewayHold{
    "gateway_hold", "the gateway holds requests, because first tokens are later than predicted"};
inline constexpr Cause kAdmissionTimeout{"admission_timeout",
                                         "no decode instance admitted it before its deadline"};

inline constexpr Cause kNoDecodeInstance{"no_decode_instance", "no decode instance is available"};
inline constexpr Cause kShuttingDown{"shutting_down", "the gateway exits"};

inline constexpr Cause kInvalidRequest{"invalid_request", "the engine found the request invalid"};
inline constexpr Cause kTooLarge{"too_large", "it fits on no decode instance"};
inline constexpr Cause kTimeoutTooShort{"timeout_too_short",
                                        "an idle fleet could not meet its timeout"};

inline constexpr Cause kDeadline{"deadline", "its deadline passed"};
inline constexpr Cause kDecodeLost{"decode_lost",
                                   "its decode instance failed, and no other could continue it"};
inline constexpr Cause kRepeatedCrash{"repeated_crash",
                                      "two decode instances crashed at the same point of it"};
inline constexpr Cause kDiverged{"diverged",
                                 "the moved stream did not repeat the delivered output"};
inline constexpr Cause kEngineError{"engine_error", "every instance answered with status 500"};

inline constexpr std::array kRefusals{kPrefillQueue,     kLocalPrefillQueue, kDecodeMemory,
                                      kDecodeStreams,    kDecodeAdapters,    kDecodeReserve,
                                      kDecodeCapacity,   kGatewayHold,       kAdmissionTimeout,
                                      kNoDecodeInstance, kShuttingDown};
inline constexpr std::array kRejections{kInvalidRequest, kTooLarge, kTimeoutTooShort};
inline constexpr std::array kFailures{kDeadline, kDecodeLost,  kRepeatedCrash,
                                      kDiverged, kEngineError, kShuttingDown};

}  // namespace causes
}  // namespace kvhandoff::serving
