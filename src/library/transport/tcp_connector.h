#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <list>

#include "library/transport/task_slot.h"
#include "library/transport/tcp_transport.h"

namespace kvhandoff::transport {

/// Asio opens and accepts sockets without SOCK_CLOEXEC, so it only watches descriptors here.
using Descriptor = boost::asio::posix::stream_descriptor;

/// Moves `socket` into `descriptor`, which registers it with the reactor.
[[nodiscard]] std::error_code register_socket(Descriptor& descriptor, FileDescriptor socket);

/// Establishes one TCP connection. It tries the addresses of a name at short intervals without
/// cancelling the earlier attempts, and takes the first that succeeds.
class TcpConnector {
 public:
  /// Gets the connected socket, or an error if every address has failed. It runs once, never
  /// inline, and may destroy the connector.
  using ResultHandler = std::function<void(Descriptor socket, std::error_code error)>;

  TcpConnector(TcpContext& context, Address address, ResultHandler on_result);

 private:
  /// The attempts on one address.
  struct Candidate {
    boost::asio::ip::tcp::endpoint endpoint;
    /// Open while a SYN is unanswered.
    Descriptor socket;
    /// When the first attempt starts, and afterwards when the pending one starts over.
    TimePoint start_time;
    Duration restart_delay;
    bool has_failed = false;
  };

  void add_candidate(const IpAddress& ip_address);
  void handle_lookup();
  /// Starts the attempts that are due, and then waits or reports the error.
  void start_attempts();
  void start_attempt(Candidate& candidate, TimePoint now);
  void fail_candidate(Candidate& candidate, std::error_code error);
  void check_attempts();
  void report_result(Descriptor socket, std::error_code error);

  TcpContext& context_;
  Address address_;
  ResultHandler on_result_;
  std::list<Candidate> candidates_;
  /// Exists while a lookup is pending.
  std::shared_ptr<Task> on_lookup_;
  /// Until when a pending lookup may add addresses after all the known ones have failed.
  TimePoint lookup_deadline_ = TimePoint::max();
  std::error_code last_error_ = std::make_error_code(std::errc::host_unreachable);
  boost::asio::steady_timer timer_;
  TaskSlot on_step_;
};

}  // namespace kvhandoff::transport
