#include "library/rdma/memory.h"

#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <stdexcept>

#include "library/assertion.h"
#include "library/rdma/device.h"
#include "library/transfer/pool_storage.h"

namespace kvhandoff::rdma {
namespace {

/// Each extent costs a system call and an entry in the device's translation table.
constexpr std::size_t kMaxExtentCount = 1024;

std::string describe_failure(const std::vector<MutableBytes>& extents,
                             const std::system_error& error) {
  std::size_t byte_count = 0;
  for (const MutableBytes extent : extents) byte_count += extent.size();
  std::string text =
      fmt::format("cannot register {} bytes for transport rdma: {}", byte_count, error.what());
  rlimit limit{};
  if (error.code() == std::errc::bad_address) return text + "; the memory must be writable";
  if (::getrlimit(RLIMIT_MEMLOCK, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) return text;
  return text + fmt::format(
                    "; the memlock limit is {} bytes: raise it with `ulimit -l unlimited`, or "
                    "grant the capability IPC_LOCK",
                    limit.rlim_cur);
}

}  // namespace

Registration::Registration(std::shared_ptr<Device> device, const std::vector<MutableBytes>& extents,
                           const Registration* previous)
    : device_(std::move(device)), previous_(previous) {
  const Verbs& verbs = device_->get_verbs();
  // A source needs write access too. A read-only registration can pin a copy-on-write page, which
  // the producer's next write would replace. Relaxed ordering does not reorder completions.
  constexpr unsigned kAccess = IBV_ACCESS_LOCAL_WRITE | IBV_ACCESS_RELAXED_ORDERING;
  for (const MutableBytes extent : extents) {
    regions_.push_back(create_handle(
        verbs.reg_mr_iova2(device_->get_protection_domain(), extent.data(), extent.size(),
                           reinterpret_cast<std::uintptr_t>(extent.data()), kAccess),
        verbs.dereg_mr, "ibv_reg_mr"));
  }
}

Registration::~Registration() = default;

std::uint32_t Registration::get_local_key(ConstBytes bytes) const {
  const auto get_end = [](const Handle<ibv_mr>& region) {
    return static_cast<const std::byte*>(region->addr) + region->length;
  };
  const auto region = std::ranges::lower_bound(regions_, bytes.data() + bytes.size(), {}, get_end);
  KVHANDOFF_ASSERT(region != regions_.end() && (*region)->addr <= bytes.data());
  return (*region)->lkey;
}

Memory::Memory(std::vector<MutableBytes> ranges) {
  // A gap of less than a page contains no page that the ranges do not pin already.
  const auto page_bytes = static_cast<std::ptrdiff_t>(::sysconf(_SC_PAGESIZE));
  std::ranges::sort(ranges, {}, &MutableBytes::data);
  for (const MutableBytes range : ranges) {
    std::byte* const last_end =
        extents_.empty() ? nullptr : extents_.back().data() + extents_.back().size();
    if (last_end == nullptr || range.data() - last_end >= page_bytes) {
      extents_.push_back(range);
    } else {
      extents_.back() = {extents_.back().data(), std::max(last_end, range.data() + range.size())};
    }
  }
}

Memory* Memory::get_memory(const BlockPool& pool) {
  return pool.storage_->get_rdma_memory();
}

Memory& Memory::get_memory(const PagedCache& cache) {
  return *cache.rdma_memory_;
}

Memory* Memory::get_memory(const BlockList& blocks) {
  return blocks.is_pooled() ? blocks.pool_->get_rdma_memory() : blocks.rdma_memory_.get();
}

Memory* Memory::add_memory(BlockList& blocks) {
  if (!blocks.is_pooled() && !blocks.rdma_memory_) {
    std::vector<MutableBytes> ranges(blocks.addresses_.size());
    for (std::size_t index = 0; index < ranges.size(); ++index) {
      ranges[index] = blocks.get_block(index);
    }
    blocks.rdma_memory_ = std::make_shared<Memory>(std::move(ranges));
  }
  return get_memory(blocks);
}

void Memory::add_registration(const std::shared_ptr<Device>& device) {
  const std::scoped_lock lock(mutex_);
  if (find_registration(*device) != nullptr) return;
  if (extents_.size() > kMaxExtentCount) {
    has_failed_ = true;
    throw std::runtime_error(fmt::format(
        "cannot register {} separate address ranges for transport rdma; the limit is {}, so select "
        "scattered pages from a PagedCache",
        extents_.size(), kMaxExtentCount));
  }
  try {
    registrations_.push_back(std::make_unique<Registration>(device, extents_, last_registration_));
  } catch (const std::system_error& error) {
    has_failed_ = true;
    throw std::runtime_error(describe_failure(extents_, error));
  }
  last_registration_ = registrations_.back().get();
}

const Registration* Memory::find_registration(const Device& device) const {
  const Registration* registration = last_registration_;
  while (registration != nullptr && registration->device_.get() != &device) {
    registration = registration->previous_;
  }
  return registration;
}

}  // namespace kvhandoff::rdma
