#include "tools/bench/conversation_traffic.h"

#include <algorithm>
#include <cmath>
#include <queue>
#include <utility>

namespace kvhandoff::bench {
namespace {

/// The preload simulates the arrivals of this many mean durations of a conversation. With the
/// default sigmas, older conversations would add about 1% to those that are open.
constexpr double kSimulatedDurationCount = 30;
/// A new gateway uses more devices with each first token. So the preload begins with short
/// requests, for a tenth of its time but no longer than this.
constexpr double kMaxPrimingMs = 3000;
constexpr double kPrimingIntervalMs = 5;
constexpr std::uint32_t kPrimingLength = 256;
/// Added to the timeout of a preloaded history. With that of a user's turn, decode workers refuse
/// many of them, because local prefill could not replace a host full of long prompts in time.
constexpr double kPreloadExtraTimeoutMs = 600'000;

/// The turns of one conversation, in order.
using Conversation = std::vector<TraceRequest>;

/// Leaves one token of the answer, so that the response ends as soon as the history is cached.
void move_answer_to_prompt(TraceRequest& request) {
  const std::uint32_t moved_count = std::exchange(request.output_length, 1) - 1;
  request.input_length += moved_count;
  if (request.turn && request.turn->messages) request.turn->messages->user_length += moved_count;
}

class ConversationPlanner {
 public:
  ConversationPlanner(const TrafficOptions& traffic, const ConversationOptions& options,
                      const model::ModelOptions& model, std::mt19937_64& random)
      : traffic_(traffic), options_(options), model_(model), random_(random) {
    LengthSampler lengths(options.system_prompt_length);
    system_lengths_.resize(std::max<std::size_t>(1, options.system_prompt_count));
    for (std::uint32_t& length : std::span(system_lengths_).first(options.system_prompt_count)) {
      length = std::min(lengths.draw_length(random), options.max_prompt_length - 1);
    }
    system_indices_ = create_zipf_distribution(system_lengths_.size());
  }

  /// The conversations that are open at `preload_ms`. The first request of each has its history.
  std::vector<Conversation> plan_open_conversations() {
    const double rate_per_ms = traffic_.phases.front().requests_per_second / 1000;
    if (options_.preload_ms == 0 || rate_per_ms == 0) return {};
    const double mean_duration_ms =
        options_.turn_count.mean *
        (options_.think_ms.mean + get_generation_time_ms(1) * traffic_.output_length.mean);
    // Each open conversation costs at least one request, and the simulation of the ended ones.
    check_request_count(rate_per_ms * mean_duration_ms * options_.turn_count.mean);
    std::exponential_distribution<double> gaps_ms(rate_per_ms);
    std::vector<Conversation> conversations;
    for (double age_ms = 0;
         (age_ms += gaps_ms(random_)) < kSimulatedDurationCount * mean_duration_ms;) {
      Conversation turns = plan_conversation(options_.preload_ms - age_ms, options_.preload_ms);
      if (turns.size() > 1) conversations.push_back(std::move(turns));
    }
    const double priming_ms = std::min(kMaxPrimingMs, options_.preload_ms / 10);
    schedule_preload(priming_ms, conversations);
    for (int index = 0; index * kPrimingIntervalMs < priming_ms; ++index) {
      conversations.push_back(
          {{.timestamp_ms = index * kPrimingIntervalMs,
            .input_length = std::min(kPrimingLength, options_.max_prompt_length),
            .output_length = 1,
            .timeout_ms = traffic_.get_timeout_ms(1)}});
    }
    return conversations;
  }

