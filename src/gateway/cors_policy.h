#pragma once

#include <mutex>

#include "gateway/model_table.h"

namespace kvhandoff::gateway {

/// Answers browsers as the decode instances do, whose API servers use Starlette's `CORSMiddleware`.
/// A preflight names no model, so a request is allowed only if every instance allows it. CORS is
/// off until an instance states its options.
class CorsPolicy {
 public:
  /// Keeps the previous options while no usable instance states any.
  void update_options(const ModelTable& models);
  /// Any thread may call it. `request` must have an Origin header.
  [[nodiscard]] http::CorsAnswer create_answer(const http::Request& request) const;

 private:
  mutable std::mutex mutex_;
  /// Without duplicates.
  std::vector<proto::AgentMessage::Cors> options_;
};

}  // namespace kvhandoff::gateway
