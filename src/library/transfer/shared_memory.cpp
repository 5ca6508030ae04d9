#include "library/transfer/shared_memory.h"

#include <fcntl.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <fstream>
#include <map>

#include "os/file_descriptor.h"

namespace kvhandoff::transfer {
namespace {

constexpr const char* kMapsPath = "/proc/self/maps";

/// The kernel's procmap_query, which Debian 12's headers lack.
struct MappingQuery {
  std::uint64_t size = sizeof(MappingQuery);
  std::uint64_t query_flags = 0;
  std::uint64_t address = 0;
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
  std::uint64_t flags = 0;
  std::array<std::uint64_t, 7> unused_fields{};
};
constexpr unsigned long kMappingQueryRequest = _IOWR('f', 17, MappingQuery);
constexpr std::uint64_t kSharedFlag = 0x08;

/// The private mappings found so far.
class PrivateMappings {
 public:
  explicit PrivateMappings(MappingLookup lookup) : lookup_(lookup) {}

  bool contains_bytes(ConstBytes bytes) {
    auto address = reinterpret_cast<std::uintptr_t>(bytes.data());
    for (const std::uintptr_t end = address + bytes.size(); address < end;) {
      const auto mapping = begin_by_end_.upper_bound(address);
      if (mapping != begin_by_end_.end() && mapping->second <= address) {
        address = mapping->first;
      } else if (!add_mapping(address)) {
        return false;
      }
    }
    return true;
  }

 private:
  /// Returns false if it can learn nothing more about `address`.
  bool add_mapping(std::uintptr_t address) {
    if (has_read_list_) return false;
    MappingQuery query{.address = address};
    if (lookup_ == MappingLookup::kList ||
        ::ioctl(maps_.get(), kMappingQueryRequest, &query) != 0) {
      read_list();
      return true;
    }
    if ((query.flags & kSharedFlag) != 0) return false;
    begin_by_end_[query.end] = query.begin;
    return true;
  }

  void read_list() {
    has_read_list_ = true;
    std::ifstream file(kMapsPath);
    for (std::string line; std::getline(file, line);) {
      // A line starts like "7f00-7f80 rw-p", with "s" in place of "p" for a shared mapping.
      char* rest = nullptr;
      const std::uintptr_t begin = std::strtoull(line.c_str(), &rest, 16);
      const std::uintptr_t end = std::strtoull(rest + 1, &rest, 16);
      if (rest[4] == 'p') begin_by_end_[end] = begin;
    }
  }

  MappingLookup lookup_;
  os::FileDescriptor maps_{::open(kMapsPath, O_RDONLY | O_CLOEXEC)};
  std::map<std::uintptr_t, std::uintptr_t> begin_by_end_;
  bool has_read_list_ = false;
};

}  // namespace

bool is_process_private(std::span<const ConstBytes> ranges, MappingLookup lookup) {
  PrivateMappings mappings(lookup);
  return std::ranges::all_of(ranges,
                             [&](ConstBytes range) { return mappings.contains_bytes(range); });
}

}  // namespace kvhandoff::transfer
