#include "gateway/openai/request_headers.h"

#include <array>
#include <span>

#include "gateway/openai/engine_request.h"
#include "http/request_fields.h"

namespace kvhandoff::gateway {
namespace {

// tests/connector/test_request_headers.py fails if vLLM reads a header that neither this file nor
// that test names.
constexpr std::array kCommonHeaders = {"Authorization",
                                       http::kRequestIdHeader,
                                       "traceparent",
                                       "tracestate",
                                       "X-Vllm-Priority",
                                       "X-Session-ID",
                                       "endpoint-load-metrics-format",
                                       http::kLastEventIdHeader};
constexpr const char* kAdapterHeader = "X-Amzn-SageMaker-Adapter-Identifier";
constexpr std::array kInvocationHeaders = {kAdapterHeader, "X-Amzn-SageMaker-Session-Id"};

}  // namespace

std::vector<http::Header> select_forwarded_headers(const http::Request& request) {
  std::vector<http::Header> headers;
  const auto copy_headers = [&](std::span<const char* const> names) {
    for (const char* name : names) {
      if (const auto value = request.find_header(name)) {
        headers.push_back({name, std::string(*value)});
      }
    }
  };
  copy_headers(kCommonHeaders);
  if (request.path == kInvocationsPath) copy_headers(kInvocationHeaders);
  return headers;
}

std::string_view select_model(const http::Request& request, const boost::json::object& fields) {
  // On this route vLLM overwrites `model` with the header, even if the header is absent.
  if (request.path == kInvocationsPath) return request.find_header(kAdapterHeader).value_or("");
  return http::find_string_field(&fields, "model");
}

}  // namespace kvhandoff::gateway
