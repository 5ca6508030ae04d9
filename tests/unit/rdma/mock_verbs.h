// An implementation of libibverbs inside the process, with the devices mock0 and mock1. A thread
// moves the payload, as a device does. A use of the verbs that their manual forbids fails the test.
#pragma once

#include <atomic>
#include <cmath>
#include <cstddef>
#include <functional>

#include "library/rdma/verbs.h"

namespace kvhandoff::rdma {

/// At most one exists at a time. Its destructor expects that every object was destroyed.
class MockFabric {
 public:
  MockFabric();
  ~MockFabric();

  [[nodiscard]] static const Verbs& get_verbs();
  [[nodiscard]] std::size_t count_queue_pairs() const;
  [[nodiscard]] std::size_t count_regions() const;
  /// Puts every queue pair in the error state, which flushes its work requests.
  void fail_queue_pairs();
  /// Runs `task` while the device accesses no memory.
  void pause_device_during(const std::function<void()>& task) const;

  /// Senders repeat their packets until these two are false again.
  std::atomic<bool> drops_packets = false;
  std::atomic<bool> drops_acknowledgements = false;
  /// Inverts the first byte of each message.
  std::atomic<bool> corrupts_payload = false;
  /// The rate of the fabric.
  std::atomic<double> bytes_per_second = INFINITY;
  std::atomic<std::size_t> max_region_bytes = SIZE_MAX;
  std::atomic<int> max_segment_count = 30;
};

}  // namespace kvhandoff::rdma
