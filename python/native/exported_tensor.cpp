#include "exported_tensor.h"

#include <dlpack/dlpack.h>

#include "bindings.h"

namespace kvhandoff::python {
namespace {

/// Looks for the type code "O" in a format of the `struct` module, outside the field names.
bool has_python_objects(std::string_view format) {
  bool is_in_name = false;
  for (const char character : format) {
    if (character == ':') is_in_name = !is_in_name;
    if (character == 'O' && !is_in_name) return true;
  }
  return false;
}

}  // namespace

ExportedTensor::ExportedTensor(const py::handle& object) {
  // The buffer protocol comes first because it also says whether the memory is read-only.
  if (PyObject_CheckBuffer(object.ptr()) != 0) {
    export_buffer(object);
  } else if (py::hasattr(object, "__dlpack__")) {
    export_dlpack(object);
  } else {
    throw py::type_error(
        fmt::format("expected an object with the buffer protocol or DLPack, got {}",
                    Py_TYPE(object.ptr())->tp_name));
  }
}

void ExportedTensor::export_buffer(const py::handle& object) {
  const auto buffer =
      std::make_shared<py::buffer_info>(py::reinterpret_borrow<py::buffer>(object).request());
  view_ = {.data = static_cast<std::byte*>(buffer->ptr),
           .element_bytes = static_cast<std::size_t>(buffer->itemsize),
           .shape = buffer->shape,
           .strides = buffer->strides};
  if (has_python_objects(buffer->format)) {
    throw py::value_error(fmt::format(
        "the array with shape {} holds Python objects, whose bytes are pointers", format_shape()));
  }
  is_read_only_ = buffer->readonly;
  owner_ = buffer;
}

void ExportedTensor::export_dlpack(const py::handle& object) {
  // The capsule is not renamed, so it still owns the tensor and runs its deleter.
  const auto capsule = std::make_shared<py::object>(object.attr("__dlpack__")());
  const auto* managed =
      static_cast<DLManagedTensor*>(PyCapsule_GetPointer(capsule->ptr(), "dltensor"));
  if (managed == nullptr) throw py::error_already_set();
  const DLTensor& tensor = managed->dl_tensor;
  const DLDeviceType device_type = tensor.device.device_type;
  if (device_type != kDLCPU && device_type != kDLCUDAHost && device_type != kDLROCMHost) {
    throw py::value_error(
        fmt::format("the tensor is on DLPack device type {}; stage it in host memory",
                    static_cast<int>(device_type)));
  }
  const std::size_t element_bits = std::size_t{tensor.dtype.bits} * tensor.dtype.lanes;
  if (element_bits % CHAR_BIT != 0) {
    throw py::value_error(
        fmt::format("the tensor's elements have {} bits; view it as bytes", element_bits));
  }
  view_ = {.data = static_cast<std::byte*>(tensor.data) + tensor.byte_offset,
           .element_bytes = element_bits / CHAR_BIT,
           .shape = std::vector<std::int64_t>(tensor.shape, tensor.shape + tensor.ndim),
           .strides = std::vector<std::int64_t>(tensor.ndim)};
  auto dense_stride = static_cast<std::int64_t>(view_.element_bytes);
  for (int axis = tensor.ndim - 1; axis >= 0; --axis) {
    view_.strides[axis] =
        tensor.strides == nullptr
            ? dense_stride
            : tensor.strides[axis] * static_cast<std::int64_t>(view_.element_bytes);
    dense_stride *= tensor.shape[axis];
  }
  owner_ = capsule;
}

MutableBytes ExportedTensor::get_contiguous_bytes() const {
  auto byte_count = static_cast<std::int64_t>(view_.element_bytes);
  for (std::size_t axis = view_.shape.size(); axis-- > 0;) {
    if (view_.shape[axis] > 1 && view_.strides[axis] != byte_count) {
      throw py::value_error(
          fmt::format("the buffer with shape {} is not C-contiguous; PagedCache accepts strides",
                      format_shape()));
    }
    byte_count *= view_.shape[axis];
  }
  return {view_.data, static_cast<std::size_t>(byte_count)};
}

std::string ExportedTensor::format_shape() const {
  return fmt::format("({})", fmt::join(view_.shape, ", "));
}

}  // namespace kvhandoff::python
