#pragma once

#include <deque>
#include <span>

#include "kvhandoff/transfer.pb.h"
#include "library/rdma/device.h"
#include "library/rdma/link.h"

namespace kvhandoff::rdma {

/// A reliable connected queue pair that carries payload in one direction, with its completion
/// queue. It permits no remote access. One thread at a time uses it. Every function but
/// `stop_access` throws std::runtime_error on a failure, after which the queue pair is unusable.
class QueuePair {
 public:
  struct Completions {
    std::size_t payload_bytes = 0;
    bool has_test_message = false;
  };

  /// `first_sequence_number` is random, so that packets of an earlier queue pair do not match.
  QueuePair(const Port& port, Direction direction, std::uint32_t first_sequence_number);

  [[nodiscard]] const proto::RdmaAddress& get_address() const { return address_; }
  /// Readable when `poll_completions` may have a result.
  [[nodiscard]] int get_descriptor() const { return channel_->fd; }

  /// A receiver then sends an empty test message, whose completion shows that packets pass in both
  /// directions. So the sender has to connect first.
  void connect_peer(const proto::RdmaAddress& peer);
  /// Implements `Link::post_chunk`.
  [[nodiscard]] bool post_chunk(std::span<const ConstBytes> buffers,
                                const Registration& registration);
  /// Returns what has completed since the last call, and requests a notification of the next.
  [[nodiscard]] Completions poll_completions();
  [[nodiscard]] bool has_posted_buffers() const { return !posted_sizes_.empty(); }
  /// When it returns, the device accesses no posted buffer. Only the destructor may follow.
  void stop_access();

 private:
  /// One work request. It has the same size at both ends.
  struct Message {
    std::size_t segment_count = 0;
    std::size_t byte_count = 0;
  };

  void modify_state(ibv_qp_attr attributes, int mask);
  void post_request(Direction direction, std::uint64_t request_id, std::span<ibv_sge> segments,
                    bool is_signaled);
  void handle_completion(const ibv_wc& completion, Completions& completions);

  const Port port_;
  const Verbs& verbs_;
  const Direction direction_;
  const std::shared_ptr<void> reservation_;
  const Handle<ibv_comp_channel> channel_;
  const Handle<ibv_cq> completion_queue_;
  Handle<ibv_qp> queue_pair_;
  proto::RdmaAddress address_;
  std::uint8_t gid_index_ = 0;
  bool is_roce_ = false;
  /// The lower of both ends' limits.
  std::size_t max_segment_count_ = 0;
  /// The sizes of the messages that have no completion yet. Their ids follow `completed_count_`.
  std::deque<std::size_t> posted_sizes_;
  std::uint64_t completed_count_ = 0;
};

}  // namespace kvhandoff::rdma
