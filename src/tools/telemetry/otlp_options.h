#pragma once

#include <functional>

#include "http/message.h"
#include "tools/telemetry/span.h"

namespace kvhandoff::telemetry {

struct OtlpOptions {
  Address address;
  std::string path = "/v1/traces";
  std::vector<http::Header> headers{};
  /// The attributes of the resource, which include `service.name`.
  std::vector<std::pair<std::string, std::string>> resource{};
  Sampler sampler{};
  /// For one batch, with its retries.
  Duration timeout = std::chrono::seconds(10);
};

/// Returns the value of an environment variable, or an empty string.
using VariableReader = std::function<std::string(const std::string& name)>;

/// Reads OpenTelemetry's standard variables. Returns nothing if they name no endpoint, or disable
/// traces. Throws std::invalid_argument for a value that is malformed or not supported.
[[nodiscard]] std::optional<OtlpOptions> read_otlp_options(const VariableReader& read_variable,
                                                           const std::string& node_name);

}  // namespace kvhandoff::telemetry
