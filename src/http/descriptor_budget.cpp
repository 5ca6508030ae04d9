#include "http/descriptor_budget.h"

#include <sys/resource.h>

#include <algorithm>

namespace kvhandoff::http {
namespace {

constexpr std::size_t kMaxReservedCount = 2048;
constexpr std::size_t kMaxRefusalCount = 64;
/// For files, listeners, trackers, the admin port, and connections that replace others.
constexpr std::size_t kUnclaimedCount = 48;

}  // namespace

std::size_t DescriptorBudget::get_process_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

DescriptorBudget::DescriptorBudget(std::size_t limit)
    : limit_(limit),
      reserved_count_(std::min(limit / 4, kMaxReservedCount)),
      own_count_(kUnclaimedCount + get_refusal_limit()) {}

DescriptorBudget::Claim DescriptorBudget::claim_own(std::size_t count) {
  own_count_ += count;
  return {this, [self = shared_from_this(), count](const void*) { self->own_count_ -= count; }};
}

DescriptorBudget::Claim DescriptorBudget::try_claim_optional() {
  // A claim lasts, so it leaves half of all descriptors to clients, and a quarter to further ones.
  const bool has_room = own_count_ < reserved_count_ ||
                        (own_count_ < limit_ / 2 && own_count_ + client_count_ < limit_ / 4 * 3);
  return has_room ? claim_own(1) : nullptr;
}

std::size_t DescriptorBudget::get_client_limit() const {
  return limit_ - std::clamp(own_count_.load(), reserved_count_, limit_);
}

std::size_t DescriptorBudget::get_refusal_limit() const {
  return std::min(limit_ / kMaxRefusalCount, kMaxRefusalCount);
}

}  // namespace kvhandoff::http
