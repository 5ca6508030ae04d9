// A prefill instance: it serves the API, asks its agent what to compute, and drives its ranks.
#include <fmt/format.h>

#include <set>

#include "backends/fake/bound_port_runtime.h"
#include "backends/fake/completion_response.h"
#include "backends/fake/openai_api.h"
#include "backends/fake/prefill_scheduler.h"
#include "backends/fake/prefix_cache.h"
#include "backends/fake/rank_group.h"
#include "kvhandoff/agent/prefill_agent.h"
#include "serving/drain_state.h"
#include "serving/gauges.h"

namespace kvhandoff::model {
namespace {

using agent::RequestId;
using http::RequestError;

constexpr std::ptrdiff_t kMaxCommandTokens = net::kMaxMessageBytes / 2 / sizeof(Token);

class PrefillInstance final : public serving::Role,
                              private RankGroup::Observer,
                              private PrefillScheduler::Executor {
 public:
  PrefillInstance(Runtime& runtime, std::unique_ptr<ComputeDevice> device, BlockPool& pool,
                  PrefillRankOptions options)
      : runtime_(runtime),
        pool_(pool),
        options_(std::move(options)),
        prefix_cache_(options_.engine.prefix_cache_tokens, options_.engine.model),
        agent_runtime_(runtime, options_.engine.agent_address),
        group_(runtime, std::move(device), pool, options_,
               net::get_advertised_address(agent_runtime_.get_address(),
                                           options_.engine.advertised_host),
               *this),
        source_(group_.get_local_worker().get_source()),
        api_server_(start_api_server(runtime, options_.engine,
                                     std::bind_front(&PrefillInstance::add_request, this))) {
    if (group_.is_complete()) start_agent();
  }

  [[nodiscard]] bool is_ready() const override {
    return group_.is_complete() && source_.is_registered() && !drain_.is_started() && is_healthy();
  }

  [[nodiscard]] bool is_healthy() const override { return !source_.is_stalled(); }

  [[nodiscard]] std::vector<serving::Gauge> get_gauges() const override {
    std::vector<serving::Gauge> gauges = group_.get_local_worker().get_gauges();
    gauges.push_back(
        serving::create_slowdown_gauge(agent_ ? agent_->get_unit_time() / get_token_time() : 1));
    return gauges;
  }

  void start_drain() override {
    drain_.start(runtime_.get_time());
    source_.start_drain();
    if (agent_) agent_->start_drain();
  }

  [[nodiscard]] bool is_drained() const override {
    return drain_.is_grace_period_over(runtime_.get_time()) && requests_.empty();
  }

 private:
  /// It lasts until it is cancelled, or its response has ended and its offers are released.
  struct Request {
    /// Empty once the request is computed.
    std::optional<CompletionResponse> response;
    boost::json::object transfer_parameters;
    /// The members that have not released their offer.
    std::set<std::size_t> offering_members;
    /// It offers the last block, which no consumer has cached.
    std::size_t last_member_index = 0;
  };

  [[nodiscard]] policy::UnitTime get_token_time() const {
    return options_.engine.model.get_token_time() / group_.get_member_count();
  }

  void start_agent() {
    agent_.emplace(agent_runtime_,
                   agent::PrefillAgentOptions{.agent = create_agent_options(
                                                  options_.engine, *api_server_, get_token_time(),
                                                  [this] { apply_cancellations(); }),
                                              .endpoints = group_.get_endpoints(),
                                              .can_interleave = true});
    scheduler_.emplace(runtime_, options_.engine.model, group_.get_member_count(), *agent_,
                       prefix_cache_, static_cast<Executor&>(*this));
  }

  std::unique_ptr<http::PendingResponse> add_request(const CompletionRequest& body,
                                                     http::Responder& responder) {
    validate_request(body);
    const std::span<const Token> prompt = body.prompts.front();
    PageKeys keys = prefix_cache_.compute_keys(prompt);
    const std::size_t cached_tokens = prefix_cache_.count_cached_tokens(keys);
    const std::optional<agent::AcceptedPrefill> accepted =
        agent_->add_request({body.dispatch, body.request_id, prompt.size(), cached_tokens});
    // The agent tells the gateway of its refusal, and the gateway closes the request.
    if (!accepted) return std::make_unique<http::PendingResponse>();

    const RequestId request_id = accepted->request_id;
    Request& request = requests_[request_id];
    request.response.emplace(responder, body, runtime_.get_wall_time());
    if (body.dispatch.empty() || body.is_proxied) {
      request.transfer_parameters[agent::kDispatchParameter] =
          accepted->handoff.to_dispatch(agent_->get_unit_time());
    }
    auto pending_response =
        http::create_pending_response([this, request_id] { handle_disconnect(request_id); });
    create_offers(request_id, request, prompt, accepted->handoff);
    scheduler_->add_request(
        request_id,
        {.token_count = prompt.size(), .cached_tokens = cached_tokens, .keys = std::move(keys)},
        ComputeLog(options_.engine.on_event, {.request_id = accepted->handoff.request_id,
                                              .attempt = accepted->handoff.attempt,
                                              .domain = options_.domain}));
    return pending_response;
  }

  void validate_request(const CompletionRequest& body) const {
    if (!body.is_prefill_only || body.is_streaming || body.prompts.size() > 1) {
      throw RequestError(400, "invalid_value", "kv_transfer_params.do_remote_decode",
                         "a prefill instance requires do_remote_decode, one prompt and no stream");
    }
    const BlockLayout layout = options_.engine.model.get_layout(body.prompts.front().size());
    const std::size_t capacity = pool_.get_block_count() * group_.get_member_count();
    if (layout.get_block_count() > capacity) {
      throw RequestError(413, "prompt_too_large", body.get_prompt_field(),
                         fmt::format("the prompt's state has {} blocks, and the pools hold {}",
                                     layout.get_block_count(), capacity));
    }
    if (!group_.is_complete()) {
      throw RequestError(503, "generation_failed", "", "a rank of this instance is not connected");
    }
  }

  void create_offers(RequestId request_id, Request& request, std::span<const Token> prompt,
                     const agent::Handoff& handoff) {
    const std::vector<Ticket> tickets =
        create_stripe_tickets(options_.engine.model, handoff, prompt);
    request.last_member_index =
        (options_.engine.model.get_layout(prompt.size()).get_block_count() - 1) % tickets.size();
    proto::RankCommand command;
    command.set_request_id(request_id);
    for (; std::ssize(prompt) > kMaxCommandTokens; prompt = prompt.subspan(kMaxCommandTokens)) {
      command.mutable_prompt_part()->mutable_tokens()->Assign(prompt.begin(),
                                                              prompt.begin() + kMaxCommandTokens);
      for (std::size_t index = 0; index < tickets.size(); ++index)
        group_.send_command(index, command);
    }
    proto::RankCommand::Start& start = *command.mutable_start();
    start.mutable_prompt()->Add(prompt.begin(), prompt.end());
    start.set_stripe_count(tickets.size());
    for (std::size_t index = 0; index < tickets.size(); ++index) {
      start.set_stripe_index(index);
      start.set_ticket(tickets[index].to_bytes());
      group_.send_command(index, command);
      request.offering_members.insert(index);
    }
  }

  bool try_allocate(RequestId request_id) override {
    // Member 0 has the largest stripe, so another member lacks blocks only while it lags.
    return group_.get_local_worker().try_allocate(request_id);
  }

  void submit_step(const agent::PrefillChunk& chunk, Duration device_time, Task on_done) override {
    proto::RankCommand command;
    command.set_request_id(chunk.request_id);
    command.mutable_step()->set_begin_token(chunk.begin_token);
    command.mutable_step()->set_end_token(chunk.end_token);
    command.mutable_step()->set_device_ns(device_time.count());
    group_.submit_step(std::move(command), std::move(on_done));
  }

  void finish_prefill(RequestId request_id) override {
    Request& request = requests_.at(request_id);
    request.response.value().send_transfer_parameters(request.transfer_parameters);
    request.response.reset();
    remove_if_released(request_id);
  }

  void apply_cancellations() {
    for (const RequestId request_id : agent_->take_cancellations()) cancel_request(request_id);
  }

  /// As in vLLM, a client that leaves before the response cancels the request.
  void handle_disconnect(RequestId request_id) {
    const auto entry = requests_.find(request_id);
    if (entry == requests_.end() || !entry->second.response) return;
    entry->second.response.reset();
    cancel_request(request_id);
  }

  void cancel_request(RequestId request_id) {
    const auto entry = requests_.find(request_id);
    if (entry == requests_.end()) return;
    Request& request = entry->second;
    scheduler_->remove_request(request_id);
    if (request.response) {
      request.response->send_error({503, "generation_failed", "", "the handoff was cancelled"});
    }
    proto::RankCommand command;
    command.set_request_id(request_id);
    command.mutable_cancel();
    for (const std::size_t index : request.offering_members) group_.send_command(index, command);
    // The agent must not count the remaining work while the ranks release their blocks.
    requests_.erase(entry);
    agent_->remove_request(request_id, /*is_completed=*/false);
  }

  void remove_if_released(RequestId request_id) {
    const Request& request = requests_.at(request_id);
    if (request.response || !request.offering_members.empty()) return;
    requests_.erase(request_id);
    agent_->remove_request(request_id, /*is_completed=*/true);
  }

  void handle_group_complete() override {
    if (!agent_) start_agent();
  }

  void handle_member_loss(std::size_t member_index) override {
    for (auto next = requests_.begin(); next != requests_.end();) {
      auto& [request_id, request] = *next++;
      request.offering_members.erase(member_index);
      request.response ? cancel_request(request_id) : remove_if_released(request_id);
    }
  }

  void handle_offer_report(std::size_t member_index, const proto::RankReport& report) override {
    const auto entry = requests_.find(report.request_id());
    if (entry == requests_.end()) return;
    // A consumer declines the other stripes also if it has cached all their blocks.
    if (!report.released().is_delivered() && member_index == entry->second.last_member_index) {
      return cancel_request(report.request_id());
    }
    if (report.has_released()) entry->second.offering_members.erase(member_index);
    remove_if_released(report.request_id());
  }

  Runtime& runtime_;
  BlockPool& pool_;
  PrefillRankOptions options_;
  PrefixCache prefix_cache_;
  BoundPortRuntime agent_runtime_;
  RankGroup group_;
  Source& source_;
  /// These two are empty until the group is complete for the first time.
  std::optional<agent::PrefillAgent> agent_;
  std::optional<PrefillScheduler> scheduler_;
  std::map<RequestId, Request> requests_;
  serving::DrainState drain_;
  /// Its destructor cancels the open requests, so it is declared after what they use.
  std::unique_ptr<http::RequestServer> api_server_;
};

}  // namespace

std::unique_ptr<serving::Role> create_prefill_rank(Runtime& runtime, Devices devices,
                                                   BlockPool& pool, PrefillRankOptions options) {
  if (options.group_address && options.rank != 0) {
    return create_group_member(runtime, std::move(devices.device), pool, std::move(options));
  }
  return std::make_unique<PrefillInstance>(runtime, std::move(devices.device), pool,
                                           std::move(options));
}

}  // namespace kvhandoff::model
