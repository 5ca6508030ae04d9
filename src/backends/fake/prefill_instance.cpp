// A prefill instance: it serves the API, asks its agent what to compute, and drives its ranks.
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "backends/fake/bound_port_runtime.h"
#include "backends/fake/completion_response.h"
#include "backends/fake/group_histories.h"
#include "backends/fake/openai_api.h"
#include "backends/fake/prefill_scheduler.h"
#include "backends/fake/prefix_cache.h"
#include "backends/fake/rank_group.h"
#include "kvhandoff/agent/prefill_agent.h"
#include "serving/drain_state.h"
#include "serving/gauges.h"

namespace kvhandoff::model {
namespace {

using agent::Command;
using agent::RequestId;
using http::RequestError;

constexpr Duration kKeepAliveInterval = defaults::kProgressTimeout / 8;

class PrefillInstance final : public serving::Role,
                              private RankGroup::Observer,
                              private PrefillScheduler::Executor {
 public:
  PrefillInstance(Runtime& runtime, std::unique_ptr<ComputeDevice> device, BlockPool& pool,
                  PrefillRankOptions options)
      : runtime_(runtime),
        pool_(pool),
        options_(std::move(options)),
        model_(options_.engine.model),
        prefix_cache_(options_.engine.prefix_cache_tokens, model_),
        agent_runtime_(runtime, options_.engine.agent_address),
        group_(runtime, std::move(device), pool, options_,
               net::get_advertised_address(agent_runtime_.get_address(),
                                           options_.engine.advertised_host),
               *this),
        source_(group_.get_local_worker().get_source()),
        keep_alive_timer_(runtime, kKeepAliveInterval, [this] { send_keep_alive(); }),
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
    return drain_.is_grace_period_over(runtime_.get_time()) && requests_.empty() &&
           !(histories_ && histories_->has_offers());
  }

 private:
  /// It lasts until it is cancelled, or its response has ended and its offers are released.
  struct Request {
    /// Empty once the request is computed.
    std::optional<CompletionResponse> response;
    boost::json::object transfer_parameters;
    std::vector<Token> prompt;
    PageKeys keys;
    /// The prefix hit, and then the end of a loaded history. Eviction does not affect it.
    std::size_t cached_tokens = 0;
    /// Of those tokens' blocks. Unless it is 0, all blocks from `deviation_block_index` on are
    /// wrong.
    Digest deviation = 0;
    std::size_t deviation_block_index = 0;
    /// Its handoff has the state from this token on.
    std::size_t first_offered_token = 0;
    /// For the scheduler. It is empty once that has the request.
    std::optional<ComputeLog> compute_log;
    /// The members that have not released their offer.
    std::set<std::size_t> offering_members;
    /// It offers the last block, which no consumer has cached.
    std::size_t last_member_index = 0;
  };

  [[nodiscard]] policy::UnitTime get_token_time() const {
    return model_.get_token_time() / group_.get_member_count();
  }

  void start_agent() {
    agent_.emplace(agent_runtime_,
                   agent::PrefillAgentOptions{
                       .agent = create_agent_options(options_.engine, *api_server_,
                                                     get_token_time(), [this] { run_commands(); }),
                       .endpoints = group_.get_endpoints(),
                       .can_interleave = true});
    scheduler_.emplace(runtime_, model_, group_.get_member_count(), *agent_, prefix_cache_,
                       static_cast<Executor&>(*this));
    histories_.emplace(model_, group_, *agent_,
                       std::bind_front(&PrefillInstance::add_history, this));
  }

  std::unique_ptr<http::PendingResponse> add_request(CompletionRequest body,
                                                     http::Responder& responder) {
    validate_request(body);
    std::vector<Token>& prompt = body.prompts.front();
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
    request.prompt = std::move(prompt);
    request.keys = std::move(keys);
    request.cached_tokens = cached_tokens;
    const BlockTags deviations = prefix_cache_.find_tags(request.keys, cached_tokens);
    const auto deviation = std::ranges::find_if(deviations, std::identity());
    request.deviation = deviation == deviations.end() ? 0 : *deviation;
    request.deviation_block_index = deviation - deviations.begin();
    request.compute_log.emplace(options_.engine.on_event,
                                Event{.name = {},
                                      .time = {},
                                      .request_id = accepted->handoff.request_id,
                                      .attempt = accepted->handoff.attempt,
                                      .domain = options_.domain});
    auto pending_response =
        http::create_pending_response([this, request_id] { handle_disconnect(request_id); });
    if (accepted->awaits_commands) {
      prefix_cache_.add_prefix(request.keys, cached_tokens);
      keep_alive_timer_.start();
    } else if (try_create_offers(request_id, request, accepted->handoff)) {
      start_prefill(request_id, request);
    } else {
      throw std::invalid_argument("its handoff has no valid ticket");
    }
    return pending_response;
  }

