#pragma once

#include "gateway/instance.h"

namespace kvhandoff::gateway {

/// A dispatch that has had its first token, on a decode instance that can offer its prompt. It may
/// have ended since, and the agent then declines the offer.
struct RunningDispatch {
  [[nodiscard]] bool is_on(const Instance& instance) const {
    return !instance.get_hello().is_prefill() && instance.get_id() == instance_id;
  }

  policy::InstanceId instance_id = 0;
  std::uint64_t dispatch_id = 0;
};

}  // namespace kvhandoff::gateway
