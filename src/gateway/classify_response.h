// Decides what a decode instance's HTTP response means. The functions are pure, and contain the
// gateway's knowledge of how vLLM reports errors.
#pragma once

#include "gateway/openai/output_filter.h"
#include "http/message.h"

namespace kvhandoff::gateway {

/// How far one attempt has got at its decode instance. It returns to an earlier
/// state only when it is sent to another instance.
enum class AttemptState {
  /// The request has been sent to the instance's API.
  kDispatched,
  /// The engine has the accepted request, which waits for room in the agent's queue.
  kQueued,
  /// The agent has reported that the engine has the request, and room for it.
  kArrived,
  /// The agent has been sent the source of the KV state, so it may have admitted the request.
  kAssigned,
  /// The agent has reported the first token.
  kGenerating,
};

/// What is known of one attempt's response. The first four fields are as in `http::Exchange`.
struct ResponseState {
  const http::Response& response;
  bool is_complete = false;
  std::string_view error{};
  bool is_connection_refused = false;
  AttemptState attempt_state = AttemptState::kDispatched;
  /// The agent's latest report says that the engine does not have the request.
  bool is_absent = false;
  bool is_streaming = false;
  /// The client has received a part of its stream, and therefore its status.
  bool has_delivered_output = false;
};

struct ResponseVerdict {
  enum class Kind {
    /// More of the response, or a report of the agent, must arrive first.
    kPending,
    /// The body may be parsed. `classify_output` decides on the result.
    kOutput,
    kCompleted,
    /// The instance has no capacity, and has not admitted the request.
    kRefused,
    /// The request exceeds the instance's memory. A larger instance may accept it.
    kTooLarge,
    /// The API server has rejected the request before the engine had it.
    kInvalid,
    /// The engine has taken the request, and its API server has rejected the generated output, such
    /// as tool arguments that are no JSON object. A single instance would give the client this
    /// answer.
    kInvalidOutput,
    /// A body with status 200 has an error that stands for status 400. `detail` is that error.
    kInvalidEvent,
    /// A client error, such as 404, that the settings of this instance alone can cause.
    kUnconfirmedError,
    /// Status 500, which either the request or the instance can cause.
    kInternalError,
    /// A stream's error event stands for status 500. `detail` is the body for that status.
    kInternalErrorEvent,
    /// The instance has failed or is unreachable. Another instance may succeed.
    kLost,
    /// The attempt has contradicted the delivered output.
    kDiverged,
  };

  Kind kind = Kind::kPending;
  /// Describes the failure, with the instance as its subject.
  std::string detail{};
  /// False if the request cannot have made the instance fail.
  bool may_be_cause = true;
};

/// Whether it is vLLM's answer at `--max-num-queued-reqs` or `--max-num-queued-tokens`.
[[nodiscard]] bool is_queue_overflow(const http::Response& response);
/// Classifies the status and the connection.
[[nodiscard]] ResponseVerdict classify_response(const ResponseState& state);
/// Classifies the parsed body of a `kOutput` response. `state` dates from before the parsing.
[[nodiscard]] ResponseVerdict classify_output(const OutputStatus& output,
                                              const ResponseState& state);

}  // namespace kvhandoff::gateway
