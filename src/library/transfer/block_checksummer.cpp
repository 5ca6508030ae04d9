#include "library/transfer/block_checksummer.h"

#include <isa-l/crc.h>

#include <boost/endian/conversion.hpp>

namespace kvhandoff::transfer {
namespace {

constexpr std::size_t kPrefetchBytes = 1024;
constexpr std::size_t kCacheLineBytes = 64;

void prefetch_bytes(ConstBytes bytes) {
  for (std::size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes) {
    __builtin_prefetch(bytes.data() + offset);
  }
}

std::uint32_t extend_checksum(std::uint32_t checksum, ConstBytes bytes) {
  // ISA-L takes a mutable pointer but only reads.
  auto* data = const_cast<unsigned char*>(reinterpret_cast<const unsigned char*>(bytes.data()));
  return crc32_iscsi(data, static_cast<int>(bytes.size()), checksum);
}

std::uint32_t extend_checksum(std::uint32_t checksum, std::uint64_t value) {
  boost::endian::native_to_little_inplace(value);
  return extend_checksum(checksum, std::as_bytes(std::span(&value, 1)));
}

std::uint32_t compute_identity_checksum(const OfferIdentity& identity) {
  const std::uint32_t checksum =
      extend_checksum(~0U, std::as_bytes(std::span(identity.request_id)));
  return extend_checksum(extend_checksum(checksum, identity.attempt), identity.capability);
}

}  // namespace

BlockChecksummer::BlockChecksummer(const OfferIdentity& identity, BlockStripe stripe)
    : stripe_(stripe),
      identity_checksum_(compute_identity_checksum(identity)),
      offset_(stripe.get_begin_offset()) {}

void BlockChecksummer::advance_to(std::size_t end, std::vector<std::uint32_t>& checksums) {
  const BlockLayout& layout = stripe_.get_layout();
  const auto add_bytes = [&](ConstBytes bytes) {
    if (offset_ % layout.block_bytes == 0) {
      block_checksum_ = extend_checksum(identity_checksum_,
                                        stripe_.get_block_index(offset_ / layout.block_bytes));
    }
    block_checksum_ = extend_checksum(block_checksum_, bytes);
    offset_ += bytes.size();
    if (offset_ % layout.block_bytes == 0 || offset_ == layout.total_bytes) {
      checksums.push_back(block_checksum_);
    }
  };
  // The hardware cannot predict where the next block is, so its start is fetched one block ahead.
  ConstBytes pending_bytes;
  stripe_.visit_range(offset_, end, [&](ConstBytes bytes) {
    if (!pending_bytes.empty()) {
      prefetch_bytes(bytes.first(std::min(bytes.size(), kPrefetchBytes)));
      add_bytes(pending_bytes);
    }
    pending_bytes = bytes;
  });
  if (!pending_bytes.empty()) add_bytes(pending_bytes);
}

}  // namespace kvhandoff::transfer
