// Drives a cluster that this process did not start, in two steps.
#pragma once

#include <filesystem>
#include <span>
#include <string_view>
#include <vector>

#include "tools/bench/output_directory.h"
#include "tools/bench/scenario.h"

namespace kvhandoff::bench {

/// Accepts "http://HOST:PORT", with or without a trailing "/" or "/v1". Throws
/// std::invalid_argument on any other text.
[[nodiscard]] Address parse_gateway_url(std::string_view url);

/// Sends the traffic and writes a record without events and faults into the empty `directory`. The
/// scenario's settings must be the cluster's. Call it while the process has one thread.
void run_remote_scenario(const Scenario& scenario, std::span<const Address> gateways,
                         const std::filesystem::path& directory);

/// The arguments of `write_faults`.
struct ExternalFaults {
  std::vector<AppliedFault> faults;
  cluster::Settings settings;
};

/// Reads faults that are to replace the record's. Each line of `fault_file` is a fault as in a
/// scenario, with `at_unix_ms`, a wall-clock time on the load generator's machine, for `at_ms`.
/// Throws std::runtime_error if the record has faults that `bench` injected itself.
[[nodiscard]] ExternalFaults read_external_faults(const OutputDirectory& output_directory,
                                                  const std::filesystem::path& fault_file);

/// Replaces each directory among `paths` with the *.jsonl files below it, rotated ones included.
/// Lists no file twice, and the older files of a node first.
[[nodiscard]] std::vector<std::filesystem::path> list_event_files(
    std::span<const std::filesystem::path> paths);

}  // namespace kvhandoff::bench
