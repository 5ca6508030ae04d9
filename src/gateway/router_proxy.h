// An HTTP proxy for another router, which calls a prefill and a decode instance in turn.
#pragma once

#include "gateway/model_table.h"

namespace kvhandoff::gateway {

/// A prefill request gets failover, so a prefill instance's health check always succeeds. Any other
/// request goes to the registered instance that its Host header names, and to no other address.
void add_router_proxy_routes(ModelTable& models, http::Server& server);

}  // namespace kvhandoff::gateway
