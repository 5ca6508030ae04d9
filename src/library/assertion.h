// Run-time checks of invariants. They stay in release builds, because a process that has lost an
// invariant could deliver wrong bytes, while one that aborts is a fault that its peers handle.
#pragma once

#include <cstdio>
#include <cstdlib>

namespace kvhandoff {

[[noreturn]] inline void abort_on_assertion(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "%s:%d: kvhandoff invariant violated: %s\n", file, line, condition);
  std::abort();
}

}  // namespace kvhandoff

/// Aborts unless `condition` holds. It is for bugs in this project: input from a caller or a peer
/// gets an exception or an error instead.
#define KVHANDOFF_ASSERT(condition)   \
  ((condition) ? static_cast<void>(0) \
               : ::kvhandoff::abort_on_assertion(#condition, __FILE__, __LINE__))
