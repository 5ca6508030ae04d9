// The part of `Placement` that applies the instances' `Hello::limits`. See
// journal/instance-limits.md.
#include "gateway/placement.h"

namespace kvhandoff::gateway {
namespace {

/// Each divergence costs a prefill, and that of a repetition can cost the whole output.
constexpr std::size_t kMaxDivergenceCount = 10;

std::uint64_t get_validation_digest(const Instance& instance) {
  return instance.get_hello().limits().validation_digest();
}

}  // namespace

bool Placement::exceeds_limits(const Instance& instance) const {
  const proto::AgentMessage::Limits& limits = instance.get_hello().limits();
  const std::size_t output_tokens =
      instance.get_hello().is_prefill() ? 1 : std::max<std::size_t>(max_output_tokens, 1);
  return (limits.max_sequence_tokens() > 0 &&
          demand.token_count + output_tokens > limits.max_sequence_tokens()) ||
         (limits.has_max_logprobs() && logprob_count > limits.max_logprobs());
}

bool Placement::is_full(const Instance& decode) const {
  return decode.get_load().is_full() ||
         (!has_adapter_slot(decode, model_) && context_.decode_pool.has_adapter(model_));
}

bool Placement::is_rejected_by(const Instance& instance) const {
  const proto::AgentMessage::Hello& hello = instance.get_hello();
  if (!hello.is_prefill() && (diverged_ids_.size() >= kMaxDivergenceCount ||
                              std::ranges::count(diverged_ids_, instance.get_id()) > 0)) {
    return true;
  }
  return std::ranges::count(rejections_,
                            std::pair(hello.is_prefill(), hello.limits().validation_digest())) > 0;
}

void Placement::record_rejection(const Instance& instance) {
  const proto::AgentMessage::Hello& hello = instance.get_hello();
  rejections_.emplace_back(hello.is_prefill(), hello.limits().validation_digest());
}

bool Placement::try_exclude_limits(const Instance& decode) {
  if (!context_.decode_pool.has_several_limits()) return false;
  record_rejection(decode);
  const auto may_accept = [this](const Instance& other) {
    return other.is_usable() && may_continue_on(other);
  };
  if (!context_.decode_pool.find_instances(may_accept).empty()) return true;
  rejections_.pop_back();
  return false;
}

void Placement::record_origin(const Instance& decode, std::size_t max_tokens) {
  fingerprint = decode.get_hello().fingerprint();
  origin_digest_ = get_validation_digest(decode);
  origin_sequence_tokens_ = decode.get_hello().limits().max_sequence_tokens();
  max_output_tokens = std::max(max_output_tokens, max_tokens);
}

void Placement::record_divergence(const Instance& decode) {
  const bool has_other_configuration = get_validation_digest(decode) != origin_digest_;
  if (has_other_configuration) record_rejection(decode);
  // A shorter context was only a substitute, so the stream then waits as if it had no instance.
  if (!has_other_configuration || !may_outgrow(decode)) diverged_ids_.push_back(decode.get_id());
  silent_candidate_ids_.clear();
  for (const Instance* other : find_continuation_candidates()) {
    if (!other->is_usable()) silent_candidate_ids_.push_back(other->get_id());
  }
}

bool Placement::may_outgrow(const Instance& decode) const {
  return decode.get_hello().limits().max_sequence_tokens() < origin_sequence_tokens_ &&
         exceeds_limits(decode);
}

bool Placement::may_continue_on(const Instance& decode) const {
  return can_decode(decode) && (!fingerprint || decode.get_hello().fingerprint() == fingerprint);
}

// An instance that the trackers have unlisted may only be pausing.
std::vector<const Instance*> Placement::find_continuation_candidates() const {
  return context_.decode_pool.find_instances([this](const Instance& other) {
    const bool has_exited =
        !other.is_usable() && !other.get_listing().is_listed && other.get_load().is_draining();
    return may_continue_on(other) && !has_exited && !other.is_refused() &&
           other.get_api_state() != ApiMonitor::State::kUnreachable;
  });
}

bool Placement::is_divergence_final() const {
  const auto is_forgotten = [this](policy::InstanceId instance_id) {
    return context_.decode_pool.find_instance(instance_id) == nullptr;
  };
  return !diverged_ids_.empty() && std::ranges::none_of(silent_candidate_ids_, is_forgotten) &&
         find_continuation_candidates().empty();
}

std::vector<policy::InstanceId> Placement::find_unsuitable_decode_ids() const {
  const InstancePool& pool = context_.decode_pool;
  std::vector<policy::InstanceId> ids =
      context_.adapter_shortages.find_yielded_ids(context_.runtime.get_time(), pool, model_);
  if (!pool.has_several_limits()) return ids;
  const auto is_peer_of_origin = [this](const Instance& other) {
    return get_validation_digest(other) == origin_digest_ && may_continue_on(other) &&
           other.get_availability() == policy::Availability::kAvailable &&
           std::ranges::count(excluded_decode_ids, other.get_id()) == 0;
  };
  const bool has_peer = origin_digest_ && !pool.find_instances(is_peer_of_origin).empty();
  const auto is_unsuitable = [&](const Instance& other) {
    return has_peer ? get_validation_digest(other) != origin_digest_ : exceeds_limits(other);
  };
  for (const Instance* instance : pool.find_instances(is_unsuitable)) {
    ids.push_back(instance->get_id());
  }
  return ids;
}

}  // namespace kvhandoff::gateway
