// What the headers of a client's request mean to an engine.
#pragma once

#include <boost/json/object.hpp>
#include <string_view>
#include <vector>

#include "http/message.h"

namespace kvhandoff::gateway {

/// The headers of `request` that an engine receives too: all that it reads on that route, except
/// those that the gateway sets. A client therefore cannot select a data parallel rank.
[[nodiscard]] std::vector<http::Header> select_forwarded_headers(const http::Request& request);

/// The model or LoRA adapter that an engine runs for `request`, whose body has `fields`. The result
/// is empty for the default model, and refers to one of the arguments.
[[nodiscard]] std::string_view select_model(const http::Request& request,
                                            const boost::json::object& fields);

}  // namespace kvhandoff::gateway
