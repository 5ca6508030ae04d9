#include "gateway/history_replicator.h"

#include <fmt/format.h>

#include "gateway/history_transfer.h"
#include "library/net/units.h"

namespace kvhandoff::gateway {
namespace {

/// A turn may lose this much prefill. So a shorter history gets no copy, and an instance that lacks
/// no more counts as a holder.
constexpr Duration kToleratedPrefillTime = std::chrono::seconds(1);
/// A busy conversation, or the move of a stream, replaces a lost copy within this time.
constexpr Duration kMinIdleTime = std::chrono::seconds(2);
constexpr Duration kCopyTimeout = std::chrono::seconds(10);
/// It is well below the time for which a draining instance waits for further requests.
constexpr Duration kCheckInterval = std::chrono::milliseconds(100);
/// One check looks up at most this many successors, and tries at most this many copies again.
constexpr std::size_t kMaxLookupCount = 64;
/// The copies of one prompt after the loss of a holder, if all of them fail.
constexpr int kMaxCopyCount = 3;
/// After a loss, turns need the same links. So the copies from a holder that stays start this many
/// load times apart.
constexpr int kLoadTimesPerCopy = 4;
/// Above this `policy::InstanceLoad::cache_pressure`, a copy would evict histories that are in use.
constexpr double kMaxCachePressure = 0.01;

PromptKeys select_recorded_keys(const PromptKeys& keys) {
  PromptKeys recorded{{}, keys.prefill_keys};
  for (std::size_t index = 0; index < keys.keys.size(); ++index) {
    const std::uint64_t key = keys.keys[index];
    if (keys.shares[index] >= 0.5 &&
        std::ranges::count(keys.prefill_keys, key) + std::ranges::count(keys.decode_keys, key) >
            0) {
      recorded.keys.push_back(key);
      recorded.shares.push_back(keys.shares[index]);
    }
  }
  return recorded;
}

http::Request join_body(const http::Request& request) {
  http::Request joined{.method = request.method, .path = request.path, .headers = request.headers};
  for (const http::SharedText& part : request.body_prefix) joined.body += part.text;
  joined.body += request.body;
  return joined;
}

}  // namespace

/// A prefill without a decode instance. It is cancelled unless it loads the history.
class HistoryReplicator::Copy {
 public:
  Copy(Context& context, const Prompt& prompt, std::string id, const policy::Choice& choice)
      : id_(std::move(id)),
        keys_(prompt.keys),
        body_(join_body(prompt.request), id_, /*hashes_prefixes=*/false),
        placement_(context, body_.get_model(), keys_, prompt.token_count),
        recorder_(context.runtime, context.options, id_),
        scope_{context, id_, body_, placement_, handoff_sequence_, recorder_},
        dispatch_(context.runtime, context.prefill_pool, placement_.demand, choice,
                  std::bind_front(&Copy::handle_report, this)),
        transfer_(scope_, hits_, dispatch_, choice, /*attempt=*/1) {
    placement_.running_dispatch = prompt.running_dispatch;
    proto::Dispatch message;
    message.set_request_id(id_);
    message.set_attempt(1);
    message.set_key(agent::generate_handoff_key(context.runtime));
    // A `max_wait_us` of 0 keeps it out of the scaling signal.
    message.set_max_delay_us(net::to_microseconds(kCopyTimeout));
    transfer_.record_decode_arrival({});
    transfer_.prepare_dispatch(message);
    // Nobody loads the handoff, so it has only the last page.
    const std::size_t page_tokens =
        std::max<std::size_t>(dispatch_.get_instance().get_hello().page_tokens(), 1);
    message.set_handoff_begin_token((prompt.token_count - 1) / page_tokens * page_tokens);
    dispatch_.start_record(recorder_, message);
    dispatch_.send_request(body_.create_prefill_request(dispatch_.encode_message(message)), [] {});
  }

