// A decode worker: it gets each request's state as its agent commands, and streams the tokens of
// all requests in batched steps.
#include <fmt/format.h>

#include <boost/container/flat_map.hpp>
#include <map>
#include <stdexcept>

#include "backends/fake/completion_response.h"
#include "backends/fake/decode_arrival.h"
#include "backends/fake/decode_stepper.h"
#include "backends/fake/device_probe.h"
#include "backends/fake/history_sender.h"
#include "backends/fake/openai_api.h"
#include "backends/fake/prefill_scheduler.h"
#include "backends/fake/prefix_cache.h"
#include "backends/fake/state_kernels.h"
#include "backends/fake/tokenizer.h"
#include "http/prefetch.h"
#include "kvhandoff/agent/decode_agent.h"
#include "library/net/lifetime.h"
#include "library/net/periodic_timer.h"
#include "serving/drain_state.h"
#include "serving/gauges.h"

namespace kvhandoff::model {
namespace {

using agent::Command;
using agent::RequestId;
using Seconds = std::chrono::duration<double>;

/// The longest timeout of a request. The agent and the gateway end a load much sooner.
constexpr Duration kMaxLoadTime = std::chrono::days(1);

/// A gateway resumes any stream with token ids, so these do not show what its client sends.
AnswerFormat get_answer_format(const CompletionRequest& request) {
  if (request.kind == CompletionKind::kChat) return AnswerFormat::kAssistantMessage;
  return request.is_prompt_tokenized && request.resumed_tokens.empty() ? AnswerFormat::kTokenIds
                                                                       : AnswerFormat::kText;
}

/// Null unless the worker offers histories.
std::unique_ptr<Source> create_history_source(Runtime& runtime, const DecodeWorkerOptions& worker) {
  if (!worker.engine.transfers_history()) return nullptr;
  SourceOptions options =
      create_source_options(worker.engine, {worker.engine.agent_address.host, worker.data_port},
                            {worker.name, worker.name});
  options.is_decode_pod = true;
  return std::make_unique<Source>(runtime, std::move(options));
}

class DecodeWorker final : public serving::Role, private PrefillScheduler::Executor {
 public:
  DecodeWorker(Runtime& runtime, Devices devices, BlockPool& pool, DecodeWorkerOptions options)
      : runtime_(runtime),
        pool_(pool),
        options_(std::move(options)),
        model_(options_.engine.model),
        devices_(std::move(devices)),
        prefix_cache_(options_.engine.prefix_cache_tokens, model_),
        free_cache_tokens_(options_.decode_cache_tokens),
        source_(create_history_source(runtime, options_)),
        api_server_(start_api_server(runtime, options_.engine,
                                     std::bind_front(&DecodeWorker::add_request, this))),
        agent_(runtime,
               {.agent = create_agent_options(options_.engine, *api_server_,
                                              model_.get_token_time() / model_.get_prefill_share(),
                                              [this] { run_commands(); }),
                .max_stream_count = options_.max_stream_count,
                .initial_step_interval = options_.initial_step_interval,
                .endpoints = source_ ? std::vector{source_->get_endpoint()}
                                     : std::vector<SourceEndpoint>()}),
        fleet_watcher_(runtime, {.trackers = options_.engine.trackers,
                                 .secret = options_.engine.secret,
                                 .fingerprint = model_.get_fingerprint(),
                                 .advertisement =
                                     ConsumerInfo{options_.name, agent_.get_address().to_string()},
                                 .on_event = options_.engine.on_event}),
        loader_(runtime, {.fleet_watcher = &fleet_watcher_,
                          .secret = options_.engine.secret,
                          .fingerprint = model_.get_fingerprint(),
                          .failure_scope = options_.engine.failure_scope,
                          .silence_timeout = options_.engine.silence_timeout,
                          .receive_runtimes = options_.receive_runtimes,
                          .on_event = options_.engine.on_event}),
        scheduler_(runtime, model_, /*rank_count=*/1, agent_, prefix_cache_, *this),
        stepper_(runtime, *devices_.device, model_.get_decode_step_time(),
                 [this] { return write_tokens(); }),
        // The loader updates the progress in the same wake-up, and has to run first.
        load_timer_(runtime, kLoadReportInterval,
                    [this] { runtime_.post(lifetime_.guard([this] { report_loads(); })); }),
        probe_(runtime, *devices_.device, model_, stepper_, agent_, options_.samples_speed) {
    if (source_)
      history_sender_.emplace(runtime, *source_, /*has_prefill_offers=*/false, pool,
                              std::bind_front(&DecodeWorker::finish_offer, this));
    report_free_memory();
  }

