#include "gateway/cors_policy.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>

namespace kvhandoff::gateway {
namespace {

using Cors = proto::AgentMessage::Cors;
using Names = google::protobuf::RepeatedPtrField<std::string>;

constexpr std::array kSafeHeaders = {"Accept", "Accept-Language", "Content-Language",
                                     "Content-Type"};

bool is_listed(const Names& names, std::string_view name) {
  return std::ranges::any_of(names,
                             [&](const std::string& each) { return each == "*" || each == name; });
}

bool allows_headers(const Cors& cors, std::string_view header_list) {
  std::vector<std::string> names;
  if (!header_list.empty()) boost::split(names, header_list, boost::is_any_of(","));
  return std::ranges::all_of(names, [&](const std::string& name) {
    const auto matches = [trimmed = boost::trim_copy(name)](std::string_view allowed) {
      return allowed == "*" || boost::iequals(allowed, trimmed);
    };
    return std::ranges::any_of(kSafeHeaders, matches) ||
           std::ranges::any_of(cors.allowed_headers(), matches);
  });
}

}  // namespace

void CorsPolicy::update_options(const ModelTable& models) {
  std::map<std::string, Cors> options_by_encoding;
  for (const Context& context : models.get_contexts()) {
    for (const Instance* instance : context.decode_pool.find_instances(&Instance::is_usable)) {
      const proto::AgentMessage::Hello& hello = instance->get_hello();
      if (hello.has_cors()) {
        options_by_encoding.try_emplace(hello.cors().SerializeAsString(), hello.cors());
      }
    }
  }
  if (options_by_encoding.empty()) return;
  const std::scoped_lock lock(mutex_);
  options_.clear();
  for (auto& [encoding, cors] : options_by_encoding) options_.push_back(std::move(cors));
}

http::CorsAnswer CorsPolicy::create_answer(const http::Request& request) const {
  const std::scoped_lock lock(mutex_);
  if (options_.empty()) return {};
  const auto all_allow = [&](const auto& allows) { return std::ranges::all_of(options_, allows); };
  const std::string origin(request.find_header("Origin").value_or(""));
  const auto allows_origin = [&](std::string_view name) {
    return all_allow([&](const Cors& cors) { return is_listed(cors.allowed_origins(), name); });
  };
  const bool allows_credentials = all_allow(&Cors::allows_credentials);
  http::CorsAnswer answer{.headers = {{"Vary", "Origin"}}};
  if (allows_origin(origin)) {
    answer.headers.push_back(
        {"Access-Control-Allow-Origin", allows_origin("*") && !allows_credentials ? "*" : origin});
  }
  if (allows_credentials) answer.headers.push_back({"Access-Control-Allow-Credentials", "true"});
  const auto method = request.find_header("Access-Control-Request-Method");
  if (request.method != "OPTIONS" || !method) return answer;

  const std::string headers(request.find_header("Access-Control-Request-Headers").value_or(""));
  std::vector<std::string_view> failures;
  if (!allows_origin(origin)) failures.emplace_back("origin");
  if (!all_allow([&](const Cors& cors) { return is_listed(cors.allowed_methods(), *method); })) {
    failures.emplace_back("method");
  }
  if (!all_allow([&](const Cors& cors) { return allows_headers(cors, headers); })) {
    failures.emplace_back("headers");
  }
  if (request.find_header("Access-Control-Request-Private-Network")) {
    failures.emplace_back("private-network");
  }
  answer.headers.front().value += ", Access-Control-Request-Method, Access-Control-Request-Headers";
  http::Response& response = answer.preflight.emplace(
      http::Response{.content_type = "text/plain; charset=utf-8", .body = "OK"});
  if (!failures.empty()) {
    response.status = 400;
    response.body = fmt::format("Disallowed CORS {}", fmt::join(failures, ", "));
    return answer;
  }
  response.headers = {{"Access-Control-Allow-Methods", std::string(*method)},
                      {"Access-Control-Max-Age", "600"}};
  if (!headers.empty()) response.headers.push_back({"Access-Control-Allow-Headers", headers});
  return answer;
}

}  // namespace kvhandoff::gateway
