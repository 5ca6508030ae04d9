// Lets a fuzzer edit the messages between real nodes. An empty input is a correct run, so every
// state behind the handshake, the capabilities and the checksums is one edit away.
#pragma once

#include <array>
#include <boost/endian/conversion.hpp>
#include <memory>
#include <string>
#include <string_view>

#include "library/net/forwarding_runtime.h"

namespace kvhandoff::fuzz {

/// Reads the input as a series of edits: the number of writes to skip, an operation, its operands.
class EditScript {
 public:
  explicit EditScript(std::string_view input) : input_(input), skip_count_(take_byte()) {}

  /// `bytes` is what a node is about to write: one or more frames, without payload.
  void edit_write(std::string& bytes) {
    while (!input_.empty() && skip_count_ == 0) {
      apply_edit(bytes);
      skip_count_ = take_byte();
    }
    if (skip_count_ > 0) --skip_count_;
  }

 private:
  enum class Operation { kOverwriteBytes, kInsertFrame, kExtendMessage, kRepeat, kDrop, kCount };

  /// As net/channel.h defines the frame.
  static constexpr std::size_t kHeaderBytes = 8;

  static std::string create_frame(std::string_view message, std::uint32_t payload_bytes) {
    std::array<unsigned char, kHeaderBytes> header{};
    boost::endian::store_little_u32(header.data(), message.size());
    boost::endian::store_little_u32(header.data() + 4, payload_bytes);
    return std::string(header.begin(), header.end()).append(message);
  }

  /// Protocol Buffers merges appended fields, so this can set any field to any value.
  static void extend_first_message(std::string& bytes, std::string_view fields) {
    if (bytes.size() < kHeaderBytes) return;
    auto* header = reinterpret_cast<unsigned char*>(bytes.data());
    const std::size_t message_bytes = boost::endian::load_little_u32(header);
    if (kHeaderBytes + message_bytes > bytes.size()) return;
    boost::endian::store_little_u32(header, message_bytes + fields.size());
    bytes.insert(kHeaderBytes + message_bytes, fields);
  }

  void apply_edit(std::string& bytes) {
    const auto operation =
        static_cast<Operation>(take_byte() % static_cast<int>(Operation::kCount));
    if (operation == Operation::kOverwriteBytes) {
      const std::size_t offset = take_byte() % (bytes.size() + 1);
      const std::string_view replacement = take_text();
      bytes.replace(offset, replacement.size(), replacement);
    } else if (operation == Operation::kInsertFrame) {
      const std::string_view message = take_text();
      const std::string_view payload = take_text();
      bytes.insert(0, create_frame(message, payload.size()).append(payload));
    } else if (operation == Operation::kExtendMessage) {
      extend_first_message(bytes, take_text());
    } else if (operation == Operation::kRepeat && bytes.size() < 4096) {
      bytes += bytes;
    } else {
      bytes.clear();
    }
  }

  std::string_view take_bytes(std::size_t max_count) {
    const std::string_view bytes = input_.substr(0, max_count);
    input_.remove_prefix(bytes.size());
    return bytes;
  }
  std::uint8_t take_byte() { return input_.empty() ? 0 : take_bytes(1).front(); }
  std::string_view take_text() { return take_bytes(take_byte() % 64); }

  std::string_view input_;
  std::uint8_t skip_count_;
};

class MutatingStream final : public Stream {
 public:
  MutatingStream(std::unique_ptr<Stream> stream, EditScript& script)
      : stream_(std::move(stream)), script_(script) {}

  IoResult write_some(std::span<const ConstBytes> buffers, WriteMode mode) override {
    if (mode == WriteMode::kCopyPayload || mode == WriteMode::kBorrowPayload) {
      return stream_->write_some(buffers, mode);
    }
    const ConstBytes original = buffers.front();
    std::string text(reinterpret_cast<const char*>(original.data()), original.size());
    script_.edit_write(text);
    if (text.empty()) return {.byte_count = original.size()};
    const ConstBytes edited = std::as_bytes(std::span(text));
    IoResult result = stream_->write_some({&edited, 1}, mode);
    if (result.byte_count > 0) result.byte_count = original.size();
    return result;
  }
  IoResult read_some(std::span<const MutableBytes> buffers) override {
    return stream_->read_some(buffers);
  }
  void wait_readable(Task task) override { stream_->wait_readable(std::move(task)); }
  void wait_writable(Task task) override { stream_->wait_writable(std::move(task)); }
  [[nodiscard]] bool is_one_sided() const override { return stream_->is_one_sided(); }

 private:
  std::unique_ptr<Stream> stream_;
  EditScript& script_;
};

/// `runtime` must be simulated, because an edit can make a node connect to any address.
class MutatingRuntime final : public net::ForwardingRuntime {
 public:
  MutatingRuntime(Runtime& runtime, EditScript& script)
      : ForwardingRuntime(runtime), script_(script) {}

  std::unique_ptr<Stream> connect(const Address& address, Traffic traffic) override {
    return std::make_unique<MutatingStream>(get_inner().connect(address, traffic), script_);
  }
  std::unique_ptr<Listener> listen(const Address& address, Traffic traffic,
                                   AcceptHandler on_accept) override {
    return get_inner().listen(address, traffic, [this, on_accept](std::unique_ptr<Stream> stream) {
      on_accept(std::make_unique<MutatingStream>(std::move(stream), script_));
    });
  }

 private:
  EditScript& script_;
};

}  // namespace kvhandoff::fuzz
