#pragma once

#include <pybind11/pybind11.h>

#include <memory>
#include <optional>
#include <vector>

#include "kvhandoff/blocks.h"

namespace kvhandoff::python {

/// Blocks inside Python buffers. While it exists, the buffers can be neither freed nor resized.
/// Create and destroy it with the GIL held. The factories throw ValueError on a bad layout.
class ExportedBlocks {
 public:
  static ExportedBlocks from_buffer(const pybind11::buffer& buffer, std::size_t block_bytes);
  static ExportedBlocks from_buffers(const std::vector<pybind11::buffer>& buffers);
  static ExportedBlocks from_pages(const std::vector<pybind11::buffer>& buffers,
                                   std::size_t block_bytes,
                                   const std::vector<std::int64_t>& block_indices);

  ExportedBlocks(ExportedBlocks&&) = default;

  [[nodiscard]] const BlockLayout& get_layout() const { return layout_; }
  /// The list is valid for as long as this object exists.
  [[nodiscard]] BlockList create_list() const { return {layout_, addresses_}; }
  /// Throws ValueError if a block is read-only, or overlaps another: the later block would then
  /// overwrite the earlier one after its checksum was verified.
  void validate_as_destination() const;

 private:
  struct ReleaseView {
    void operator()(Py_buffer* view) const;
  };

  ExportedBlocks() = default;
  MutableBytes export_buffer(const pybind11::buffer& buffer);

  BlockLayout layout_;
  std::vector<std::byte*> addresses_;
  std::vector<std::unique_ptr<Py_buffer, ReleaseView>> views_;
};

}  // namespace kvhandoff::python
