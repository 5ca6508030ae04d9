#pragma once

#include <memory>
#include <vector>

#include "backends/fake/compute_device.h"
#include "backends/fake/fake_model.h"
#include "serving/engine.h"

namespace kvhandoff::model {

/// Runs the fake model on `device`. Use and destroy the result on the thread of `runtime`.
/// `readers` share the read of each complete state, which takes a GPU almost no time and one CPU
/// long. Without them, `device` reads.
[[nodiscard]] std::unique_ptr<serving::Engine> create_fake_engine(
    Runtime& runtime, std::unique_ptr<ComputeDevice> device, const ModelOptions& options,
    std::vector<std::unique_ptr<ComputeDevice>> readers = {});

}  // namespace kvhandoff::model
