#include "gateway/forwarding.h"

#include <boost/algorithm/string/replace.hpp>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "gateway/body_claim.h"
#include "gateway/openai/engine_request.h"
#include "gateway/openai/python_json.h"
#include "gateway/openai/request_headers.h"
#include "gateway/placement.h"
#include "gateway/query.h"
#include "http/request_fields.h"

namespace kvhandoff::gateway {
namespace {

namespace json = boost::json;

http::RequestError create_no_answer_error() {
  return {503, "no_decode_worker", "", "the instance did not answer"};
}

/// The OpenAI client escapes the slash of a model's name in a path.
std::string decode_slashes(const std::string& path) {
  return boost::ireplace_all_copy(path, "%2F", "/");
}

// NOLINTNEXTLINE(misc-no-recursion): the parser has limited the depth.
void reject_transfer_parameters(const json::object& fields) {
  for (const auto& [key, value] : fields) {
    if (!value.is_null() && (key == kTransferParameters || key == kEncoderTransferParameters)) {
      throw http::RequestError(400, "invalid_value", key, std::string(key) + " must be null");
    }
    if (value.is_object()) reject_transfer_parameters(value.get_object());
  }
}

class ForwardedRequest final : public http::PendingResponse {
 public:
  ForwardedRequest(Context& context, const Instance& instance, http::Request request,
                   http::Responder& responder, const ForwardingOptions& options)
      : body_claim_(context.shared, request),
        responder_(responder),
        pool_(instance.get_hello().is_prefill() ? context.prefill_pool : context.decode_pool),
        instance_id_(instance.get_id()),
        timeout_(context.options.default_timeout),
        may_run_tools_(options.may_run_tools),
        timer_(context.runtime.create_timer()),
        deadline_timer_(context.runtime.create_timer()) {
    const Task on_progress = [this] { relay_input(); };
    if (options.query_model) {
      query_.emplace(context, instance, std::move(request), *options.query_model, on_progress);
    } else {
      exchange_ = instance.start_exchange(std::move(request), on_progress);
    }
    start_timer();
    if (!options.client_timeout) return;
    // A short timeout is mostly left to the instance.
    const Duration margin = std::min(timeouts::kDeliveryMargin, *options.client_timeout / 2);
    deadline_timer_->start(*options.client_timeout - margin, [this] {
      end_response({503, "generation_failed", "", "no output arrived by the deadline"});
    });
  }
  ~ForwardedRequest() override {
    if (responder_.is_server_stopping() && (exchange_ || query_))
      end_response(create_shutdown_error());
  }

 private:
  [[nodiscard]] http::Exchange& get_exchange() const {
    return query_ ? query_->get_exchange() : *exchange_;
  }

  void start_timer() {
    timer_->start(timeout_, [this] {
      const auto is_own_instance = [this](const Instance& instance) {
        return instance.get_id() == instance_id_ && instance.is_usable() &&
               !instance.get_load().is_stalled() &&
               instance.get_api_state() == ApiMonitor::State::kResponsive;
      };
      if (query_ || pool_.find_instances(is_own_instance).empty()) return end_response();
      // The agent's answers say nothing about the API server. The next expiry has the result.
      pool_.get_instance(instance_id_).request_api_probe();
      start_timer();
    });
  }

  void relay_input() {
    http::Exchange& exchange = get_exchange();
    http::Response& response = exchange.get_response();
    bool has_progress = true;
    if (response.content_type.starts_with("text/event-stream")) {
      std::exchange(is_streaming_, true) ? responder_.write_chunk(response.body)
                                         : responder_.start_stream(response);
      has_progress = scan_for_output(response.body);
      if (has_progress) deadline_timer_->cancel();
      response.body.clear();
    }
    if (exchange.is_complete() || !exchange.get_error().empty()) return end_response();
    if (has_progress) start_timer();
  }

  /// Returns whether the stream's next `text` has more than comments, which an API server sends
  /// while its engine hangs too.
  bool scan_for_output(std::string_view text) {
    bool has_output = false;
    for (const char character : text) {
      if (character == '\n' || character == '\r') {
        first_line_character_.reset();
      } else {
        if (!first_line_character_) first_line_character_ = character;
        has_output |= first_line_character_ != ':';
      }
    }
    return has_output;
  }

  /// The client gets `cause` unless the instance's response is complete.
  void end_response(const http::RequestError& cause = create_no_answer_error()) {
    const bool may_have_run_tools = may_run_tools_ && !get_exchange().is_refused();
    const http::Response error =
        may_have_run_tools ? create_response_without_retry(cause) : cause.to_response();
    const bool is_complete = get_exchange().is_complete();
    if (is_streaming_ && is_complete) {
      responder_.end_stream("");
    } else if (is_streaming_) {
      // The empty line ends an event that was cut. Clients of some routes skip the error event.
      responder_.break_stream("\n\n" + http::format_error_event(error));
    } else {
      responder_.send_response(is_complete ? get_exchange().get_response() : error);
    }
    exchange_.reset();
    query_.reset();
    timer_->cancel();
    deadline_timer_->cancel();
  }

