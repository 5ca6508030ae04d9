#pragma once

#include <boost/asio/steady_timer.hpp>

#include "library/transport/task_slot.h"

namespace kvhandoff::transport {

/// Keeps a socket's SO_RCVLOWAT above 1 for a few milliseconds at most. The reader then wakes once
/// for several packets, and still sees the bytes of a link that trickles or stops.
class ReadWatermark {
 public:
  /// `socket` is connected and outlives this object.
  ReadWatermark(boost::asio::io_context& io_context, int socket);

  void set_byte_count(std::size_t byte_count);

 private:
  int socket_;
  int byte_count_ = 1;
  boost::asio::steady_timer reset_timer_;
  TaskSlot on_reset_;
};

}  // namespace kvhandoff::transport