  /// The turns before `merge_end_ms` become one request, with all their tokens in its user message.
  Conversation plan_conversation(double start_ms, double merge_end_ms) {
    const double sigma = options_.activity_sigma;
    const double think_factor = std::exp(sigma * normal_(random_) - sigma * sigma / 2);
    const std::uint32_t turn_count = turn_counts_.draw_length(random_);
    const std::size_t conversation = ++conversation_count_;
    ChatMessages messages{.system_index = static_cast<std::uint32_t>(system_indices_(random_))};
    messages.system_length = system_lengths_[messages.system_index];
    messages.user_length = std::min(first_lengths_.draw_length(random_),
                                    options_.max_prompt_length - messages.system_length);
    TraceRequest request{.timestamp_ms = start_ms,
                         .input_length = messages.system_length + messages.user_length,
                         .turn = Turn{.conversation = conversation, .messages = messages}};
    std::uint32_t new_length = messages.user_length;
    Conversation turns;
    for (std::uint32_t number = 0; number < turn_count && request.timestamp_ms < end_ms_ &&
                                   request.input_length <= options_.max_prompt_length;
         ++number) {
      request.output_length = output_lengths_.draw_length(random_);
      // A cluster that has lost the history can still meet this timeout with local prefill.
      request.timeout_ms = traffic_.get_timeout_ms(
          request.output_length,
          get_prefill_time_ms(model_, request.input_length) / model_.get_prefill_share());
      if (request.timestamp_ms < merge_end_ms) {
        messages.user_length = request.input_length - messages.system_length;
        request.turn = Turn{.conversation = conversation, .messages = messages};
        turns.clear();
      }
      turns.push_back(request);

      const double delay_ms = think_factor * think_times_ms_.draw_length(random_);
      request.timestamp_ms += get_prefill_time_ms(model_, new_length) +
                              get_generation_time_ms(request.output_length) + delay_ms;
      new_length = message_lengths_.draw_length(random_);
      request.input_length += 1 + request.output_length + new_length;
      request.turn = Turn{.conversation = conversation,
                          .delay_ms = delay_ms,
                          .messages = ChatMessages{.user_length = new_length}};
    }
    if (!turns.empty() && turns.back().timestamp_ms >= merge_end_ms) {
      request_count_ += turns.size();
      check_request_count(static_cast<double>(request_count_));
    }
    return turns;
  }

 private:
  /// Sends the histories longest first, with the fewest at once that end them by `preload_ms` on
  /// idle devices. The second request of each conversation keeps its planned time.
  void schedule_preload(double priming_ms, std::vector<Conversation>& conversations) const {
    for (Conversation& turns : conversations) move_answer_to_prompt(turns.front());
    const auto get_length = [](const Conversation& turns) { return turns.front().input_length; };
    std::ranges::stable_sort(conversations, std::greater(), get_length);
    double total_length = 0;
    for (const Conversation& turns : conversations) total_length += get_length(turns);
    // The first histories start within `priming_ms` after the priming.
    const double duration_ms = options_.preload_ms - 2 * priming_ms;
    const int concurrency = static_cast<int>(
        std::clamp(std::ceil(get_prefill_time_ms(model_, 1000) * total_length / 1000 / duration_ms),
                   1.0, static_cast<double>(conversations.size() + 1)));
    std::priority_queue<double, std::vector<double>, std::greater<>> start_times_ms;
    for (int index = 0; index < concurrency; ++index) {
      start_times_ms.push(priming_ms + priming_ms * index / concurrency);
    }
    for (Conversation& turns : conversations) {
      const double start_ms = start_times_ms.top();
      start_times_ms.pop();
      start_times_ms.push(start_ms + duration_ms * concurrency * get_length(turns) / total_length);
      turns.front().timestamp_ms = start_ms;
      turns.front().timeout_ms += kPreloadExtraTimeoutMs;
      if (std::optional<Turn>& turn = turns[1].turn) {
        turn->delay_ms = 0;
        turn->earliest_ms = turns[1].timestamp_ms;
      }
    }
  }

  const TrafficOptions& traffic_;
  const ConversationOptions& options_;
  const model::ModelOptions& model_;
  std::mt19937_64& random_;
  double end_ms_ = traffic_.get_end_ms();
  LengthSampler turn_counts_{options_.turn_count};
  LengthSampler first_lengths_{traffic_.input_length};
  LengthSampler message_lengths_{options_.message_length};
  LengthSampler output_lengths_{traffic_.output_length};
  LengthSampler think_times_ms_{options_.think_ms};
  std::normal_distribution<double> normal_;
  /// Its only element is 0 if there are no system prompts.
  std::vector<std::uint32_t> system_lengths_;
  std::discrete_distribution<std::size_t> system_indices_;
  std::size_t conversation_count_ = 0;
  std::size_t request_count_ = 0;
};

}  // namespace

Trace generate_conversations(const TrafficOptions& traffic, const ConversationOptions& options,
                             const model::ModelOptions& model,
                             std::span<const double> arrival_times_ms, std::mt19937_64& random) {
  ConversationPlanner planner(traffic, options, model, random);
  std::vector<Conversation> conversations = planner.plan_open_conversations();
  for (const double time_ms : arrival_times_ms) {
    conversations.push_back(planner.plan_conversation(options.preload_ms + time_ms, 0));
  }
  Trace trace;
  for (Conversation& turns : conversations) std::ranges::move(turns, std::back_inserter(trace));
  sort_trace(trace);
  for (std::size_t index = 0; index < trace.size(); ++index) trace[index].line = index + 1;
  return trace;
}

}  // namespace kvhandoff::bench
