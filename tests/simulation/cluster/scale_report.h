#pragma once

#include <ostream>

namespace kvhandoff::simulation {

/// Simulates `scale` times a fleet of 64 pods x 8 ranks, 200 decode workers and 4 gateways, idle,
/// at 5 turns/s for each decode worker, and through faults. Writes each role's connections, control
/// messages and I/O time, and how long each verdict takes to reach every node. Returns false if the
/// fleet did not start, a request did not complete correctly, or a verdict was false or missing.
bool write_scale_report(double scale, std::ostream& output);

}  // namespace kvhandoff::simulation
