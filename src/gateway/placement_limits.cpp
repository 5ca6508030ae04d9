// The part of `Placement` that applies the instances' `Hello::limits`. See
// journal/instance-limits.md.
#include "gateway/placement.h"

namespace kvhandoff::gateway {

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
    return other.is_usable() && can_decode(other) &&
           (!fingerprint || other.get_hello().fingerprint() == fingerprint);
  };
  if (!context_.decode_pool.find_instances(may_accept).empty()) return true;
  rejections_.pop_back();
  return false;
}

std::vector<policy::InstanceId> Placement::find_unsuitable_decode_ids() const {
  const InstancePool& pool = context_.decode_pool;
  std::vector<policy::InstanceId> ids =
      context_.adapter_shortages.find_yielded_ids(context_.runtime.get_time(), pool, model_);
  if (!pool.has_several_limits()) return ids;
  for (const Instance* instance :
       pool.find_instances(std::bind_front(&Placement::exceeds_limits, this))) {
    ids.push_back(instance->get_id());
  }
  return ids;
}

}  // namespace kvhandoff::gateway
