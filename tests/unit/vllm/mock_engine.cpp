#include "unit/vllm/mock_engine.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>
#include <boost/json/value_to.hpp>

#include "http/openai_api.h"

namespace kvhandoff::vllm {
namespace {

namespace json = boost::json;
using Tokens = std::vector<http::Token>;

constexpr Duration kStepTime = 20ms;

std::string append_next_token(Tokens& tokens) {
  std::uint32_t hash = 0;
  for (const http::Token token : tokens) hash = (hash * 31 + token) % 49'999;
  tokens.push_back(hash);
  return fmt::format(" {}", hash);
}

bool is_true(const json::object& object, std::string_view key) {
  return object.contains(key) && object.at(key) == true;
}

json::array to_array(const Tokens& tokens) {
  return json::value_from(tokens).as_array();
}

}  // namespace

Tokens tokenize_text(std::string_view text) {
  return {text.begin(), text.end()};
}

std::string generate_text(Tokens tokens, std::size_t token_count) {
  std::string text;
  for (std::size_t index = 0; index < token_count; ++index) text += append_next_token(tokens);
  return text;
}

class MockEngine::Generation final : public http::PendingResponse {
 public:
  Generation(MockEngine& engine, json::object body, http::Responder& responder)
      : engine_(engine),
        body_(std::move(body)),
        responder_(responder),
        tokens_(read_prompt()),
        prompt_size_(tokens_.size()) {
    ++engine_.open_count_;
    if (is_true(body_, "stream")) responder_.start_stream({.content_type = "text/event-stream"});
    const json::object& parameters = get_parameters();
    is_transferred_ = is_true(parameters, "do_remote_prefill") &&
                      !engine_.unreachable_pods.contains(parameters.at("pod").as_string().c_str());
    const TimePoint now = engine_.core_process.get_time();
    Duration delay = kStepTime;
    if (!is_transferred_) {
      engine_.prefill_end_ = std::max(engine_.prefill_end_, now) +
                             engine_.prefill_time_per_token * static_cast<int>(prompt_size_);
      delay = engine_.prefill_end_ - now;
    }
    timer_->start(delay, [this] { run_step(); });
  }
  ~Generation() override { --engine_.open_count_; }

 private:
  [[nodiscard]] const json::object& get_parameters() const {
    return body_.at("kv_transfer_params").as_object();
  }
  [[nodiscard]] bool is_chat() const { return body_.contains("messages"); }

  [[nodiscard]] Tokens read_prompt() const {
    const json::value* ids = get_parameters().if_contains("prompt_token_ids");
    if (ids != nullptr && !engine_.ignores_prompt_token_ids) return json::value_to<Tokens>(*ids);
    const json::value& prompt =
        is_chat() ? body_.at("messages").at(0).at("content") : body_.at("prompt");
    return prompt.is_string() ? tokenize_text(prompt.get_string()) : json::value_to<Tokens>(prompt);
  }

  void run_step() {
    if (engine_.is_hung_) return;
    if (engine_.api_process.is_paused()) return timer_->start(kStepTime, [this] { run_step(); });
    if (tokens_.size() == prompt_size_ && is_chat() && is_true(body_, "stream")) {
      json::object chunk = create_chunk({{"delta", {{"role", "assistant"}, {"content", ""}}}});
      if (is_true(body_, "return_token_ids")) chunk["prompt_token_ids"] = to_array(tokens_);
      write_chunk(chunk);
    }
    json::object choice;
    if (is_true(body_, "return_token_ids") && tokens_.size() == prompt_size_ && !is_chat()) {
      choice["prompt_token_ids"] = to_array(tokens_);
    }
    if (is_true(body_, "stream")) text_.clear();
    text_ += append_next_token(tokens_);
    if (is_true(body_, "return_token_ids")) choice["token_ids"] = json::array(1, tokens_.back());
    if (is_chat()) {
      choice[is_true(body_, "stream") ? "delta" : "message"] = json::object{{"content", text_}};
    } else {
      choice["text"] = text_;
    }
    const std::size_t count = tokens_.size() - prompt_size_;
    const bool is_aborted = count == engine_.abort_token_count;
    if (is_aborted || count == body_.at("max_tokens").to_number<std::size_t>()) {
      choice["finish_reason"] = is_aborted ? "abort" : "length";
      return finish_response(create_chunk(std::move(choice)));
    }
    if (is_true(body_, "stream")) write_chunk(create_chunk(std::move(choice)));
    timer_->start(kStepTime, [this] { run_step(); });
  }

