#include "exported_blocks.h"

#include <algorithm>
#include <variant>

#include "bindings.h"

namespace kvhandoff::python {
namespace {

/// `from_pages` indexes the first axis. If a block were only part of one of its entries, as in a
/// layer of shape (2, pages, ...), an index would select bytes of other pages.
void require_whole_entries(const ExportedTensor& buffer, std::size_t block_bytes) {
  const std::vector<std::int64_t>& shape = buffer.get_view().shape;
  const auto first_axis = std::ranges::find_if(shape, [](std::int64_t size) { return size > 1; });
  if (shape.end() - first_axis < 2) return;
  const std::size_t entry_bytes = buffer.get_contiguous_bytes().size() / *first_axis;
  if (entry_bytes == 0 || block_bytes % entry_bytes != 0) {
    throw py::value_error(fmt::format(
        "a buffer with shape {} has {} bytes for each index of its first axis, but block_bytes is "
        "{}; use PagedCache with a page_axis, or flatten the buffer",
        buffer.format_shape(), entry_bytes, block_bytes));
  }
}

using PageAxes = std::variant<std::size_t, std::vector<std::size_t>>;

std::shared_ptr<ExportedCache> create_cache(const std::vector<py::object>& layers,
                                            const PageAxes& page_axis,
                                            std::optional<std::size_t> block_bytes) {
  const auto* shared_axis = std::get_if<std::size_t>(&page_axis);
  const std::vector<std::size_t> page_axes =
      shared_axis != nullptr ? std::vector(layers.size(), *shared_axis) : std::get<1>(page_axis);
  if (page_axes.size() != layers.size()) {
    throw py::value_error(
        fmt::format("page_axis has {} entries for {} layers", page_axes.size(), layers.size()));
  }
  std::vector<ExportedTensor> tensors(layers.begin(), layers.end());
  std::vector<CacheLayer> views;
  for (std::size_t index = 0; index < layers.size(); ++index) {
    views.emplace_back(tensors[index].get_view()).page_axis = page_axes[index];
  }
  return std::make_shared<ExportedCache>(
      ExportedCache{std::move(tensors), PagedCache(views, block_bytes)});
}

}  // namespace

ExportedBlocks ExportedBlocks::from_buffer(const py::object& buffer, std::size_t block_bytes) {
  ExportedBlocks blocks;
  const MutableBytes memory = blocks.buffers_.emplace_back(buffer).get_contiguous_bytes();
  blocks.layout_ = {.block_bytes = block_bytes, .total_bytes = memory.size()};
  blocks.layout_.validate();
  for (std::size_t offset = 0; offset < memory.size(); offset += block_bytes) {
    blocks.addresses_.push_back(&memory[offset]);
  }
  return blocks;
}

ExportedBlocks ExportedBlocks::from_buffers(const std::vector<py::object>& buffers) {
  ExportedBlocks blocks;
  BlockLayout& layout = blocks.layout_;
  for (std::size_t index = 0; index < buffers.size(); ++index) {
    const MutableBytes memory = blocks.buffers_.emplace_back(buffers[index]).get_contiguous_bytes();
    if (index == 0) {
      layout.block_bytes = memory.size();
    }
    const std::size_t min_bytes = index + 1 == buffers.size() ? 1 : layout.block_bytes;
    if (memory.size() < min_bytes || memory.size() > layout.block_bytes) {
      throw py::value_error(fmt::format("buffers[{}] has {} bytes, but a block has {}", index,
                                        memory.size(), layout.block_bytes));
    }
    layout.total_bytes += memory.size();
    blocks.addresses_.push_back(memory.data());
  }
  layout.validate();
  return blocks;
}

ExportedBlocks ExportedBlocks::from_pages(const std::vector<py::object>& buffers,
                                          std::size_t block_bytes,
                                          const std::vector<std::int64_t>& block_indices) {
  ExportedBlocks blocks;
  blocks.layout_ = {.block_bytes = block_bytes,
                    .total_bytes = block_bytes * block_indices.size() * buffers.size()};
  blocks.layout_.validate();
  for (const py::object& buffer : buffers) {
    const MutableBytes memory = blocks.buffers_.emplace_back(buffer).get_contiguous_bytes();
    require_whole_entries(blocks.buffers_.back(), block_bytes);
    const std::size_t block_count = memory.size() / block_bytes;
    for (const std::int64_t index : block_indices) {
      if (index < 0 || std::cmp_greater_equal(index, block_count)) {
        throw py::value_error(
            fmt::format("block index {} is outside a buffer of {} blocks", index, block_count));
      }
      blocks.addresses_.push_back(&memory[index * block_bytes]);
    }
  }
  return blocks;
}

ExportedBlocks ExportedBlocks::from_cache(std::shared_ptr<ExportedCache> cache,
                                          std::vector<std::int64_t> page_indices) {
  ExportedBlocks blocks;
  blocks.layout_ = cache->cache.get_layout(page_indices);
  blocks.cache_ = std::move(cache);
  blocks.page_indices_ = std::move(page_indices);
  return blocks;
}

BlockList ExportedBlocks::create_list() const {
  return cache_ ? cache_->cache.select_pages(page_indices_) : BlockList(layout_, addresses_);
}

void ExportedBlocks::validate_as_destination() const {
  if (std::ranges::any_of(cache_ ? cache_->layers : buffers_, &ExportedTensor::is_read_only)) {
    throw py::value_error("destination is read-only");
  }
  std::vector<std::pair<std::byte*, std::size_t>> extents;
  extents.reserve(addresses_.size());
  for (std::size_t index = 0; index < addresses_.size(); ++index) {
    extents.emplace_back(addresses_[index], layout_.get_block_size(index));
  }
  std::ranges::sort(extents);
  const auto is_overlapping = [](const auto& lower, const auto& upper) {
    return lower.first + lower.second > upper.first;
  };
  if (std::ranges::adjacent_find(extents, is_overlapping) != extents.end()) {
    throw py::value_error("destination has overlapping blocks");
  }
}

void bind_blocks(py::module_& module) {
  py::class_<ExportedBlocks>(module, "Blocks",
                             "One request's blocks, in order, inside the caller's buffers.")
      .def_static("from_buffer", &ExportedBlocks::from_buffer, py::arg("buffer"),
                  py::arg("block_bytes"), "Splits `buffer`. The last block may be shorter.")
      .def_static("from_buffers", &ExportedBlocks::from_buffers, py::arg("buffers"),
                  "Uses each buffer as one block. The last block may be shorter.")
      .def_static("from_pages", &ExportedBlocks::from_pages, py::arg("buffers"),
                  py::arg("block_bytes"), py::arg("block_indices"),
                  "Selects `block_indices` from the first buffer, then the second, and so on.")
      .def_property_readonly(
          "block_bytes", [](const ExportedBlocks& self) { return self.get_layout().block_bytes; })
      .def_property_readonly(
          "total_bytes", [](const ExportedBlocks& self) { return self.get_layout().total_bytes; });

  py::class_<ExportedCache, std::shared_ptr<ExportedCache>>(
      module, "PagedCache", "An engine's KV cache: one tensor for each layer, with a page axis.")
      .def(py::init(&create_cache), py::arg("layers"), py::kw_only(), py::arg("page_axis"),
           py::arg("block_bytes") = py::none())
      .def("select_pages", &ExportedBlocks::from_cache, py::arg("page_indices"),
           "Returns the blocks of the first page in all layers, then of the second, and so on.")
      .def_property_readonly("page_count",
                             [](const ExportedCache& self) { return self.cache.get_page_count(); })
      .def_property_readonly("block_bytes",
                             [](const ExportedCache& self) { return self.cache.get_block_bytes(); })
      .def_property_readonly(
          "blocks_per_page",
          [](const ExportedCache& self) { return self.cache.get_blocks_per_page(); })
      .def_property_readonly("page_bytes", [](const ExportedCache& self) {
        return self.cache.get_blocks_per_page() * self.cache.get_block_bytes();
      });
}

}  // namespace kvhandoff::python
