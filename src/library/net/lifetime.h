#pragma once

#include <memory>
#include <utility>

#include "kvhandoff/types.h"

namespace kvhandoff::net {

/// A member that lets code on the owner's thread find out whether the owner still exists.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  /// The result expires when the owner is destroyed.
  [[nodiscard]] std::weak_ptr<void> observe() const { return token_; }

  /// Returns a task that runs `task` only while the owner exists.
  [[nodiscard]] Task guard(Task task) const {
    return [observer = observe(), guarded_task = std::move(task)] {
      if (!observer.expired()) guarded_task();
    };
  }

 private:
  std::shared_ptr<void> token_ = std::make_shared<char>();
};

}  // namespace kvhandoff::net
