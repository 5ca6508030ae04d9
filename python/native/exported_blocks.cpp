#include "exported_blocks.h"

#include <algorithm>

#include "bindings.h"

namespace kvhandoff::python {

void ExportedBlocks::ReleaseView::operator()(Py_buffer* view) const {
  PyBuffer_Release(view);
  delete view;
}

MutableBytes ExportedBlocks::export_buffer(const py::buffer& buffer) {
  auto view = std::make_unique<Py_buffer>();
  if (PyObject_GetBuffer(buffer.ptr(), view.get(), PyBUF_C_CONTIGUOUS) != 0) {
    throw py::error_already_set();
  }
  const MutableBytes memory(static_cast<std::byte*>(view->buf), view->len);
  views_.emplace_back(view.release());
  return memory;
}

ExportedBlocks ExportedBlocks::from_buffer(const py::buffer& buffer, std::size_t block_bytes) {
  ExportedBlocks blocks;
  const MutableBytes memory = blocks.export_buffer(buffer);
  blocks.layout_ = {.block_bytes = block_bytes, .total_bytes = memory.size()};
  blocks.layout_.validate();
  for (std::size_t offset = 0; offset < memory.size(); offset += block_bytes) {
    blocks.addresses_.push_back(&memory[offset]);
  }
  return blocks;
}

ExportedBlocks ExportedBlocks::from_buffers(const std::vector<py::buffer>& buffers) {
  ExportedBlocks blocks;
  BlockLayout& layout = blocks.layout_;
  for (std::size_t index = 0; index < buffers.size(); ++index) {
    const MutableBytes memory = blocks.export_buffer(buffers[index]);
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

ExportedBlocks ExportedBlocks::from_pages(const std::vector<py::buffer>& buffers,
                                          std::size_t block_bytes,
                                          const std::vector<std::int64_t>& block_indices) {
  ExportedBlocks blocks;
  blocks.layout_ = {.block_bytes = block_bytes,
                    .total_bytes = block_bytes * block_indices.size() * buffers.size()};
  blocks.layout_.validate();
  for (const py::buffer& buffer : buffers) {
    const MutableBytes memory = blocks.export_buffer(buffer);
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

void ExportedBlocks::validate_as_destination() const {
  if (std::ranges::any_of(views_, [](const auto& view) { return view->readonly != 0; })) {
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
                             "One request's blocks, in order, inside C-contiguous buffers.")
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
}

}  // namespace kvhandoff::python
