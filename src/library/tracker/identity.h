// The checks that decide whether a process may take the identity and addresses that it claims.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>

#include "kvhandoff/liveness.pb.h"
#include "library/tracker/pod_record.h"

namespace kvhandoff::tracker {

[[nodiscard]] proto::RegistrationError create_error(proto::RegistrationError::Cause cause,
                                                    std::string description);

/// Returns an error if `advertised_address`, which is HOST:PORT or a URL, names a loopback host
/// although the fleet spans machines. It does if the tracker listens beyond loopback, and the
/// client reached it by such an address.
[[nodiscard]] std::optional<proto::RegistrationError> check_advertised_address(
    const Address& listen_address, bool is_tracker_remote, std::string_view advertised_address);

/// Whether `registration` agrees with `pod` on everything that all ranks of a pod share.
[[nodiscard]] bool has_same_layout(const PodRecord& pod, const proto::Registration& registration);

/// Returns an error if a live process in `pods` has the rank or the data address of `registration`,
/// or has its pod's name with another layout. `is_duplicate` is from the claimant's heartbeat.
[[nodiscard]] std::optional<proto::RegistrationError> find_identity_conflict(
    std::span<PodRecord* const> pods, const proto::Registration& registration, bool is_duplicate);

/// Counts the connected nodes of each role by fingerprint.
///
/// No fingerprint is the right one, because a rolling change of the model runs two side by side. A
/// node is in error only if the nodes from which it would get work, or to which it would give work,
/// exist and all differ from it.
class FingerprintRegistry {
 public:
  enum class Role { kRank, kConsumer, kRouter };

  void add_node(Role role, const std::string& fingerprint) { ++counts_[role][fingerprint]; }
  void remove_node(Role role, const std::string& fingerprint);
  /// A rank connects only to its own group of trackers, so `has_rank` is asked for those of the
  /// others.
  [[nodiscard]] std::optional<proto::RegistrationError> find_conflict(
      Role role, const std::string& fingerprint, const std::function<bool()>& has_rank) const;

 private:
  /// Has no empty entry on either level.
  std::map<Role, std::map<std::string, std::size_t>> counts_;
};

}  // namespace kvhandoff::tracker