  void finish_response(json::object chunk) {
    chunk["kv_transfer_params"] =
        is_true(get_parameters(), "do_remote_decode")
            ? json::object{{"do_remote_prefill", true}, {"pod", engine_.name_}}
            : json::object{{"kv_path", is_transferred_ ? "transfer" : "local_prefill"}};
    chunk["usage"] = json::object{{"prompt_tokens", prompt_size_},
                                  {"completion_tokens", tokens_.size() - prompt_size_}};
    if (!is_true(body_, "stream"))
      return responder_.send_response({.body = json::serialize(chunk)});
    write_chunk(chunk);
    responder_.end_stream("data: [DONE]\n\n");
  }

  [[nodiscard]] json::object create_chunk(json::object choice) const {
    return {{"created", engine_.name_}, {"choices", json::array(1, std::move(choice))}};
  }
  void write_chunk(const json::object& chunk) {
    responder_.write_chunk("data: " + json::serialize(chunk) + "\n\n");
  }

  MockEngine& engine_;
  json::object body_;
  http::Responder& responder_;
  Tokens tokens_;
  std::size_t prompt_size_;
  bool is_transferred_ = false;
  std::string text_;
  std::unique_ptr<Timer> timer_ = engine_.core_process.create_timer();
};

MockEngine::MockEngine(simulation::World& world, const std::string& name, std::uint16_t api_port,
                       const std::vector<Address>& trackers, const std::string& fingerprint)
    : api_process(world.start_process(name + "/api")),
      core_process(world.start_process(name + "/core")),
      name_(name),
      server_(http::start_server(api_process, {.address = {.port = api_port}})) {
  const std::string api_address = server_->get_address().to_string();
  if (name.starts_with("pod/")) {
    source_ =
        std::make_unique<Source>(core_process, SourceOptions{.domain = {"host-of-" + name, name},
                                                             .rank = 0,
                                                             .service_address = api_address,
                                                             .trackers = trackers,
                                                             .fingerprint = fingerprint});
  } else {
    watcher_ = std::make_unique<FleetWatcher>(
        core_process, FleetWatcherOptions{.trackers = trackers,
                                          .fingerprint = fingerprint,
                                          .advertisement = ConsumerInfo{name, api_address}});
  }
  const auto start_generation = [this](const http::Request& request, http::Responder& responder) {
    requests.push_back({api_process.get_time(), request, json::parse(request.body).as_object()});
    if (status != 200) throw http::RequestError(status, "mock_error", "", "from " + name_);
    return std::make_unique<Generation>(*this, requests.back().body, responder);
  };
  for (const char* path : {"/v1/completions", "/v1/chat/completions"}) {
    server_->add_route("POST", path, http::Access::kPublic, start_generation);
  }
  server_->add_get_route("/v1/models", http::Access::kPublic,
                         [] { return http::Response{.body = R"({"data":[{"id":"mock"}]})"}; });
  http::add_health_route(*server_);
}

MockEngine::~MockEngine() = default;

void MockEngine::kill_processes() {
  api_process.kill();
  core_process.kill();
}

void MockEngine::pause_processes() {
  api_process.pause();
  core_process.pause();
}

void MockEngine::resume_processes() {
  api_process.resume();
  core_process.resume();
}

void MockEngine::hang_compute() {
  is_hung_ = true;
  if (source_) source_->set_pending_work(true);
}

}  // namespace kvhandoff::vllm
