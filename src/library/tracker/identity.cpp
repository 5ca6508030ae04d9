#include "library/tracker/identity.h"

#include <fmt/format.h>

#include <array>
#include <stdexcept>

#include "library/assertion.h"

namespace kvhandoff::tracker {
namespace {

using proto::RegistrationError;

bool names_loopback_host(std::string_view address) {
  if (const std::size_t scheme_end = address.find("://"); scheme_end != std::string_view::npos) {
    address.remove_prefix(scheme_end + 3);
  }
  try {
    return Address::parse(address.substr(0, address.find('/'))).is_loopback();
  } catch (const std::invalid_argument&) {
    return false;  // The format of a service address is the engine's choice.
  }
}

/// Whether `holder` keeps its identity against the process that sent `registration`.
bool has_precedence(const RankRecord& holder, const proto::Registration& registration,
                    const Address& data_address, bool is_duplicate) {
  if (!holder.is_responsive() || holder.process_id == registration.process_id()) return false;
  // The claimant could bind the port, and the holder's connection is closed, so the holder exited.
  if (holder.session_id == 0 && holder.data_address == data_address) return false;
  // Trackers can see two claimants in different orders. The minority then follows the majority.
  return is_duplicate || !holder.is_duplicate;
}

std::string describe_layout(const std::string& host, std::size_t rank_count,
                            const std::string& fingerprint) {
  return fmt::format("host {:?}, rank_count {} and fingerprint {:?}", host, rank_count,
                     fingerprint);
}

}  // namespace

RegistrationError create_error(RegistrationError::Cause cause, std::string description) {
  RegistrationError error;
  error.set_cause(cause);
  error.set_description(std::move(description));
  return error;
}

std::optional<RegistrationError> check_advertised_address(const Address& listen_address,
                                                          bool is_tracker_remote,
                                                          std::string_view advertised_address) {
  if (!is_tracker_remote || listen_address.is_loopback() ||
      !names_loopback_host(advertised_address)) {
    return std::nullopt;
  }
  return create_error(
      RegistrationError::ADDRESS,
      fmt::format("the advertised address {:?} is a loopback address, but the trackers' addresses "
                  "are not; listen on an address that other machines can reach",
                  advertised_address));
}

bool has_same_layout(const PodRecord& pod, const proto::Registration& registration) {
  return pod.domain.host == registration.host() && pod.ranks.size() == registration.rank_count() &&
         pod.fingerprint == registration.fingerprint() &&
         pod.is_decode_pod == registration.is_decode_pod();
}

std::optional<RegistrationError> find_identity_conflict(std::span<PodRecord* const> pods,
                                                        const proto::Registration& registration,
                                                        bool is_duplicate) {
  const Address data_address = Address::parse(registration.data_address());
  for (const PodRecord* candidate : pods) {
    const PodRecord& pod = *candidate;
    const std::string& name = pod.domain.pod;
    const bool is_same_pod = name == registration.pod();
    if (pod.is_decode_pod && !registration.is_decode_pod()) continue;
    // Even a dead prefill pod keeps its name, because most watchers would never learn of its
    // replacement.
    if (is_same_pod && !pod.is_decode_pod && registration.is_decode_pod()) {
      return create_error(
          RegistrationError::IDENTITY,
          fmt::format("a prefill pod has the name {:?}; give each pod its own name", name));
    }
    for (std::size_t rank_index = 0; rank_index < pod.ranks.size(); ++rank_index) {
      const RankRecord& holder = pod.ranks[rank_index];
      if (!has_precedence(holder, registration, data_address, is_duplicate)) continue;
      std::string description;
      if (is_same_pod && !has_same_layout(pod, registration)) {
        description =
            fmt::format("rank {} of pod {:?} runs with {}, but this process has {}", rank_index,
                        name, describe_layout(pod.domain.host, pod.ranks.size(), pod.fingerprint),
                        describe_layout(registration.host(), registration.rank_count(),
                                        registration.fingerprint()));
      } else if (is_same_pod && rank_index == registration.rank()) {
        description = fmt::format(
            "the live process at {} is already rank {} of pod {:?}; give each process its own rank "
            "and each pod its own name",
            holder.data_address.to_string(), rank_index, name);
      } else if (holder.data_address == data_address) {
        description = fmt::format("rank {} of pod {:?} already advertises the address {}",
                                  rank_index, name, registration.data_address());
      } else {
        continue;
      }
      return create_error(RegistrationError::IDENTITY, std::move(description));
    }
  }
  return std::nullopt;
}

void FingerprintRegistry::remove_node(Role role, const std::string& fingerprint) {
  auto& counts = counts_[role];
  KVHANDOFF_ASSERT(counts.contains(fingerprint));
  if (--counts[fingerprint] == 0) counts.erase(fingerprint);
  if (counts.empty()) counts_.erase(role);
}

std::optional<RegistrationError> FingerprintRegistry::find_conflict(
    Role role, const std::string& fingerprint, const std::function<bool()>& has_rank) const {
  constexpr std::array kRoleNames{"prefill rank", "consumer", "router"};
  // Routers hand out all work, and consumers can serve without ranks. So a node is compared with
  // the first of these roles, other than its own, that has a node.
  for (const Role peer_role : {Role::kRouter, Role::kConsumer, Role::kRank}) {
    const auto peers = counts_.find(peer_role);
    if (peer_role == role || peers == counts_.end()) continue;
    if (peers->second.contains(fingerprint) || (peer_role == Role::kRank && has_rank())) break;
    const char* role_name = kRoleNames.at(static_cast<std::size_t>(peer_role));
    return create_error(
        RegistrationError::FINGERPRINT,
        fmt::format("no {} has this node's fingerprint {:?}; a {} has {:?}", role_name, fingerprint,
                    role_name, peers->second.begin()->first));
  }
  return std::nullopt;
}

}  // namespace kvhandoff::tracker
