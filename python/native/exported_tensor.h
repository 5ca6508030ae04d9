#pragma once

#include <pybind11/pybind11.h>

#include <memory>
#include <string>

#include "kvhandoff/paged_cache.h"

namespace kvhandoff::python {

/// The host memory of an object that has the buffer protocol or DLPack. While it exists, the memory
/// is not freed. Create and destroy it with the GIL held.
class ExportedTensor {
 public:
  /// Throws TypeError if `object` has neither protocol, and ValueError if it holds Python objects
  /// or is in device memory.
  explicit ExportedTensor(const pybind11::handle& object);

  /// Its `page_axis` is 0.
  [[nodiscard]] const CacheLayer& get_view() const { return view_; }
  [[nodiscard]] bool is_read_only() const { return is_read_only_; }
  /// Throws ValueError unless it is C-contiguous.
  [[nodiscard]] MutableBytes get_contiguous_bytes() const;
  /// Like "(2, 64, 16)".
  [[nodiscard]] std::string format_shape() const;

 private:
  void export_buffer(const pybind11::handle& object);
  void export_dlpack(const pybind11::handle& object);

  CacheLayer view_;
  bool is_read_only_ = false;
  std::shared_ptr<void> owner_;
};

}  // namespace kvhandoff::python
