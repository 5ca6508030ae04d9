#pragma once

#include <memory>
#include <vector>

#include "exported_tensor.h"

namespace kvhandoff::python {

/// A `PagedCache` with the tensors that it points into.
struct ExportedCache {
  std::vector<ExportedTensor> layers;
  PagedCache cache;
};

/// Blocks inside Python objects. While it exists, their memory is not freed. Create and destroy it
/// with the GIL held. The factories throw ValueError on a bad layout.
class ExportedBlocks {
 public:
  static ExportedBlocks from_buffer(const pybind11::object& buffer, std::size_t block_bytes);
  static ExportedBlocks from_buffers(const std::vector<pybind11::object>& buffers);
  static ExportedBlocks from_pages(const std::vector<pybind11::object>& buffers,
                                   std::size_t block_bytes,
                                   const std::vector<std::int64_t>& block_indices);
  static ExportedBlocks from_cache(std::shared_ptr<ExportedCache> cache,
                                   std::vector<std::int64_t> page_indices);

  [[nodiscard]] const BlockLayout& get_layout() const { return layout_; }
  /// The list is valid for as long as this object exists. It needs no GIL.
  [[nodiscard]] BlockList create_list() const;
  /// Throws ValueError if a block is read-only, or overlaps another: the later block would then
  /// overwrite the earlier one after its checksum was verified.
  void validate_as_destination() const;

 private:
  ExportedBlocks() = default;

  BlockLayout layout_;
  /// Either these two are set,
  std::vector<ExportedTensor> buffers_;
  std::vector<std::byte*> addresses_;
  /// or these two, whose blocks never overlap.
  std::shared_ptr<ExportedCache> cache_;
  std::vector<std::int64_t> page_indices_;
};

}  // namespace kvhandoff::python
