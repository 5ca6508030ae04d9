// Tells pipes when a block pool detaches pages. The real kernel keeps the old pages for a socket
// that references them; a pipe only has their address. Programs that use the simulator are linked
// with --wrap=madvise, so the pool needs no hook for this.
#pragma once

namespace kvhandoff::simulation {

class Pipe;

/// Calls `pipe.detach_pages` before each madvise(MADV_DONTNEED) of this thread.
void subscribe_to_detach(Pipe& pipe);
void unsubscribe_from_detach(Pipe& pipe);

}  // namespace kvhandoff::simulation