  void validate_request(const CompletionRequest& body) const {
    if (!body.is_prefill_only || body.is_streaming || body.prompts.size() > 1) {
      throw RequestError(400, "invalid_value", "kv_transfer_params.do_remote_decode",
                         "a prefill instance requires do_remote_decode, one prompt and no stream");
    }
    const BlockLayout layout = model_.get_layout(body.prompts.front().size());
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

  void run_commands() {
    for (const Command& command : agent_->take_commands()) run_command(command);
    for (const RequestId request_id : agent_->take_cancellations()) cancel_request(request_id);
  }

  void run_command(const Command& command) {
    const RequestId request_id = command.request_id;
    if (command.kind == Command::Kind::kCancelOffer) {
      return histories_->cancel_offer(command.offer_id);
    }
    const auto entry = requests_.find(request_id);
    if (command.kind == Command::Kind::kOfferHistory) {
      if (entry == requests_.end() || command.handoff.end_token > entry->second.cached_tokens) {
        return agent_->finish_offer(command.offer_id, /*is_delivered=*/false);
      }
      return histories_->start_offer(command, entry->second.prompt, entry->second.deviation);
    }
    if (entry == requests_.end()) return;
    Request& request = entry->second;
    if (command.kind == Command::Kind::kOfferHandoff) {
      if (!try_create_offers(request_id, request, command.handoff)) cancel_request(request_id);
    } else if (command.kind == Command::Kind::kLoad) {
      command.handoff.begin_token <= request.cached_tokens
          ? histories_->start_load(command, request.prompt)
          : agent_->decline_load(request_id);
    } else if (command.kind == Command::Kind::kCancelLoad) {
      histories_->cancel_load(request_id, command.reason);
    } else if (command.kind == Command::Kind::kPrefill) {
      start_prefill(request_id, request);
    }
  }

  [[nodiscard]] bool try_create_offers(RequestId request_id, Request& request,
                                       const agent::Handoff& handoff) {
    const std::vector<StatePart> parts =
        try_create_parts(model_, handoff, request.prompt, group_.get_member_count());
    if (parts.empty()) return false;
    const std::size_t first_index = parts.front().stripe.first_block_index;
    const std::size_t last_index = model_.get_layout(request.prompt.size()).get_block_count() - 1;
    request.last_member_index = (last_index - first_index) % parts.size();
    request.first_offered_token = model_.count_whole_tokens(first_index);
    proto::RankCommand::Start start;
    start.set_first_token(request.first_offered_token);
    try {
      request.offering_members = group_.start_transfer(request_id, start, parts, request.prompt);
    } catch (const std::invalid_argument&) {
      // Member 0 has an open offer with the same ticket.
      return false;
    }
    return true;
  }

  void add_history(RequestId request_id, const agent::Handoff& history, Digest deviation) {
    Request& request = requests_.at(request_id);
    if (request.deviation == 0) {
      request.deviation_block_index = model_.count_whole_blocks(history.begin_token);
    }
    request.deviation += deviation;
    request.cached_tokens =
        std::max(request.cached_tokens,
                 model_.count_whole_tokens(model_.count_whole_blocks(history.end_token)));
    cache_deviation(request, request.cached_tokens);
  }

  /// The scheduler caches the pages of a prompt, and this adds what is wrong with their bytes.
  void cache_deviation(const Request& request, std::size_t token_count) {
    if (request.deviation == 0) return;
    BlockTags deviations(request.deviation_block_index);
    deviations.resize(model_.count_whole_blocks(token_count), request.deviation);
    prefix_cache_.add_prefix(request.keys, token_count, deviations);
  }

  void start_prefill(RequestId request_id, Request& request) {
    if (!request.compute_log) return;
    ComputeLog log = std::move(*request.compute_log);
    request.compute_log.reset();
    scheduler_->add_request(
        request_id,
        {.token_count = request.prompt.size(),
         .cached_tokens = request.cached_tokens,
         .first_token = std::min(request.cached_tokens, request.first_offered_token),
         .keys = request.keys},
        std::move(log));
  }

  /// Without it, the unpublished offers of a request that waits for its history would be a stall.
  void send_keep_alive() {
    const auto is_waiting = [](const auto& entry) { return entry.second.compute_log.has_value(); };
    if (std::ranges::none_of(requests_, is_waiting)) return keep_alive_timer_.stop();
    if (group_.has_queued_steps()) return;
    proto::RankCommand command;
    command.mutable_keep_alive();
    group_.broadcast_command(command);
  }

  bool try_allocate(RequestId request_id) override {
    // Member 0 has the largest stripe, so another member lacks blocks only while it lags.
    return group_.get_local_worker().try_allocate(request_id);
  }

  void submit_step(const agent::PrefillChunk& chunk, Duration device_time, Task on_done) override {
    const Request& request = requests_.at(chunk.request_id);
    cache_deviation(request, chunk.end_token);
    proto::RankCommand command;
    command.set_request_id(chunk.request_id);
    command.mutable_step()->set_deviation(request.deviation);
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
    histories_->remove_load(request_id);
    group_.cancel_transfers(request_id);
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
    if (histories_) histories_->handle_member_loss(member_index);
    for (auto next = requests_.begin(); next != requests_.end();) {
      auto& [request_id, request] = *next++;
      request.offering_members.erase(member_index);
      request.response ? cancel_request(request_id) : remove_if_released(request_id);
    }
  }

  void handle_transfer_report(std::size_t member_index, const proto::RankReport& report) override {
    if (!report.has_cancelled() && !report.has_released()) {
      if (histories_) histories_->handle_report(member_index, report);
      return;
    }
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
  const ModelOptions& model_;
  PrefixCache prefix_cache_;
  BoundPortRuntime agent_runtime_;
  RankGroup group_;
  Source& source_;
  /// These three are empty until the group is complete for the first time.
  std::optional<agent::PrefillAgent> agent_;
  std::optional<PrefillScheduler> scheduler_;
  std::optional<GroupHistories> histories_;
  net::PeriodicTimer keep_alive_timer_;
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