  /// Destroying the server removes the open requests, which needs the other members.
  ~DecodeWorker() override { api_server_.reset(); }

  [[nodiscard]] bool is_ready() const override {
    return fleet_watcher_.is_registered() && !drain_.is_started() && is_healthy();
  }

  [[nodiscard]] bool is_healthy() const override { return !agent_.is_stalled(); }

  [[nodiscard]] std::vector<serving::Gauge> get_gauges() const override {
    std::vector<serving::Gauge> gauges = serving::get_pool_gauges(pool_);
    gauges.insert(
        gauges.end(),
        {serving::create_open_requests_gauge(requests_.size()),
         serving::create_open_offers_gauge(count_offers()),
         serving::get_healthy_pods_gauge(fleet_watcher_.get_pods()),
         serving::create_slowdown_gauge(agent_.get_unit_time() / model_.get_token_time()),
         serving::create_gauge("decode_cache_tokens", "The capacity of the decode cache.",
                               options_.decode_cache_tokens),
         serving::create_gauge("decode_cache_tokens_used", "Tokens that open responses hold.",
                               options_.decode_cache_tokens - free_cache_tokens_),
         {"local_prefill_queue_seconds",
          "The expected time until the queued local prefill is done.",
          Seconds(agent_.get_queue_time()).count()},
         {"local_prefill_budget_ratio", "The share of the device that decode steps leave unused.",
          model_.get_prefill_share()},
         {"decode_step_seconds", "The recent mean time from a decode step's due start to its end.",
          Seconds(stepper_.get_mean_step_time()).count()}});
    return gauges;
  }

  void start_drain() override {
    drain_.start(runtime_.get_time());
    agent_.start_drain();
    if (source_) source_->start_drain();
  }

  [[nodiscard]] bool is_drained() const override {
    return drain_.is_grace_period_over(runtime_.get_time()) && requests_.empty() &&
           count_offers() == 0;
  }

 private:
  /// The blocks of each prompt that are not cached. Kernels share it, so a removed request keeps
  /// its blocks until its steps have run.
  struct State {
    std::vector<BlockList> blocks;
    /// Only for local prefill.
    std::vector<StateWriter> writers;
  };

  /// The prompts of a batch count as one long prompt, and their tokens start together.
  struct Request {
    CompletionResponse response;
    /// Its X-Request-Id.
    std::string name;
    /// Empty from the first token on, unless the worker offers histories.
    std::vector<std::vector<Token>> prompts;
    std::size_t prompt_tokens = 0;
    /// The prefix hit, and from the first token on the whole prompt.
    std::size_t cached_tokens = 0;
    /// One for each whole block of `cached_tokens`, so eviction does not affect the request.
    BlockTags cached_digests;
    agent::Memory required_memory;
    /// One for each prompt.
    std::vector<PageKeys> keys;
    AnswerFormat answer_format = AnswerFormat::kText;
    /// It includes the tokens of earlier attempts.
    std::uint32_t output_token_count = 0;
    /// Null until the request has its memory.
    std::shared_ptr<State> state{};
    std::vector<Decoder> decoders{};
    bool has_first_token = false;

    /// Returns whether the response has ended.
    [[nodiscard]] bool write_step() {
      ++output_token_count;
      return response.write_step(decoders);
    }
  };

  [[nodiscard]] std::size_t count_offers() const {
    return source_ ? source_->get_offer_count() : 0;
  }

  [[nodiscard]] Duration estimate_first_touch_time(std::size_t byte_count) const {
    const std::size_t used_bytes =
        (pool_.get_block_count() - pool_.get_free_block_count()) * model_.block_bytes + byte_count;
    const std::size_t untouched_bytes =
        used_bytes - std::min(used_bytes, pool_.get_touched_block_count() * model_.block_bytes);
    return std::chrono::ceil<Duration>(options_.first_touch_time_per_byte *
                                       std::min(untouched_bytes, byte_count));
  }

  void report_free_memory(std::span<const RequestId> allocated_requests = {}) {
    agent_.set_free_memory({free_cache_tokens_, pool_.get_free_block_count() * model_.block_bytes},
                           allocated_requests);
  }