  const BodyClaim body_claim_;
  http::Responder& responder_;
  const InstancePool& pool_;
  const policy::InstanceId instance_id_;
  const Duration timeout_;
  const bool may_run_tools_;
  /// Until the end, exactly one of them is set.
  std::optional<Query> query_;
  std::unique_ptr<http::Exchange> exchange_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Timer> deadline_timer_;
  bool is_streaming_ = false;
  /// That of the stream's current line.
  std::optional<char> first_line_character_;
};

/// It asks the API servers, because an agent is not told when an adapter is unloaded.
class ModelListRequest final : public http::PendingResponse {
 public:
  ModelListRequest(ModelTable& models, const http::Request& request, http::Responder& responder)
      : responder_(responder), timer_(models.get_shared_state().runtime.create_timer()) {
    for (Context& context : models.get_contexts()) {
      for (const Instance* instance : select_instances(context)) {
        queries_.try_emplace(instance, context, *instance, request, "",
                             std::bind_front(&ModelListRequest::merge_response, this, instance));
      }
    }
    if (queries_.empty()) throw models.get_default_context().decode_pool.create_unavailable_error();
    timer_->start(models.get_shared_state().options.default_timeout, [this] { send_response(); });
  }

 private:
  /// One decode instance, and each other one that has adapters or a further name.
  static std::vector<const Instance*> select_instances(Context& context) {
    const std::string model;
    const policy::PromptPrefixes prefixes;
    const auto choice =
        Placement(context, model, prefixes, 0).select_decode(nullptr, /*accepts_full=*/true);
    if (!choice) return {};
    const Instance& first = context.decode_pool.get_instance(choice->instance_id);
    const auto& first_names = first.get_hello().model_names();
    std::set<std::string> names(first_names.begin(), first_names.end());
    return context.decode_pool.find_instances([&](const Instance& instance) {
      if (!instance.is_usable()) return false;
      const std::size_t name_count = names.size();
      names.insert(instance.get_hello().model_names().begin(),
                   instance.get_hello().model_names().end());
      return &instance == &first || names.size() > name_count || !instance.get_adapters().empty();
    });
  }

  /// `instance` is only a key: its pool may have removed it.
  void merge_response(const Instance* instance) {
    http::Exchange& exchange = queries_.at(instance).get_exchange();
    if (!exchange.is_complete() && exchange.get_error().empty()) return;
    json::error_code error;
    const json::value document = json::parse(exchange.get_response().body, error);
    if (const json::value* data = document.find_pointer("/data", error); data && data->is_array()) {
      for (const json::value& model : data->get_array()) {
        const std::string_view name = http::find_string_field(model.if_object(), "id");
        if (model_names_.emplace(name).second) models_.push_back(model);
      }
      timer_->start(timeouts::kApiStallTimeout, [this] { send_response(); });
    } else if (exchange.is_complete()) {
      error_ = exchange.get_response();
    }
    queries_.erase(instance);
    if (queries_.empty()) send_response();
  }

  void send_response() {
    const json::object list{{"object", "list"}, {"data", models_}};
    responder_.send_response(models_.empty() ? error_
                                             : http::Response{.body = json::serialize(list)});
    queries_.clear();
    timer_->cancel();
  }

  http::Responder& responder_;
  std::map<const Instance*, Query> queries_;
  std::unique_ptr<Timer> timer_;
  json::array models_;
  std::set<std::string> model_names_;
  http::Response error_ = create_no_answer_error().to_response();
};

}  // namespace

ForwardedBody validate_forwarded_body(const http::Request& request) {
  if (constexpr std::string_view kPrefix = "/v1/models/"; request.path.starts_with(kPrefix)) {
    return {decode_slashes(request.path.substr(kPrefix.size()))};
  }
  if (request.method != "POST") return {};
  const DenseBodyLock lock = lock_dense_body_or_refuse(request.body);
  const json::object fields = parse_python_json(request.body).fields;
  reject_transfer_parameters(fields);
  return {std::string(select_model(request, fields)),
          needs_abort_check(request.path, fields, /*is_filtered=*/false)};
}

http::Request create_forwarded_request(const http::Request& request) {
  std::vector<http::Header> headers = select_forwarded_headers(request);
  if (request.method != "POST")
    return {"GET", decode_slashes(request.path), std::move(headers), ""};
  http::Request forwarded{"POST", request.path, std::move(headers), ""};
  forwarded.append_body(request.share_body());
  return forwarded;
}

std::unique_ptr<http::PendingResponse> forward_request(Context& context, const Instance& instance,
                                                       http::Request request,
                                                       http::Responder& responder,
                                                       const ForwardingOptions& options) {
  return std::make_unique<ForwardedRequest>(context, instance, std::move(request), responder,
                                            options);
}

std::unique_ptr<http::PendingResponse> list_models(ModelTable& models, const http::Request& request,
                                                   http::Responder& responder) {
  return std::make_unique<ModelListRequest>(models, request, responder);
}

}  // namespace kvhandoff::gateway