  /// Returns false once the copy has ended. Destroying it then cancels what is left.
  [[nodiscard]] bool check_progress(TimePoint now) {
    if (has_ended_ || now - dispatch_.get_start_time() > kCopyTimeout ||
        dispatch_.get_instance().has_failed() || dispatch_.get_exchange().is_complete()) {
      return false;
    }
    transfer_.check_source(/*sends_poll=*/true);
    dispatch_.send_poll();
    return true;
  }

  [[nodiscard]] std::uint64_t get_last_key() const { return keys_.prefill_keys.back(); }

 private:
  void handle_report(const proto::Report* report) {
    if (has_ended_) return;
    has_ended_ = report == nullptr || report->has_refused() || report->has_computed() ||
                 (report->has_planned() && !report->planned().is_loading()) ||
                 report->history_ended().has_cause();
    if (report == nullptr) return;
    if (report->has_arrived()) {
      arrival_ = report->arrived();
      hits_[&dispatch_.get_instance()] = arrival_.cached_tokens();
    }
    transfer_.record_prefill_report(*report);
    if (report->has_computed()) scope_.context.recovery_budget.return_token();
    if (report->planned().is_loading()) dispatch_.publish_prefixes(keys_, arrival_, true);
  }

  const std::string id_;
  const PromptKeys keys_;
  const EngineRequest body_;
  Placement placement_;
  HandoffSequence handoff_sequence_;
  RequestRecorder recorder_;
  const RequestScope scope_;
  PrefixHits hits_;
  Dispatch dispatch_;
  HistoryTransfer transfer_;
  proto::Report::Arrived arrival_;
  bool has_ended_ = false;
};

HistoryReplicator::HistoryReplicator(Context& context) : context_(context) {}

HistoryReplicator::~HistoryReplicator() = default;

const Instance* HistoryReplicator::Holder::find_instance() const {
  const Instance* instance = pool->find_instance(instance_id);
  const bool stays = instance != nullptr && !instance->get_load().is_draining() &&
                     instance->get_outage_count() == outage_count;
  return stays ? instance : nullptr;
}

void HistoryReplicator::add_prompt(const RequestScope& request, Duration prefill_time,
                                   const std::optional<RunningDispatch>& running_dispatch) {
  const EngineRequest& body = request.body;
  const PromptKeys& keys = body.get_prefixes();
  if (prefill_time <= 2 * kToleratedPrefillTime || keys.prefill_keys.empty() ||
      !body.is_transferable() || body.has_media()) {
    return;
  }
  const auto remove_key = [this](std::uint64_t key) {
    const auto entry = prompts_by_last_key_.find(key);
    if (entry != prompts_by_last_key_.end()) remove_prompt(entry->second);
  };
  std::ranges::for_each(keys.keys, remove_key);
  remove_key(keys.prefill_keys.back());
  const std::size_t token_count = request.placement.demand.token_count;
  const std::size_t tolerated_tokens = token_count * kToleratedPrefillTime / prefill_time;
  Prompt prompt{.next_copy_time = context_.runtime.get_time() + kMinIdleTime,
                .request = body.create_prefill_request({}),
                .running_dispatch = running_dispatch,
                .request_id = request.id,
                .model = body.get_model(),
                .keys = select_recorded_keys(keys),
                .token_count = token_count,
                .min_held_tokens = token_count - tolerated_tokens};
  if (!update_holders(prompt)) return;
  prompts_by_last_key_[keys.prefill_keys.back()] =
      open_prompts_.insert(open_prompts_.end(), std::move(prompt));
}

void HistoryReplicator::record_request_end(const RequestScope& request) {
  const std::vector<std::uint64_t>& keys = request.body.get_prefixes().prefill_keys;
  if (keys.empty()) return;
  const auto entry = prompts_by_last_key_.find(keys.back());
  if (entry == prompts_by_last_key_.end()) return;
  Prompt& prompt = *entry->second;
  if (prompt.byte_count || prompt.request_id != request.id) return;
  prompt.running_dispatch.reset();
  std::size_t byte_count = prompt.request.count_body_bytes();
  // A shared member keeps the client's whole body alive, with the members that no engine gets.
  if (request.body.count_bytes() > byte_count + byte_count / 8) {
    prompt.request = join_body(prompt.request);
  } else {
    byte_count = std::max(byte_count, request.body.count_bytes());
  }
  prompt.byte_count = byte_count;
  body_bytes_ += byte_count;
  ended_prompts_.splice(ended_prompts_.end(), open_prompts_, entry->second);
  while (body_bytes_ > kMaxBodyBytes) remove_prompt(ended_prompts_.begin());
}

void HistoryReplicator::handle_tick() {
  const TimePoint now = context_.runtime.get_time();
  copies_.remove_if([&](Copy& copy) { return !copy.check_progress(now); });
  if (now < next_check_time_) return;
  next_check_time_ = now + kCheckInterval;
  erase_if(next_start_times_, [&](const auto& entry) { return entry.second <= now; });
  for (std::size_t count = std::min(kMaxLookupCount, ended_prompts_.size()); count > 0; --count) {
    if (next_checked_ == ended_prompts_.end()) next_checked_ = ended_prompts_.begin();
    const auto prompt = next_checked_++;
    if (has_successor(*prompt)) remove_prompt(prompt);
  }
  std::size_t retry_count = kMaxLookupCount;
  check_prompts(open_prompts_, retry_count);
  check_prompts(ended_prompts_, retry_count);
}

// The latest conversations are the likeliest to continue, so they go first.
void HistoryReplicator::check_prompts(Prompts& prompts, std::size_t& retry_count) {
  const TimePoint now = context_.runtime.get_time();
  const std::uint64_t outage_count = count_outages();
  for (auto end = prompts.end(); end != prompts.begin();) {
    Prompt& prompt = *std::prev(end);
    // A prompt that its decode instance has computed may have had one holder from the start. It
    // gets no copy while no instance leaves.
    const bool has_lost_holder = !std::ranges::all_of(prompt.holders, &Holder::find_instance) ||
                                 (prompt.holders.size() == 1 && prompt.remaining_copy_count == 0 &&
                                  prompt.outage_count != outage_count);
    const bool is_retry = !has_lost_holder && retry_count > 0 && may_copy(prompt, now);
    retry_count -= static_cast<std::size_t>(is_retry);
    if ((has_lost_holder || is_retry) && !check_prompt(prompt, has_lost_holder)) {
      remove_prompt(std::prev(end));
    } else {
      --end;
    }
  }
}

bool HistoryReplicator::update_holders(Prompt& prompt) const {
  const Placement placement(context_, prompt.model, prompt.keys, prompt.token_count);
  prompt.holders.clear();
  prompt.outage_count = count_outages();
  for (const auto& [instance, token_count] : placement.find_histories(/*max_count=*/3)) {
    const proto::AgentMessage::Hello& hello = instance->get_hello();
    if (token_count < prompt.min_held_tokens || !hello.can_offer_history()) continue;
    if (prompt.holders.empty()) prompt.fingerprint = hello.fingerprint();
    prompt.holders.push_back({hello.is_prefill() ? &context_.prefill_pool : &context_.decode_pool,
                              instance->get_id(), instance->get_outage_count()});
  }
  return !prompt.holders.empty();
}

bool HistoryReplicator::has_successor(const Prompt& prompt) const {
  const policy::PromptPrefixes successor{
      .keys = {get_successor_key(prompt.keys.prefill_keys.back())}, .shares = {1}};
  const auto has_holder = [&](const InstancePool& pool) {
    return !pool.get_selector().find_histories({.prefixes = &successor}, /*max_count=*/1).empty();
  };
  return has_holder(context_.decode_pool) || has_holder(context_.prefill_pool);
}

bool HistoryReplicator::check_prompt(Prompt& prompt, bool has_lost_holder) {
  if (has_successor(prompt) || !update_holders(prompt)) return false;
  const auto has_left = [](const Holder& holder) { return holder.find_instance() == nullptr; };
  prompt.holders.erase(std::remove_if(prompt.holders.begin(), prompt.holders.end(), has_left),
                       prompt.holders.end());
  const TimePoint now = context_.runtime.get_time();
  if (has_lost_holder) {
    prompt.remaining_copy_count = kMaxCopyCount;
    if (!prompt.byte_count) prompt.next_copy_time = now + kMinIdleTime;
    if (prompt.holders.empty()) prompt.next_copy_time = now;
  }
  if (prompt.holders.size() > 1) prompt.remaining_copy_count = 0;
  if (!may_copy(prompt, now)) return true;
  prompt.next_copy_time = now + (prompt.holders.empty() ? kCheckInterval : kMinIdleTime / 4);
  if (try_start_copy(prompt)) --prompt.remaining_copy_count;
  return true;
}

bool HistoryReplicator::may_copy(const Prompt& prompt, TimePoint now) const {
  if (prompt.remaining_copy_count == 0 || now < prompt.next_copy_time ||
      !context_.recovery_budget.has_spare_token()) {
    return false;
  }
  if (prompt.holders.empty()) return true;
  const Instance* holder = prompt.holders.front().find_instance();
  return holder != nullptr && holder->get_load().offered_tokens() == 0 &&
         !next_start_times_.contains(holder);
}

bool HistoryReplicator::try_start_copy(const Prompt& prompt) {
  if (std::ranges::count(copies_, prompt.keys.prefill_keys.back(), &Copy::get_last_key) > 0) {
    return false;
  }
  Placement placement(context_, prompt.model, prompt.keys, prompt.token_count);
  placement.fingerprint = prompt.fingerprint;
  placement.running_dispatch = prompt.running_dispatch;
  FailureHistory failures(context_.decode_pool, context_.options.max_failed_attempts);
  placement.failures = &failures;
  const Instance* holder = prompt.holders.empty() ? nullptr : prompt.holders[0].find_instance();
  if (holder != nullptr && holder->get_hello().is_prefill()) {
    // The ranks of the holder's host share its fate, but the holder must stay a source.
    const std::string& host = holder->get_listing().domain.host;
    for (const Instance* sibling : context_.prefill_pool.find_instances(
             [&](const Instance& other) { return other.get_listing().domain.host == host; })) {
      placement.excluded_prefill_ids.push_back(sibling->get_id());
    }
  }
  const std::optional<policy::Choice> choice = placement.select_prefill();
  if (!choice || choice->history_share == 0 || choice->published_wait > Duration::zero() ||
      context_.prefill_pool.get_instance(choice->instance_id).get_load().cache_pressure() >
          kMaxCachePressure) {
    return false;
  }
  if (holder != nullptr) {
    const TimePoint now = context_.runtime.get_time();
    const policy::LoadCost cost = context_.route_times.history_load.estimate_cost(now);
    next_start_times_[holder] =
        now + kLoadTimesPerCopy * cost.estimate_load_time(prompt.token_count);
  }
  context_.recovery_budget.take_token();
  const std::string suffix = fmt::format("-copy-{}", ++copy_count_);
  copies_.emplace_back(context_, prompt,
                       prompt.request_id.substr(0, kMaxRequestIdBytes - suffix.size()) + suffix,
                       *choice);
  return true;
}

std::uint64_t HistoryReplicator::count_outages() const {
  return context_.prefill_pool.get_outage_count() + context_.decode_pool.get_outage_count();
}

void HistoryReplicator::remove_prompt(Prompts::iterator prompt) {
  prompts_by_last_key_.erase(prompt->keys.prefill_keys.back());
  if (!prompt->byte_count) {
    open_prompts_.erase(prompt);
    return;
  }
  if (next_checked_ == prompt) ++next_checked_;
  body_bytes_ -= prompt->byte_count.value_or(0);
  ended_prompts_.erase(prompt);
}

}  // namespace kvhandoff::gateway
