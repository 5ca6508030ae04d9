#pragma once

#include <filesystem>

namespace kvhandoff::bench {

/// Pauses a pod of a small cluster under load, and prints what its users waited. Returns false if
/// an output was wrong, a request failed or a promise was violated. An empty
/// `output_directory` selects a new temporary one, which is kept for its report.
[[nodiscard]] bool run_demo(std::filesystem::path output_directory);

}  // namespace kvhandoff::bench
