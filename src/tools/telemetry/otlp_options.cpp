#include "tools/telemetry/otlp_options.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string.hpp>
#include <boost/lexical_cast/try_lexical_convert.hpp>
#include <map>

namespace kvhandoff::telemetry {
namespace {

using Pairs = std::vector<std::pair<std::string, std::string>>;

/// The error omits the value, which may be a credential.
[[noreturn]] void reject_variable(std::string_view name, std::string_view requirement) {
  throw std::invalid_argument(fmt::format("{} must be {}", name, requirement));
}

std::string decode_percent_escapes(std::string text) {
  for (std::size_t offset = text.find('%'); offset != std::string::npos;
       offset = text.find('%', offset + 1)) {
    text.replace(offset, 3, boost::algorithm::unhex(text.substr(offset + 1, 2)));
  }
  return text;
}

Pairs parse_pairs(const std::string& name, const std::string& text) {
  constexpr const char* kRequirement = "KEY=VALUE pairs in ASCII, separated by commas";
  std::vector<std::string> items;
  boost::split(items, text, boost::is_any_of(","));
  Pairs pairs;
  for (const std::string& item : items) {
    if (boost::trim_copy(item).empty()) continue;
    const std::size_t offset = item.find('=');
    if (offset == std::string::npos) reject_variable(name, kRequirement);
    try {
      pairs.emplace_back(boost::trim_copy(item.substr(0, offset)),
                         decode_percent_escapes(boost::trim_copy(item.substr(offset + 1))));
    } catch (const boost::algorithm::hex_decode_error&) {
      reject_variable(name, kRequirement);
    }
    const auto& [key, value] = pairs.back();
    if (key.empty() || !std::ranges::all_of(key + value, http::is_printable_ascii)) {
      reject_variable(name, kRequirement);
    }
  }
  return pairs;
}

void parse_endpoint(const std::string& name, std::string_view url, OtlpOptions& options) {
  constexpr std::string_view kScheme = "http://";
  constexpr const char* kRequirement = "http://HOST[:PORT][/PATH]; a local collector can add TLS";
  if (!url.starts_with(kScheme) || !std::ranges::all_of(url, http::is_printable_ascii) ||
      url.find_first_of(" @") != std::string_view::npos) {
    reject_variable(name, kRequirement);
  }
  url.remove_prefix(kScheme.size());
  const std::string_view authority = url.substr(0, url.find('/'));
  try {
    const bool has_port =
        !authority.ends_with(']') && authority.find(':') != std::string_view::npos;
    options.address =
        has_port ? Address::parse(authority) : Address{Address::parse_host(authority), 80};
  } catch (const std::invalid_argument&) {
    reject_variable(name, kRequirement);
  }
  const std::string path(url.substr(authority.size()));
  if (name.find("TRACES") == std::string::npos) {
    options.path.insert(0, boost::trim_right_copy_if(path, boost::is_any_of("/")));
  } else {
    options.path = path.empty() ? "/" : path;
  }
}

Sampler parse_sampler(std::string_view name, const std::string& argument) {
  constexpr std::string_view kParentPrefix = "parentbased_";
  if (name.empty()) return {};
  Sampler sampler{.follows_parent = name.starts_with(kParentPrefix)};
  if (sampler.follows_parent) name.remove_prefix(kParentPrefix.size());
  if (name == "always_off") {
    sampler.ratio = 0;
  } else if (name == "traceidratio") {
    if (!argument.empty() && !(boost::conversion::try_lexical_convert(argument, sampler.ratio) &&
                               sampler.ratio >= 0 && sampler.ratio <= 1)) {
      reject_variable("OTEL_TRACES_SAMPLER_ARG", "a number from 0 to 1");
    }
  } else if (name != "always_on") {
    reject_variable("OTEL_TRACES_SAMPLER",
                    "always_on, always_off or traceidratio, with or without parentbased_");
  }
  return sampler;
}

}  // namespace

std::optional<OtlpOptions> read_otlp_options(const VariableReader& read_variable,
                                             const std::string& node_name) {
  // Returns the name and the value. The variable for traces overrides the general one.
  const auto read_exporter_variable = [&](const std::string& suffix) {
    std::string name = "OTEL_EXPORTER_OTLP_TRACES_" + suffix;
    if (read_variable(name).empty()) name = "OTEL_EXPORTER_OTLP_" + suffix;
    return std::pair(name, read_variable(name));
  };
  const auto [endpoint_name, endpoint] = read_exporter_variable("ENDPOINT");
  if (endpoint.empty() || boost::iequals(read_variable("OTEL_SDK_DISABLED"), "true") ||
      read_variable("OTEL_TRACES_EXPORTER") == "none") {
    return std::nullopt;
  }
  if (const auto [name, protocol] = read_exporter_variable("PROTOCOL");
      !protocol.empty() && !protocol.starts_with("http/")) {
    reject_variable(name, "http/json or http/protobuf, with the collector's HTTP port");
  }
  OtlpOptions options{.sampler = parse_sampler(read_variable("OTEL_TRACES_SAMPLER"),
                                               read_variable("OTEL_TRACES_SAMPLER_ARG"))};
  parse_endpoint(endpoint_name, endpoint, options);
  const auto [headers_name, headers] = read_exporter_variable("HEADERS");
  for (const auto& [key, value] : parse_pairs(headers_name, headers)) {
    options.headers.push_back({key, value});
  }
  if (const auto [name, text] = read_exporter_variable("TIMEOUT"); !text.empty()) {
    int timeout_ms = 0;
    if (!boost::conversion::try_lexical_convert(text, timeout_ms) || timeout_ms <= 0) {
      reject_variable(name, "a positive number of milliseconds");
    }
    options.timeout = std::chrono::milliseconds(timeout_ms);
  }

  std::map<std::string, std::string> resource{{"service.name", "kvhandoff-gateway"},
                                              {"service.instance.id", node_name}};
  const std::string resource_name = "OTEL_RESOURCE_ATTRIBUTES";
  for (const auto& [key, value] : parse_pairs(resource_name, read_variable(resource_name))) {
    resource[key] = value;
  }
  if (std::string name = read_variable("OTEL_SERVICE_NAME"); !name.empty()) {
    resource["service.name"] = std::move(name);
  }
  options.resource.assign(resource.begin(), resource.end());
  return options;
}

}  // namespace kvhandoff::telemetry
