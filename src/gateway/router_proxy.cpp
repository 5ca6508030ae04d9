#include "gateway/router_proxy.h"

#include <fmt/format.h>

#include <map>

#include "gateway/body_claim.h"
#include "gateway/forwarding.h"
#include "gateway/handoff.h"
#include "gateway/openai/python_json.h"
#include "http/request_fields.h"
#include "library/net/periodic_timer.h"

namespace kvhandoff::gateway {
namespace {

namespace json = boost::json;

/// Tells an instance that no error of this request will invite a retry, so that it may run tools.
constexpr const char* kNoRetryHeader = "X-KV-No-Retry";

/// Remembers the role of each API address that the router uses. The pools forget a lost instance,
/// but the router keeps it.
class AddressRoles {
 public:
  enum class RequestKind { kHealth, kPrefill, kDecode };

  /// Records the role of the address in the Host header of `request`, and returns whether it is
  /// only prefill. An address that has had a decode instance needs a usable prefill instance to
  /// change its role, because one API server can have both.
  bool update_role(const Context& context, const http::Request& request, RequestKind kind) {
    const std::string host(request.find_header("Host").value_or(""));
    const auto has_address = [&](const Instance& instance) {
      return instance.get_hello().api_address() == host;
    };
    const bool has_decode = !context.decode_pool.find_instances(has_address).empty();
    const auto prefill_instances = context.prefill_pool.find_instances(has_address);
    if (!entries_.contains(host)) {
      if (!has_decode && prefill_instances.empty() && kind == RequestKind::kHealth) {
        // The instance may have been lost before this gateway started. The router needs one healthy
        // prefill address. If it is a decode instance's, the first request for it corrects that.
        return !context.prefill_pool.has_usable_instances() &&
               context.decode_pool.has_usable_instances();
      }
      if (entries_.size() == kMaxAddressCount) remove_oldest_entry();
      entries_[host].is_prefill = kind != RequestKind::kDecode || !prefill_instances.empty();
    }
    Entry& entry = entries_[host];
    entry.last_use_time = context.runtime.get_time();
    if (has_decode || std::ranges::any_of(prefill_instances, &Instance::is_usable)) {
      entry.is_prefill = !has_decode;
    }
    return entry.is_prefill;
  }

 private:
  struct Entry {
    bool is_prefill = true;
    TimePoint last_use_time;
  };

  static constexpr std::size_t kMaxAddressCount = 4096;

  void remove_oldest_entry() {
    entries_.erase(std::ranges::min_element(
        entries_, {}, [](const auto& entry) { return entry.second.last_use_time; }));
  }

  std::map<std::string, Entry> entries_;
};

/// Runs one `Handoff` without a decode instance. It never answers with an error, which the router
/// would pass to its client: after an answer without parameters, the decode instance prefills.
class ProxiedPrefill final : public http::PendingResponse {
 public:
  ProxiedPrefill(Context& context, const http::Request& request, const json::object& parameters,
                 http::Responder& responder)
      : body_claim_(context.shared, request),
        responder_(responder),
        request_id_(http::read_request_id(request, context.runtime)),
        body_(request, request_id_, context.prefill_pool.has_prefix_caches(), parameters),
        failures_(context.decode_pool, context.options.max_failed_attempts),
        placement_(context, body_.get_model(), body_.get_prefixes(),
                   body_.get_estimated_token_count()),
        recorder_(context.runtime, context.options, request_id_),
        scope_{context, request_id_, body_, placement_, handoff_sequence_, recorder_},
        handoff_(scope_, {.max_wait = Duration::max(),
                          .first_token_deadline =
                              context.runtime.get_time() + context.options.default_timeout,
                          .on_prefill_end = std::bind_front(&ProxiedPrefill::send_response, this)}),
        timer_(context.runtime, timeouts::kGatewayTickInterval,
               [this] { handoff_.check_prefill(is_due(++tick_index_, timeouts::kPollInterval)); }) {
    placement_.loads_histories = false;
    placement_.failures = &failures_;
    const auto choice = placement_.select_preferred_prefill(request);
    choice&& body_.is_transferable() ? handoff_.start_prefill(*choice) : send_response(nullptr);
    timer_.start();
  }

 private:
  void send_response(const http::Response* response) {
    responder_.send_response(response != nullptr ? *response
                                                 : http::Response{.body = R"({"choices":[]})"});
  }

