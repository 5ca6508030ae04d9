#pragma once

#include "gateway/instance_pool.h"
#include "serving/instance_status.h"

namespace kvhandoff::gateway {

/// Appends the listed and the usable instances of `pool` to `statuses`.
void list_instances(const InstancePool& pool, const char* role, const std::string& model_name,
                    std::vector<serving::InstanceStatus>& statuses);

}  // namespace kvhandoff::gateway
