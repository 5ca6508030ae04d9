#include "library/liveness/message_batch.h"

#include <fmt/format.h>
#include <isa-l/igzip_lib.h>

#include <memory>
#include <optional>
#include <stdexcept>

#include "library/net/channel.h"

namespace kvhandoff::liveness {
namespace {

constexpr std::size_t kMinBatchBytes = 1024;
constexpr std::size_t kMaxBatchBytes = net::kMaxMessageBytes / 2;
/// The tag and the length of one entry of a `MessageList`.
constexpr std::size_t kMaxEntryHeaderBytes = 4;

std::uint8_t* get_bytes(std::string& text) {
  return reinterpret_cast<std::uint8_t*>(text.data());
}

/// Empty unless the result is smaller than `messages`.
std::optional<proto::TrackerMessage> compress_batch(std::span<const std::string_view> messages) {
  proto::MessageList list;
  for (const std::string_view message : messages) list.add_messages(message.data(), message.size());
  std::string input = list.SerializeAsString();
  proto::TrackerMessage result;
  result.mutable_batch()->set_byte_count(input.size());
  std::string& output = *result.mutable_batch()->mutable_deflated_list();
  output.resize(input.size());

  const auto stream = std::make_unique<isal_zstream>();
  isal_deflate_stateless_init(stream.get());
  stream->level = 1;
  stream->end_of_stream = 1;
  stream->next_in = get_bytes(input);
  stream->next_out = get_bytes(output);
  stream->avail_in = stream->avail_out = input.size();
  if (isal_deflate_stateless(stream.get()) != COMP_OK) return std::nullopt;
  output.resize(stream->total_out);
  return result;
}

}  // namespace

void append_frames(std::span<const std::string_view> messages, bool may_compress,
                   std::string& frames) {
  while (!messages.empty()) {
    std::size_t message_count = 0;
    std::size_t byte_count = 0;
    for (const std::string_view message : messages) {
      const std::size_t next_byte_count = byte_count + kMaxEntryHeaderBytes + message.size();
      if (message_count > 0 && next_byte_count > kMaxBatchBytes) break;
      byte_count = next_byte_count;
      ++message_count;
    }
    const auto group = messages.first(message_count);
    messages = messages.subspan(message_count);
    const bool has_batch_size = byte_count >= kMinBatchBytes && byte_count <= kMaxBatchBytes;
    if (const auto batch = may_compress && has_batch_size ? compress_batch(group) : std::nullopt) {
      net::append_frame(batch->SerializeAsString(), frames);
    } else {
      for (const std::string_view message : group) net::append_frame(message, frames);
    }
  }
}

void decompress_batch(const proto::TrackerMessage::CompressedBatch& batch,
                      const std::function<void(const proto::TrackerMessage&)>& on_message) {
  if (batch.byte_count() > kMaxBatchBytes) {
    throw std::invalid_argument(fmt::format("a batch has byte_count {}; the limit is {}",
                                            batch.byte_count(), kMaxBatchBytes));
  }
  std::string input = batch.deflated_list();
  std::string output(batch.byte_count(), '\0');
  const auto state = std::make_unique_for_overwrite<inflate_state>();
  isal_inflate_init(state.get());
  state->next_in = get_bytes(input);
  state->avail_in = input.size();
  state->next_out = get_bytes(output);
  state->avail_out = output.size();
  proto::MessageList list;
  if (isal_inflate_stateless(state.get()) != ISAL_DECOMP_OK || state->avail_out != 0 ||
      !list.ParseFromString(output)) {
    throw std::invalid_argument(
        fmt::format("a batch is no deflated MessageList of {} bytes", batch.byte_count()));
  }
  for (const std::string& bytes : list.messages()) {
    proto::TrackerMessage message;
    if (!message.ParseFromString(bytes)) {
      throw std::invalid_argument("an entry of a batch is not a valid TrackerMessage");
    }
    on_message(message);
  }
}

}  // namespace kvhandoff::liveness
