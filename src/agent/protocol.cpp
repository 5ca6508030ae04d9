#include "agent/protocol.h"

#include <fmt/format.h>
#include <sodium.h>

#include <array>
#include <stdexcept>

#include "agent/timeouts.h"
#include "library/net/handshake.h"
#include "library/net/random.h"
#include "library/net/units.h"

namespace kvhandoff::agent {
namespace {

constexpr std::array kSkipNames{"no_pod",        "prefill_refused", "not_transferable",
                                "short_prefill", "deadline",        "no_history"};
constexpr std::uint32_t kFirstSkipValue = 1000;
constexpr int kBase64Variant = sodium_base64_VARIANT_URLSAFE_NO_PADDING;

std::string get_address_transcript(const proto::SourceSet& sources) {
  std::string transcript = "source addresses";
  for (const proto::SourceSet::Endpoint& entry : sources.endpoints()) {
    transcript += fmt::format(" {}:{}", entry.address().size(), entry.address());
  }
  return transcript;
}

}  // namespace

std::string_view to_string(const FallbackCause& cause) {
  const auto* reason = std::get_if<FallbackReason>(&cause);
  return reason != nullptr ? kvhandoff::to_string(*reason)
                           : kSkipNames.at(encode_cause(cause) - kFirstSkipValue);
}

std::uint32_t encode_cause(const FallbackCause& cause) {
  return (std::holds_alternative<SkipReason>(cause) ? kFirstSkipValue : 0) +
         std::visit([](auto reason) { return static_cast<std::uint32_t>(reason); }, cause);
}

FallbackCause decode_cause(std::uint32_t value) {
  if (value - kFirstSkipValue < kSkipNames.size()) {
    return static_cast<SkipReason>(value - kFirstSkipValue);
  }
  return value <= static_cast<std::uint32_t>(FallbackReason::kConsumerStalled)
             ? static_cast<FallbackReason>(value)
             : FallbackReason::kCancelled;
}

std::string encode_dispatch(const proto::Dispatch& dispatch) {
  const std::string bytes = dispatch.SerializeAsString();
  std::string text(sodium_base64_encoded_len(bytes.size(), kBase64Variant), '\0');
  sodium_bin2base64(text.data(), text.size(), reinterpret_cast<const unsigned char*>(bytes.data()),
                    bytes.size(), kBase64Variant);
  text.pop_back();
  return text;
}

proto::Dispatch decode_dispatch(std::string_view text, std::string_view default_request_id) {
  std::string bytes(text.size(), '\0');
  std::size_t byte_count = 0;
  proto::Dispatch dispatch;
  if (!text.empty() &&
      (sodium_base642bin(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(), text.data(),
                         text.size(), nullptr, &byte_count, nullptr, kBase64Variant) != 0 ||
       !dispatch.ParseFromArray(bytes.data(), static_cast<int>(byte_count)) ||
       dispatch.request_id().size() > kMaxRequestIdBytes)) {
    throw std::invalid_argument(
        fmt::format("kv_transfer_params.{} comes from neither a gateway nor a prefill instance",
                    kDispatchParameter));
  }
  if (dispatch.request_id().empty()) {
    dispatch.set_request_id(std::string(default_request_id.substr(0, kMaxRequestIdBytes)));
    dispatch.set_attempt(1);
  }
  return dispatch;
}

proto::SourceSet encode_sources(std::span<const SourceEndpoint> endpoints,
                                const std::string& layout_description) {
  if (endpoints.empty()) throw std::invalid_argument("endpoints must not be empty");
  proto::SourceSet sources;
  sources.set_host(endpoints.front().domain.host);
  sources.set_pod(endpoints.front().domain.pod);
  sources.set_fingerprint(endpoints.front().fingerprint);
  sources.set_layout_description(layout_description);
  for (const SourceEndpoint& endpoint : endpoints) {
    proto::SourceSet::Endpoint& entry = *sources.add_endpoints();
    entry.set_address(endpoint.address.to_string());
    entry.set_rank(endpoint.rank);
    entry.set_instance_id(endpoint.instance_id);
  }
  return sources;
}

Handoff decode_handoff(const std::string& request_id, std::uint32_t attempt, const std::string& key,
                       const proto::SourceSet& sources) {
  if (key.empty()) throw std::invalid_argument("a handoff has no key");
  Handoff handoff{request_id, attempt, key, {}, sources.layout_description()};
  Ticket ticket{.request_id = request_id,
                .domain = {sources.host(), sources.pod()},
                .layout = {1, static_cast<std::size_t>(sources.endpoints_size())},
                .fingerprint = sources.fingerprint()};
  for (const proto::SourceSet::Endpoint& entry : sources.endpoints()) {
    const Address address = Address::parse(entry.address());
    handoff.endpoints.push_back(
        {ticket.domain, address, entry.rank(), sources.fingerprint(), entry.instance_id()});
    ticket.stripes.push_back({address, entry.rank()});
  }
  ticket.validate();
  return handoff;
}

void validate_sources(const proto::SourceSet& sources) {
  std::ignore = decode_handoff("", 0, "key", sources);
}

std::vector<std::string> compute_address_proofs(const proto::SourceSet& sources,
                                                std::string_view secret) {
  return net::compute_proofs(secret, get_address_transcript(sources));
}

void verify_address_proofs(const proto::Dispatch& dispatch, std::string_view secret) {
  const auto& proofs = dispatch.address_proofs();
  if (secret.empty() || net::has_valid_proof(secret, get_address_transcript(dispatch.sources()),
                                             {proofs.begin(), proofs.end()})) {
    return;
  }
  throw std::invalid_argument(fmt::format(
      "kv_transfer_params.{} has addresses that no prefill instance has signed with this "
      "instance's secret",
      kDispatchParameter));
}

void validate_history(const proto::History& history) {
  if (history.key().empty()) throw std::invalid_argument("a history has no key");
  if (history.begin_token() >= history.end_token()) {
    throw std::invalid_argument(fmt::format("a history has begin_token {} and end_token {}",
                                            history.begin_token(), history.end_token()));
  }
}

Handoff decode_history(const std::string& request_id, const proto::History& history,
                       const proto::SourceSet& sources) {
  validate_history(history);
  Handoff handoff =
      decode_handoff(request_id, history.attempt() + kHistoryAttemptOffset, history.key(), sources);
  handoff.begin_token = history.begin_token();
  handoff.end_token = history.end_token();
  return handoff;
}

std::string generate_handoff_key(Runtime& runtime) {
  const auto key = net::generate_random<std::array<char, 16>>(runtime);
  return {key.begin(), key.end()};
}

Ticket Handoff::create_ticket(std::size_t rank_index, BlockLayout layout,
                              std::string content_digest, std::size_t part_index) const {
  std::string part_key = fmt::format("{}/{}", key, part_index);
  // The tickets of a whole prompt equal those of the versions that have no token ranges.
  if (begin_token != 0 || end_token != 0) part_key += fmt::format("/{}-{}", begin_token, end_token);
  return Ticket::create(endpoints.at(rank_index), request_id, attempt, layout,
                        std::move(content_digest), part_key);
}

std::string Handoff::to_dispatch(policy::UnitTime unit_time) const {
  proto::Dispatch dispatch;
  dispatch.set_unit_seconds(unit_time.count());
  dispatch.set_request_id(request_id);
  dispatch.set_attempt(attempt);
  dispatch.set_key(key);
  *dispatch.mutable_sources() = encode_sources(endpoints, layout_description);
  dispatch.mutable_address_proofs()->Add(address_proofs.begin(), address_proofs.end());
  return encode_dispatch(dispatch);
}

bool has_overdue_step(const proto::AgentMessage::Load& load) {
  return net::from_microseconds(load.step_delay_us()) >= timeouts::kMinSymptomDelay;
}

}  // namespace kvhandoff::agent
