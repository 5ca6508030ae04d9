// The registration of block memory with a device. No region permits remote access.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "kvhandoff/blocks.h"
#include "kvhandoff/paged_cache.h"

struct ibv_mr;  // NOLINT(readability-identifier-naming)

namespace kvhandoff::rdma {

template <typename Object>
struct Deleter;
class Device;

/// The regions of one `Memory` on one device. Immutable.
class Registration {
 public:
  /// `extents` are sorted and disjoint. Throws std::system_error.
  Registration(std::shared_ptr<Device> device, const std::vector<MutableBytes>& extents,
               const Registration* previous);
  ~Registration();

  /// `bytes` lie within one extent.
  [[nodiscard]] std::uint32_t get_local_key(ConstBytes bytes) const;

 private:
  friend class Memory;

  std::shared_ptr<Device> device_;
  std::vector<std::unique_ptr<ibv_mr, Deleter<ibv_mr>>> regions_;
  const Registration* previous_;
};

/// The address ranges of a pool, a cache or a single list, and their registrations, which last as
/// long as this object. Thread-safe.
class Memory {
 public:
  /// `ranges` may overlap, and have any order.
  explicit Memory(std::vector<MutableBytes> ranges);

  /// These return the memory that all lists of their argument share. That of a pool is null if the
  /// pool may replace its pages.
  [[nodiscard]] static Memory* get_memory(const BlockPool& pool);
  [[nodiscard]] static Memory& get_memory(const PagedCache& cache);
  /// The memory of the list's pool or cache. A list without either has none before `add_memory`.
  [[nodiscard]] static Memory* get_memory(const BlockList& blocks);
  /// Like `get_memory`, but gives a list without a pool or cache a memory of its own.
  [[nodiscard]] static Memory* add_memory(BlockList& blocks);

  /// Pins the pages, unless they are registered with `device`. That takes time in proportion to
  /// their number. Throws std::runtime_error.
  void add_registration(const std::shared_ptr<Device>& device);
  /// Null if there is none. It does not wait for `add_registration`.
  [[nodiscard]] const Registration* find_registration(const Device& device) const;
  /// Whether `add_registration` has ever thrown.
  [[nodiscard]] bool has_failed() const { return has_failed_; }

 private:
  std::vector<MutableBytes> extents_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Registration>> registrations_;
  /// The head of the list that `Registration::previous_` links, which readers traverse without
  /// `mutex_`.
  std::atomic<const Registration*> last_registration_ = nullptr;
  std::atomic<bool> has_failed_ = false;
};

}  // namespace kvhandoff::rdma