  std::unique_ptr<http::PendingResponse> add_request(CompletionRequest body,
                                                     http::Responder& responder) {
    agent::DecodeArrival arrival = describe_arrival(model_, body);
    check_capacity(body, arrival.required_memory,
                   {options_.decode_cache_tokens, pool_.get_block_count() * model_.block_bytes});
    std::vector<PageKeys> keys;
    keys.reserve(body.prompts.size());
    for (const auto& prompt : body.prompts) keys.push_back(prefix_cache_.compute_keys(prompt));
    if (keys.size() == 1) arrival.cached_tokens = prefix_cache_.count_cached_tokens(keys.front());
    BlockTags cached_digests = prefix_cache_.find_tags(keys.front(), arrival.cached_tokens);
    cached_digests.resize(model_.count_whole_blocks(arrival.cached_tokens));
    arrival.required_memory.staging_bytes -= cached_digests.size() * model_.block_bytes;
    arrival.min_prefill_time = estimate_first_touch_time(arrival.required_memory.staging_bytes);
    arrival.min_step_interval = stepper_.get_min_step_interval();
    if (options_.edit_arrival) options_.edit_arrival(arrival);
    report_free_memory();
    const RequestId request_id = agent_.add_request(arrival);
    requests_.emplace(request_id,
                      Request{.response = {responder, body, runtime_.get_wall_time()},
                              .name = body.request_id,
                              .prompts = std::move(body.prompts),
                              .prompt_tokens = arrival.prompt_tokens,
                              .cached_tokens = arrival.cached_tokens,
                              .cached_digests = std::move(cached_digests),
                              .required_memory = arrival.required_memory,
                              .keys = std::move(keys),
                              .answer_format = get_answer_format(body),
                              .output_token_count = static_cast<std::uint32_t>(
                                  body.resumed_tokens.size() + body.skipped_token_count)});
    return http::create_pending_response(
        [this, request_id] { remove_request(request_id, /*is_completed=*/false); });
  }

  void remove_request(RequestId request_id, bool is_completed) {
    const auto entry = requests_.find(request_id);
    if (entry == requests_.end()) return;
    if (entry->second.state) free_cache_tokens_ += entry->second.required_memory.cache_tokens;
    cache_answers(entry->second);
    requests_.erase(entry);
    streams_.erase(request_id);
    scheduler_.remove_request(request_id);
    cancel_load(request_id, FallbackReason::kCancelled);
    report_free_memory();
    // Without any work, a hung device would look idle.
    if (agent_.is_stalled()) probe_.submit_step();
    agent_.remove_request(request_id, is_completed);
    // The end of the response has yet to leave the process.
    if (is_completed) drain_.extend_grace_period(runtime_.get_time());
  }

  void cache_answers(Request& request) {
    if (!prefix_cache_.is_enabled() || !request.has_first_token) return;
    for (std::size_t index = 0; index < request.decoders.size(); ++index) {
      request.keys[index].append_tokens(tokenize_answer(
          request.decoders[index], request.output_token_count, request.answer_format));
      prefix_cache_.add_prefix(request.keys[index]);
    }
  }

  void run_commands() {
    for (const Command& command : agent_.take_commands()) {
      const RequestId request_id = command.request_id;
      const auto entry = requests_.find(request_id);
      if (command.kind == Command::Kind::kOfferHistory) {
        if (entry == requests_.end() || !try_offer_history(entry->second, command)) {
          agent_.finish_offer(command.offer_id, /*is_delivered=*/false);
        }
      } else if (command.kind == Command::Kind::kCancelOffer) {
        if (history_sender_) history_sender_->cancel_offer(command.offer_id);
      } else if (entry == requests_.end()) {
        continue;
      } else if (command.kind == Command::Kind::kCancelLoad) {
        cancel_load(request_id, command.reason);
      } else if (command.kind == Command::Kind::kAbort || !try_allocate(request_id)) {
        // Only a request that comes from no gateway can lack memory.
        entry->second.response.send_error(
            {429, "overloaded", "", "the decode worker cannot serve the request now"});
        remove_request(request_id, /*is_completed=*/false);
      } else if (command.kind == Command::Kind::kLoad) {
        start_load(entry->second, command);
      } else {
        start_local_prefill(request_id, entry->second);
      }
    }
  }

