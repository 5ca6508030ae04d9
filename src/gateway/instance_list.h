#pragma once

#include "gateway/instance_pool.h"
#include "serving/instance_status.h"

namespace kvhandoff::gateway {

/// Appends the listed and the usable instances of `pool` to `statuses`.
void list_instances(const InstancePool& pool, const char* role, const std::string& model_name,
                    std::vector<serving::InstanceStatus>& statuses);

/// The prefill time of a prompt of 1,000 tokens on the median usable instance of `pool`. It is 0 if
/// none has measured its speed.
[[nodiscard]] Duration estimate_typical_prefill_time(const InstancePool& pool);

}  // namespace kvhandoff::gateway
