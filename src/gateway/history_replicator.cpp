#include "gateway/history_replicator.h"

#include <fmt/format.h>

#include "gateway/history_transfer.h"
#include "library/net/units.h"

namespace kvhandoff::gateway {
namespace {

/// A turn may lose this much prefill. So a shorter history gets no copy, and an instance that lacks
/// no more counts as a holder.
constexpr Duration kToleratedPrefillTime = std::chrono::seconds(1);
/// A busy conversation replaces a lost copy by itself within this time.
constexpr Duration kMinIdleTime = std::chrono::seconds(2);
constexpr Duration kCopyTimeout = std::chrono::seconds(10);
constexpr std::size_t kChecksPerTick = 32;
constexpr std::size_t kMaxOpenCopyCount = 4;
/// After a loss, turns need the same links. So copies start this many load times apart.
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

void HistoryReplicator::add_prompt(const EngineRequest& body, const std::string& request_id,
                                   std::size_t token_count, Duration prefill_time) {
  const PromptKeys& keys = body.get_prefixes();
  if (prefill_time <= 2 * kToleratedPrefillTime || keys.prefill_keys.empty() ||
      !body.is_transferable() || body.has_media()) {
    return;
  }
  for (const std::uint64_t key : keys.keys) {
    const auto entry = prompts_by_last_key_.find(key);
    if (entry != prompts_by_last_key_.end()) remove_prompt(entry->second);
  }
  const std::size_t tolerated_tokens = token_count * kToleratedPrefillTime / prefill_time;
  http::Request request = body.create_prefill_request({});
  std::size_t byte_count = request.count_body_bytes();
  // A shared member keeps the client's whole body alive, with the members that no engine gets.
  if (body.count_bytes() > byte_count + byte_count / 8) {
    request = join_body(request);
  } else {
    byte_count = std::max(byte_count, body.count_bytes());
  }
  prompts_.push_back({std::move(request), byte_count, request_id, body.get_model(),
                      select_recorded_keys(keys), token_count, token_count - tolerated_tokens,
                      count_outages(), context_.runtime.get_time() + kMinIdleTime});
  prompts_by_last_key_[keys.prefill_keys.back()] = std::prev(prompts_.end());
  body_bytes_ += prompts_.back().byte_count;
  while (body_bytes_ > kMaxBodyBytes) remove_prompt(prompts_.begin());
}

void HistoryReplicator::handle_tick() {
  const TimePoint now = context_.runtime.get_time();
  copies_.remove_if([&](Copy& copy) { return !copy.check_progress(now); });
  if (context_.shared.exit_time) return;
  for (std::size_t count = std::min(kChecksPerTick, prompts_.size());
       count > 0 && copies_.size() < kMaxOpenCopyCount && now >= next_start_time_ &&
       context_.recovery_budget.has_spare_token();
       --count) {
    if (next_checked_ == prompts_.end()) next_checked_ = prompts_.begin();
    const auto prompt = next_checked_++;
    if (now >= prompt->next_copy_time && !check_holders(*prompt)) remove_prompt(prompt);
  }
}

bool HistoryReplicator::check_holders(Prompt& prompt) {
  Placement placement(context_, prompt.model, prompt.keys, prompt.token_count);
  std::vector<const Instance*> holders;
  for (const auto& [instance, token_count] : placement.find_histories(/*max_count=*/3)) {
    if (token_count >= prompt.min_held_tokens && instance->get_hello().can_offer_history()) {
      holders.push_back(instance);
    }
  }
  if (holders.empty()) return false;
  placement.fingerprint = holders.front()->get_hello().fingerprint();
  const bool has_draining_holder = std::erase_if(holders, [](const Instance* each) {
                                     return each->get_load().is_draining();
                                   }) > 0;
  if (holders.size() > 1) prompt.outage_count = count_outages();
  // Otherwise the second copy was evicted, and a new one would be too.
  const bool has_lost_holder = has_draining_holder || prompt.outage_count != count_outages();
  if (holders.size() > 1 || !has_lost_holder) return true;

  if (!holders.empty() && holders.front()->get_load().offered_tokens() > 0) return true;
  FailureHistory failures(context_.decode_pool, context_.options.max_failed_attempts);
  placement.failures = &failures;
  const std::string host = holders.empty() ? "" : holders.front()->get_listing().domain.host;
  // The ranks of the holder's host share its fate, but the holder must stay a source.
  for (const Instance* sibling : context_.prefill_pool.find_instances(
           [&](const Instance& other) { return other.get_listing().domain.host == host; })) {
    placement.excluded_prefill_ids.push_back(sibling->get_id());
  }
  const std::optional<policy::Choice> choice = placement.select_prefill();
  const TimePoint now = context_.runtime.get_time();
  prompt.next_copy_time = now + kMinIdleTime / 4;
  if (!choice || choice->history_share == 0 || choice->published_wait > Duration::zero())
    return true;
  const Instance& target = context_.prefill_pool.get_instance(choice->instance_id);
  if (target.get_load().is_draining() || target.get_load().cache_pressure() > kMaxCachePressure) {
    return true;
  }
  prompt.outage_count = count_outages();
  const policy::LoadCost cost = context_.route_times.history_load.estimate_cost(now);
  next_start_time_ = now + kLoadTimesPerCopy * cost.estimate_load_time(prompt.token_count);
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
  if (next_checked_ == prompt) ++next_checked_;
  body_bytes_ -= prompt->byte_count;
  prompts_by_last_key_.erase(prompt->keys.prefill_keys.back());
  prompts_.erase(prompt);
}

}  // namespace kvhandoff::gateway