  [[nodiscard]] bool try_offer_history(const Request& request, const Command& command) {
    if (!history_sender_ || command.handoff.end_token > request.cached_tokens) return false;
    const std::vector<StatePart> parts = try_create_parts(
        model_, command.handoff, request.prompts.front(), command.loader_rank_count);
    // The agent has admitted requests for the blocks that were free.
    std::size_t required_bytes = 0;
    for (const auto& [request_id, other] : requests_) {
      if (!other.state) required_bytes += other.required_memory.staging_bytes;
    }
    for (const StatePart& part : parts) required_bytes += part.ticket.layout.total_bytes;
    if (parts.empty() || required_bytes > pool_.get_free_block_count() * model_.block_bytes) {
      return false;
    }
    prefix_cache_.add_prefix(request.keys.front(), request.cached_tokens, request.cached_digests);
    history_sender_->start_offer(
        command.offer_id, parts,
        {.generator = {model_, request.prompts.front()}, .digests = request.cached_digests});
    report_free_memory();
    return true;
  }

  void finish_offer(agent::OfferId offer_id, bool is_delivered) {
    report_free_memory();
    agent_.finish_offer(offer_id, is_delivered);
  }

  bool try_allocate(RequestId request_id) override {
    Request& request = requests_.at(request_id);
    if (request.state) return true;
    if (request.required_memory.cache_tokens > free_cache_tokens_) return false;
    auto state = std::make_shared<State>();
    for (const std::vector<Token>& prompt : request.prompts) {
      std::optional<BlockList> blocks =
          pool_.reserve(model_.get_layout(prompt.size()).total_bytes -
                        request.cached_digests.size() * model_.block_bytes);
      if (!blocks) return false;
      state->blocks.push_back(std::move(*blocks));
    }
    request.state = std::move(state);
    free_cache_tokens_ -= request.required_memory.cache_tokens;
    report_free_memory({&request_id, 1});
    return true;
  }

  void start_load(Request& request, const Command& command) {
    const RequestId request_id = command.request_id;
    const agent::Handoff& handoff = command.handoff;
    std::vector<Ticket> tickets;
    for (StatePart& part :
         try_create_parts(model_, handoff, request.prompts.front(), handoff.endpoints.size())) {
      tickets.push_back(std::move(part.ticket));
    }
    Ticket ticket;
    try {
      if (request.prompts.size() > 1 || handoff.begin_token > request.cached_tokens) {
        throw std::invalid_argument("the handoff lacks a part of the request's state");
      }
      ticket = Ticket::merge(tickets);
    } catch (const std::invalid_argument&) {
      agent_.finish_load(request_id, FallbackReason::kContentMismatch);
      return;
    }
    const bool is_baseline = options_.engine.failure_scope == FailureScope::kConnection;
    loads_[request_id] =
        loader_.start_load(ticket, std::move(request.state->blocks.front()),
                           {.timeout = is_baseline ? defaults::kLoadTimeout : kMaxLoadTime,
                            .recompute_time = command.recompute_time,
                            .first_block_index = request.cached_digests.size() -
                                                 model_.count_whole_blocks(handoff.begin_token),
                            .content_digest = ticket.content_digest},
                           [this, request_id, observer = lifetime_.observe()](LoadResult result) {
                             if (!observer.expired()) finish_load(request_id, std::move(result));
                           });
    load_timer_.start();
  }

  void cancel_load(RequestId request_id, FallbackReason reason) {
    const auto load = loads_.find(request_id);
    if (load != loads_.end()) loader_.cancel_load(load->second, reason);
  }

  void report_loads() {
    probe_.refresh_sample();
    for (const auto& [request_id, load_id] : loads_) {
      if (const auto progress = loader_.get_progress(load_id)) {
        agent_.report_load(request_id, *progress);
      }
    }
  }

  void finish_load(RequestId request_id, LoadResult result) {
    loads_.erase(request_id);
    if (loads_.empty()) load_timer_.stop();
    const auto entry = requests_.find(request_id);
    if (entry == requests_.end()) {
      result.blocks = {};
      return report_free_memory();
    }
    entry->second.state->blocks.front() = std::move(result.blocks);
    if (agent_.finish_load(request_id, result.fallback_reason)) read_next_state(request_id);
  }

  void start_local_prefill(RequestId request_id, Request& request) {
    const std::size_t first_token = model_.count_whole_tokens(request.cached_digests.size());
    State& state = *request.state;
    for (std::size_t index = 0; index < request.prompts.size(); ++index) {
      state.writers.emplace_back(model_, request.prompts[index], first_token,
                                 Stripe{request.cached_digests.size()},
                                 state.blocks[index].get_layout());
    }
    scheduler_.add_request(request_id,
                           {.token_count = request.prompt_tokens,
                            .cached_tokens = request.cached_tokens,
                            .first_token = first_token,
                            .keys = request.keys.size() == 1 ? request.keys.front() : PageKeys()},
                           ComputeLog(options_.engine.on_event, {.request_id = request.name}));
  }

