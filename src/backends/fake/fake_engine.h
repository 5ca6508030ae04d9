#pragma once

#include <memory>

#include "backends/fake/compute_device.h"
#include "backends/fake/fake_model.h"
#include "serving/engine.h"

namespace kvhandoff::model {

/// Runs the fake model on `device`. Use and destroy the result on the thread of `runtime`.
[[nodiscard]] std::unique_ptr<serving::Engine> create_fake_engine(
    Runtime& runtime, std::unique_ptr<ComputeDevice> device, const ModelOptions& options);

}  // namespace kvhandoff::model
