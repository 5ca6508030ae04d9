#include "library/transport/tcp_connector.h"

#include <sys/socket.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>

#include "library/timeouts.h"
#include "library/transport/socket_buffers.h"

namespace kvhandoff::transport {
namespace {

using Clock = std::chrono::steady_clock;

}  // namespace

std::error_code register_socket(Descriptor& descriptor, FileDescriptor socket) {
  boost::system::error_code error;
  descriptor.assign(socket.get(), error);
  if (!error) socket.release();
  return error;
}

TcpConnector::TcpConnector(TcpContext& context, Address address, ResultHandler on_result)
    : context_(context),
      address_(std::move(address)),
      on_result_(std::move(on_result)),
      timer_(context.io_context) {
  boost::system::error_code parse_error;
  const IpAddress ip_address = boost::asio::ip::make_address(address_.host, parse_error);
  if (!parse_error) {
    add_candidate(ip_address);
  } else {
    for (const IpAddress& known : context.resolver.get_addresses(address_.host)) {
      add_candidate(known);
    }
    if (!candidates_.empty()) lookup_deadline_ = Clock::now() + timeouts::kMaxLookupWait;
    on_lookup_ = std::make_shared<Task>([this] { handle_lookup(); });
    if (!context.resolver.refresh_addresses(address_.host, on_lookup_)) on_lookup_.reset();
  }
  start_attempts();
}

void TcpConnector::add_candidate(const IpAddress& ip_address) {
  TimePoint start_time = Clock::now();
  for (const Candidate& candidate : candidates_) {
    if (candidate.endpoint.address() == ip_address) return;
    if (!candidate.has_failed) start_time += timeouts::kNextAddressDelay;
  }
  candidates_.push_back({.endpoint = {ip_address, address_.port},
                         .socket = Descriptor(context_.io_context),
                         .start_time = start_time,
                         .restart_delay = timeouts::kFirstConnectRestartDelay});
}

void TcpConnector::handle_lookup() {
  on_lookup_.reset();
  for (const IpAddress& ip_address : context_.resolver.get_addresses(address_.host)) {
    add_candidate(ip_address);
  }
  check_attempts();
}

void TcpConnector::start_attempts() {
  const TimePoint now = Clock::now();
  on_step_.set([this] { check_attempts(); });
  bool has_pending_attempt = false;
  TimePoint wakeup_time = TimePoint::max();
  for (Candidate& candidate : candidates_) {
    const bool is_due =
        now >= candidate.start_time || (!has_pending_attempt && !candidate.socket.is_open());
    if (!candidate.has_failed && is_due) start_attempt(candidate, now);
    if (candidate.has_failed) continue;
    has_pending_attempt = true;
    wakeup_time = std::min(wakeup_time, candidate.start_time);
    if (candidate.socket.is_open()) {
      candidate.socket.async_wait(Descriptor::wait_write, on_step_.make_handler());
    }
  }
  if (!has_pending_attempt && on_lookup_ && now < lookup_deadline_) {
    wakeup_time = lookup_deadline_;
  } else if (!has_pending_attempt) {
    on_step_.set([this] { report_result(Descriptor(context_.io_context), last_error_); });
    wakeup_time = now;
  }
  timer_.expires_at(wakeup_time);
  timer_.async_wait(on_step_.make_handler());
}

void TcpConnector::start_attempt(Candidate& candidate, TimePoint now) {
  candidate.start_time = candidate.restart_delay < timeouts::kKernelSynTimeout
                             ? now + candidate.restart_delay
                             : TimePoint::max();
  candidate.restart_delay *= 2;
  boost::system::error_code ignored;
  candidate.socket.close(ignored);
  const boost::asio::ip::tcp::endpoint& endpoint = candidate.endpoint;
  FileDescriptor socket = open_tcp_socket(endpoint.protocol().family());
  if (!socket.is_open()) return fail_candidate(candidate, get_last_error());
  const bool is_loopback = endpoint.address().is_loopback();
  set_congestion_control(socket.get(), context_.get_congestion_control(is_loopback));
  if (!context_.carries_payload) request_low_delay(socket.get());
  if (context_.carries_payload && is_loopback) pin_receive_buffer(socket.get());
  if (::connect(socket.get(), endpoint.data(), endpoint.size()) != 0 && errno != EINPROGRESS) {
    return fail_candidate(candidate, get_last_error());
  }
  if (const std::error_code error = register_socket(candidate.socket, std::move(socket))) {
    fail_candidate(candidate, error);
  }
}

void TcpConnector::fail_candidate(Candidate& candidate, std::error_code error) {
  last_error_ = error;
  candidate.has_failed = true;
  boost::system::error_code ignored;
  candidate.socket.close(ignored);
}

void TcpConnector::check_attempts() {
  for (Candidate& candidate : candidates_) {
    if (!candidate.socket.is_open()) continue;
    // Unlike SO_ERROR, a second connect also tells a spurious wake-up from success.
    if (::connect(candidate.socket.native_handle(), candidate.endpoint.data(),
                  candidate.endpoint.size()) == 0 ||
        errno == EISCONN) {
      context_.resolver.prefer_address(address_.host, candidate.endpoint.address());
      // Asio never withdraws its interest in writability, so each later wait for input would also
      // report the socket as writable. A new registration starts without it.
      const std::error_code error =
          register_socket(candidate.socket, FileDescriptor(candidate.socket.release()));
      return report_result(std::move(candidate.socket), error);
    }
    if (errno != EALREADY) fail_candidate(candidate, get_last_error());
  }
  start_attempts();
}

void TcpConnector::report_result(Descriptor socket, std::error_code error) {
  on_step_.clear();
  on_lookup_.reset();
  std::exchange(on_result_, nullptr)(std::move(socket), error);
}

}  // namespace kvhandoff::transport