  void submit_step(const agent::PrefillChunk& chunk, Duration device_time, Task on_done) override {
    Task write_bytes = [chunk, state = requests_.at(chunk.request_id).state] {
      std::size_t offset = 0;
      for (std::size_t index = 0; index < state->writers.size(); ++index) {
        state->writers[index].write_tokens(std::max(chunk.begin_token, offset) - offset,
                                           std::max(chunk.end_token, offset) - offset,
                                           state->blocks[index]);
        offset += state->writers[index].get_token_count();
      }
    };
    devices_.device->submit(device_time, std::move(write_bytes),
                            [this, on_done = std::move(on_done)] {
                              // The last step of a removed request frees its blocks after this
                              // call.
                              runtime_.post(lifetime_.guard([this] { report_free_memory(); }));
                              on_done();
                            });
  }

  void finish_prefill(RequestId request_id) override { read_next_state(request_id); }

  void read_next_state(RequestId request_id) {
    Request& request = requests_.at(request_id);
    const std::size_t index = request.decoders.size();
    if (index == request.prompts.size()) return start_stream(request_id, request);
    read_state(devices_, model_, request.prompts[index], request.cached_digests,
               std::move(request.state->blocks[index]),
               [this, request_id, index](const BlockTags& digests) {
                 const auto entry = requests_.find(request_id);
                 if (entry == requests_.end()) return report_free_memory();
                 Request& current = entry->second;
                 current.decoders.emplace_back(digests);
                 prefix_cache_.add_prefix(current.keys[index], SIZE_MAX, digests);
                 if (current.prompts.size() == 1) {
                   current.cached_tokens = current.prompt_tokens;
                   current.cached_digests = digests;
                   current.cached_digests.resize(model_.count_whole_blocks(current.prompt_tokens));
                 }
                 read_next_state(request_id);
               });
  }

  void start_stream(RequestId request_id, Request& request) {
    request.has_first_token = true;
    if (!history_sender_) {
      request.prompts.clear();
      request.cached_digests = BlockTags();
    }
    report_free_memory();
    agent_.record_first_token(request_id);
    if (request.write_step()) {
      return remove_request(request_id, /*is_completed=*/true);
    }
    streams_.emplace(request_id, &request);
    stepper_.start_steps();
  }

  /// Returns whether a stream is still running.
  bool write_tokens() {
    agent_.record_decode_step();
    for (std::size_t index = 0; index < streams_.size();) {
      const auto [request_id, request] = *streams_.nth(index);
      if (index + 2 < streams_.size()) {
        http::prefetch_memory(streams_.nth(index + 2)->second, sizeof(Request));
        streams_.nth(index + 1)->second->response.prefetch_state();
        __builtin_prefetch(streams_.nth(index + 1)->second->decoders.data());
      }
      if (request->write_step()) {
        remove_request(request_id, /*is_completed=*/true);
      } else {
        ++index;
      }
    }
    return !streams_.empty();
  }

  Runtime& runtime_;
  BlockPool& pool_;
  DecodeWorkerOptions options_;
  const ModelOptions& model_;
  Devices devices_;
  PrefixCache prefix_cache_;
  std::size_t free_cache_tokens_;
  std::unique_ptr<Source> source_;
  std::optional<HistorySender> history_sender_;
  std::unique_ptr<http::RequestServer> api_server_;
  agent::DecodeAgent agent_;
  FleetWatcher fleet_watcher_;
  Loader loader_;
  PrefillScheduler scheduler_;
  DecodeStepper stepper_;
  net::PeriodicTimer load_timer_;
  DeviceProbe probe_;
  std::map<RequestId, Request> requests_;
  std::map<RequestId, LoadId> loads_;
  /// The requests that have their first token.
  boost::container::flat_map<RequestId, Request*> streams_;
  serving::DrainState drain_;
  net::Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<serving::Role> create_decode_worker(Runtime& runtime, Devices devices,
                                                    BlockPool& pool, DecodeWorkerOptions options) {
  return std::make_unique<DecodeWorker>(runtime, std::move(devices), pool, std::move(options));
}

}  // namespace kvhandoff::model
