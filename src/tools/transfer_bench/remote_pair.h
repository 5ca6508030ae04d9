// The benchmark between two hosts. Both derive the tickets and the bytes from equal settings, so
// they need no connection but the library's.
#pragma once

#include "tools/transfer_bench/transfer_bench.h"

namespace kvhandoff::transfer_bench {

/// Offers the handoffs of all rounds at `address`, and returns when they are loaded. Throws
/// std::runtime_error if one is not.
void serve_handoffs(const Settings& settings, const Address& address, const std::string& secret);

/// Loads what `serve_handoffs` offers at `address`. The CPU time is that of this process alone.
/// Throws as `run_benchmark` does.
[[nodiscard]] Result load_handoffs(const Settings& settings, const Address& address,
                                   const std::string& secret);

}  // namespace kvhandoff::transfer_bench
