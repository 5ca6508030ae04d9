#pragma once

#include "tools/check/record.h"

namespace kvhandoff::check {

/// Renames each node that the `replace` action started, such as "pod/3-r1/rank/0", to its target,
/// "pod/3/rank/0", so that the rules relate it to that target's faults. Incarnations still tell a
/// replacement from its predecessor, because they start from the wall-clock time. The final state
/// keeps the verdict of each pod's latest name only.
void map_names_to_targets(Record& record);

}  // namespace kvhandoff::check
