#pragma once

#include <boost/interprocess/anonymous_shared_memory.hpp>
#include <boost/interprocess/mapped_region.hpp>
#include <memory>
#include <span>
#include <type_traits>

namespace kvhandoff::os {

/// Value-initialized elements that this process shares with the children that it forks later.
template <typename T>
class SharedArray {
  static_assert(std::is_trivially_destructible_v<T>, "T must not own memory of one process");

 public:
  /// `size` is at least 1.
  explicit SharedArray(std::size_t size)
      : region_(boost::interprocess::anonymous_shared_memory(size * sizeof(T))),
        elements_(static_cast<T*>(region_.get_address()), size) {
    std::uninitialized_value_construct(elements_.begin(), elements_.end());
  }

  [[nodiscard]] std::span<T> get_elements() const { return elements_; }

 private:
  boost::interprocess::mapped_region region_;
  std::span<T> elements_;
};

}  // namespace kvhandoff::os
