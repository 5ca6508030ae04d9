#include "library/liveness/tracker_groups.h"

#include <fmt/format.h>
#include <sodium.h>

#include <array>
#include <boost/endian/conversion.hpp>
#include <map>
#include <set>
#include <stdexcept>

namespace kvhandoff::liveness {

std::vector<std::vector<Address>> split_trackers(const std::vector<Address>& trackers) {
  std::set<Address> distinct_addresses;
  std::map<std::uint16_t, std::vector<Address>> addresses_by_group;
  for (const Address& tracker : trackers) {
    if (Address::parse_host(tracker.host) != tracker.host) {
      throw std::invalid_argument(
          fmt::format("trackers has the host {:?}, expected it without brackets", tracker.host));
    }
    const Address address{tracker.host, tracker.port};
    if (!distinct_addresses.insert(address).second) {
      throw std::invalid_argument("trackers lists " + address.to_string() + " twice");
    }
    addresses_by_group[tracker.tracker_group].push_back(tracker);
  }
  if (addresses_by_group.size() > 1 && addresses_by_group.contains(0)) {
    throw std::invalid_argument(
        fmt::format("trackers lists {} without a group; give a group to all trackers or to none",
                    addresses_by_group[0].front().to_string()));
  }
  std::vector<std::vector<Address>> groups;
  groups.reserve(addresses_by_group.size());
  for (auto& [group, addresses] : addresses_by_group) groups.push_back(std::move(addresses));
  if (groups.empty()) groups.emplace_back();
  return groups;
}

std::size_t select_group(std::string_view name, std::size_t group_count) {
  if (group_count == 1) return 0;
  constexpr std::array<unsigned char, crypto_shorthash_siphash24_KEYBYTES> kKey{};
  std::array<unsigned char, crypto_shorthash_siphash24_BYTES> hash{};
  crypto_shorthash_siphash24(hash.data(), reinterpret_cast<const unsigned char*>(name.data()),
                             name.size(), kKey.data());
  return boost::endian::load_little_u64(hash.data()) % group_count;
}

}  // namespace kvhandoff::liveness
