#include "simulation/world/page_detach.h"

#include <sys/mman.h>

#include <algorithm>
#include <vector>

#include "simulation/world/pipe.h"

namespace kvhandoff::simulation {
namespace {

thread_local std::vector<Pipe*> subscribed_pipes;

}  // namespace

void subscribe_to_detach(Pipe& pipe) {
  if (std::ranges::count(subscribed_pipes, &pipe) == 0) subscribed_pipes.push_back(&pipe);
}

void unsubscribe_from_detach(Pipe& pipe) {
  std::erase(subscribed_pipes, &pipe);
}

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker's names.
extern "C" int __real_madvise(void* address, std::size_t size, int advice);

extern "C" int __wrap_madvise(void* address, std::size_t size, int advice) {
  // Zeroing a huge page for each small pool would cost more than the rest of a simulated run.
  if (advice == MADV_HUGEPAGE) return 0;
  if (advice == MADV_DONTNEED) {
    for (Pipe* pipe : subscribed_pipes)
      pipe->detach_pages({static_cast<std::byte*>(address), size});
  }
  return __real_madvise(address, size, advice);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

}  // namespace kvhandoff::simulation