  const BodyClaim body_claim_;
  http::Responder& responder_;
  const std::string request_id_;
  const EngineRequest body_;
  FailureHistory failures_;
  Placement placement_;
  HandoffSequence handoff_sequence_;
  RequestRecorder recorder_;
  const RequestScope scope_;
  Handoff handoff_;
  net::PeriodicTimer timer_;
  std::uint64_t tick_index_ = 0;
};

/// `fields` is the body of a request that runs the model, and null for any other.
std::unique_ptr<http::PendingResponse> forward_to_host(const json::object* fields, Context& context,
                                                       const http::Request& request,
                                                       http::Responder& responder) {
  const std::string_view host = request.find_header("Host").value_or("");
  for (const InstancePool* pool : {&context.decode_pool, &context.prefill_pool}) {
    const auto instances =
        pool->find_instances([&](const Instance& instance) { return instance.is_target(request); });
    if (instances.empty()) continue;
    http::Request forwarded = create_forwarded_request(request);
    // With an empty value, vLLM balances its ranks itself.
    const std::string rank(request.find_header(kDataParallelRankHeader).value_or(""));
    forwarded.headers.push_back({kDataParallelRankHeader, rank});
    // After a restart, the pool still has the predecessor at this address.
    const Instance& instance = *std::ranges::max(instances, {}, &Instance::is_usable);
    if (fields != nullptr && !instance.get_hello().fails_aborted_requests() &&
        needs_abort_check(request.path, *fields, /*is_filtered=*/false)) {
      throw create_abort_check_error();
    }
    // No agent reports a proxied request, so the proxy cannot know whether the instance has a tool.
    const bool may_run_tools = fields != nullptr && has_hosted_tool(request.path, *fields);
    if (may_run_tools) forwarded.headers.push_back({kNoRetryHeader, "1"});
    return forward_request(context, instance, std::move(forwarded), responder,
                           {.may_run_tools = may_run_tools});
  }
  throw http::RequestError(502, "unknown_instance", "Host",
                           fmt::format("no registered instance has the api_address {:?}", host));
}

std::unique_ptr<http::PendingResponse> forward_execution(Context& context,
                                                         const http::Request& request,
                                                         http::Responder& responder) {
  const json::object fields = parse_python_json(request.body).fields;
  return forward_to_host(&fields, context, request, responder);
}

/// The proxy serves the requests for a prefill instance whatever its state. A router that marked
/// all of them unhealthy would refuse requests that decode instances can prefill.
std::unique_ptr<http::PendingResponse> check_health(const std::shared_ptr<AddressRoles>& roles,
                                                    Context& context, const http::Request& request,
                                                    http::Responder& responder) {
  if (!roles->update_role(context, request, AddressRoles::RequestKind::kHealth)) {
    return forward_to_host(nullptr, context, request, responder);
  }
  responder.send_response({.body = "{}"});
  return std::make_unique<http::PendingResponse>();
}

std::unique_ptr<http::PendingResponse> start_completion(const std::shared_ptr<AddressRoles>& roles,
                                                        ModelTable& models, Context& context,
                                                        const http::Request& request,
                                                        http::Responder& responder) {
  const json::object fields = parse_python_json(request.body).fields;
  const json::value* value = http::find_field(fields, kTransferParameters);
  const json::object* parameters = value != nullptr ? value->if_object() : nullptr;
  const json::value* is_prefill =
      parameters != nullptr ? parameters->if_contains("do_remote_decode") : nullptr;
  if (is_prefill == nullptr || *is_prefill != true) {
    roles->update_role(context, request, AddressRoles::RequestKind::kDecode);
    return forward_to_host(&fields, context, request, responder);
  }
  roles->update_role(context, request, AddressRoles::RequestKind::kPrefill);
  // The router's prefill instance may be lost, and its context unknown.
  const std::string model(http::find_string_field(&fields, "model"));
  return std::make_unique<ProxiedPrefill>(model.empty() ? context : models.select_context(model),
                                          request, *parameters, responder);
}

/// The context of the instance that the Host header names, or else the default one.
Context& select_host_context(ModelTable& models, const http::Request& request) {
  if (models.get_contexts().size() == 1) return models.get_contexts().front();
  const auto is_target = [&](const Instance& instance) { return instance.is_target(request); };
  for (Context& context : models.get_contexts()) {
    if (!context.decode_pool.find_instances(is_target).empty() ||
        !context.prefill_pool.find_instances(is_target).empty()) {
      return context;
    }
  }
  return models.get_default_context();
}

}  // namespace

void add_router_proxy_routes(ModelTable& models, http::Server& server) {
  const auto add_routes = [&](const char* method, const auto& paths, const auto& handler) {
    for (const char* path : paths) {
      server.add_route(
          method, path, http::Access::kPublic,
          [&models, handler](const http::Request& request, http::Responder& responder) {
            return handler(select_host_context(models, request), request, responder);
          });
    }
  };
  const auto forward_unchanged = std::bind_front(forward_to_host, nullptr);
  const auto roles = std::make_shared<AddressRoles>();
  add_routes("GET", std::array{"/health"}, std::bind_front(check_health, roles));
  add_routes("GET",
             std::array{"/load", "/metrics", "/version", "/v1/models", "/kv_event_sources",
                        "/health_generate", "/inference/v1/render_fingerprint"},
             forward_unchanged);
  add_routes("POST", kRenderingPaths, forward_unchanged);
  add_routes("POST", kExecutionPaths, forward_execution);
  add_routes("POST", kHandoffPaths, std::bind_front(start_completion, roles, std::ref(models)));
}

}  // namespace kvhandoff::gateway
