#pragma once

#include <atomic>
#include <cstddef>
#include <memory>

namespace kvhandoff::http {

/// Divides the file descriptors of a process between the connections of its clients and its own
/// use, such as its connections to instances. Any thread may use it.
class DescriptorBudget : public std::enable_shared_from_this<DescriptorBudget> {
 public:
  /// Its destruction returns the descriptors.
  using Claim = std::shared_ptr<const void>;

  /// The soft RLIMIT_NOFILE.
  [[nodiscard]] static std::size_t get_process_limit();
  explicit DescriptorBudget(std::size_t limit = get_process_limit());

  /// For descriptors that the process cannot do without.
  [[nodiscard]] Claim claim_own(std::size_t count);
  /// For a descriptor that only saves time. Returns null if clients may need it.
  [[nodiscard]] Claim try_claim_optional();

  void add_client_descriptors(std::size_t count) { client_count_ += count; }
  void remove_client_descriptors(std::size_t count) { client_count_ -= count; }
  [[nodiscard]] std::size_t get_client_count() const { return client_count_; }
  /// How many descriptors the clients may have now.
  [[nodiscard]] std::size_t get_client_limit() const;
  /// How many more may stay open while their clients read a refusal.
  [[nodiscard]] std::size_t get_refusal_limit() const;

 private:
  const std::size_t limit_;
  /// Clients never get these, so that a fleet can grow while they have all others.
  const std::size_t reserved_count_;
  std::atomic<std::size_t> own_count_;
  std::atomic<std::size_t> client_count_ = 0;
};

}  // namespace kvhandoff::http
