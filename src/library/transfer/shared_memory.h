// Finds memory that another process could reuse after this one has died.
#pragma once

#include "kvhandoff/types.h"

namespace kvhandoff::transfer {

enum class MappingLookup {
  /// Queries single mappings, and reads the list on kernels before Linux 6.11.
  kQuery,
  /// Reads the whole of /proc/self/maps, which takes milliseconds in an engine's process.
  kList,
};

/// Whether every range is known to lie in a private mapping. Only such memory may be sent by
/// reference: the kernel's references outlive a killed source, which then cannot revoke them.
[[nodiscard]] bool is_process_private(std::span<const ConstBytes> ranges,
                                      MappingLookup lookup = MappingLookup::kQuery);

}  // namespace kvhandoff::transfer
