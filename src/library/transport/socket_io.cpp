#include "library/transport/socket_io.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/pkt_sched.h>
#include <netinet/in.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include <array>
#include <climits>

#include "library/transport/socket_buffers.h"

namespace kvhandoff::transport {
namespace {

/// The default of fs.pipe-max-size, so it needs no privilege.
constexpr int kPipeBytes = 1 << 20;
/// TCP_RTO_MIN_US. Kernels before Linux 6.15 refuse it and keep their 200 ms, with which one lost
/// packet uses up most of the silence timeout. See journal/lossy-networks.md.
constexpr int kMinRetransmitTimeoutOption = 45;
constexpr int kMinRetransmitTimeoutMicroseconds = 50'000;

/// The first IOV_MAX non-empty buffers of a request, as the kernel takes them.
class IoVectors {
 public:
  template <typename Bytes>
  explicit IoVectors(std::span<const Bytes> buffers) {
    const std::byte* previous_end = nullptr;
    for (const Bytes& buffer : buffers) {
      if (end_ == vectors_.size()) break;
      if (buffer.empty()) continue;
      // The kernel pins the pages of each vector in a separate pass, so adjacent ones are merged.
      if (buffer.data() == previous_end) {
        vectors_[end_ - 1].iov_len += buffer.size();
      } else {
        vectors_[end_++] = {const_cast<std::byte*>(buffer.data()), buffer.size()};
      }
      previous_end = buffer.data() + buffer.size();
      byte_count_ += buffer.size();
    }
  }

  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] msghdr get_message() {
    return {.msg_iov = vectors_.data() + begin_, .msg_iovlen = end_ - begin_};
  }

  void consume(std::size_t byte_count) {
    byte_count_ -= byte_count;
    while (byte_count > 0 && byte_count >= vectors_[begin_].iov_len) {
      byte_count -= vectors_[begin_++].iov_len;
    }
    if (byte_count == 0) return;
    vectors_[begin_].iov_base = static_cast<std::byte*>(vectors_[begin_].iov_base) + byte_count;
    vectors_[begin_].iov_len -= byte_count;
  }

 private:
  std::array<iovec, IOV_MAX> vectors_;  // Uninitialized: clearing 16 KiB would dominate small I/O.
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
  std::size_t byte_count_ = 0;
};

IoResult to_io_result(ssize_t return_value) {
  if (return_value >= 0) return {.byte_count = static_cast<std::size_t>(return_value)};
  if (errno == EAGAIN || errno == EINTR) return {};
  return {.error = get_last_error()};
}

IoResult send_vectors(int socket, IoVectors& vectors, int flags) {
  const msghdr message = vectors.get_message();
  const iovec& first = *message.msg_iov;
  flags |= MSG_NOSIGNAL;
  // The kernel copies no message header for the plain calls.
  return to_io_result(message.msg_iovlen == 1 ? ::send(socket, first.iov_base, first.iov_len, flags)
                                              : ::sendmsg(socket, &message, flags));
}

}  // namespace

FileDescriptor open_tcp_socket(int family) {
  FileDescriptor socket(::socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_open()) return socket;
  const int enabled = 1;
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  // On connecting sockets too: otherwise one in TIME_WAIT keeps a listener from binding its port.
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  ::setsockopt(socket.get(), IPPROTO_TCP, kMinRetransmitTimeoutOption,
               &kMinRetransmitTimeoutMicroseconds, sizeof(kMinRetransmitTimeoutMicroseconds));
  return socket;
}

void request_low_delay(int socket) {
  const int type_of_service = IPTOS_LOWDELAY;
  ::setsockopt(socket, IPPROTO_IP, IP_TOS, &type_of_service, sizeof(type_of_service));
  ::setsockopt(socket, IPPROTO_IPV6, IPV6_TCLASS, &type_of_service, sizeof(type_of_service));
  const int priority = TC_PRIO_INTERACTIVE;
  ::setsockopt(socket, SOL_SOCKET, SO_PRIORITY, &priority, sizeof(priority));
}

void set_congestion_control(int socket, std::string_view algorithm) {
  if (algorithm.empty()) return;
  ::setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, algorithm.data(),
               static_cast<socklen_t>(algorithm.size()));
}

IoResult receive_bytes(int socket, std::span<const MutableBytes> buffers) {
  IoVectors vectors(buffers);
  if (vectors.get_byte_count() == 0) return {};
  msghdr message = vectors.get_message();
  const iovec& first = *message.msg_iov;
  const ssize_t return_value = message.msg_iovlen == 1
                                   ? ::recv(socket, first.iov_base, first.iov_len, 0)
                                   : ::recvmsg(socket, &message, 0);
  if (return_value == 0) return {.error = std::make_error_code(std::errc::connection_reset)};
  return to_io_result(return_value);
}

IoResult send_bytes(int socket, std::span<const ConstBytes> buffers, int flags) {
  IoVectors vectors(buffers);
  return send_vectors(socket, vectors, flags);
}

bool reset_connection(int socket) {
  const sockaddr no_address{.sa_family = AF_UNSPEC};
  return ::connect(socket, &no_address, sizeof(no_address)) == 0;
}

std::size_t count_bytes(std::span<const ConstBytes> buffers) {
  std::size_t byte_count = 0;
  for (const ConstBytes buffer : buffers) byte_count += buffer.size();
  return byte_count;
}

IoResult ZeroCopySender::send(int socket, std::span<const ConstBytes> buffers) {
  IoVectors vectors(buffers);
  if (vectors.get_byte_count() < kMinZeroCopyBytes || !open_pipe()) {
    return send_vectors(socket, vectors, 0);
  }
  std::size_t sent_bytes = 0;
  while (vectors.get_byte_count() > 0) {
    const msghdr message = vectors.get_message();
    const ssize_t return_value =
        ::vmsplice(pipe_.write_end.get(), message.msg_iov, message.msg_iovlen, SPLICE_F_NONBLOCK);
    if (return_value <= 0) {
      // A seccomp filter refuses the call, or the pages are mapped device memory.
      report_degradation("vmsplice_refused", "vmsplice", get_last_error().message());
      const IoResult result = send_vectors(socket, vectors, 0);
      return {.byte_count = sent_bytes + result.byte_count, .error = result.error};
    }
    const auto piped_bytes = static_cast<std::size_t>(return_value);
    const IoResult result = to_io_result(
        ::splice(pipe_.read_end.get(), nullptr, socket, nullptr, piped_bytes, SPLICE_F_NONBLOCK));
    sent_bytes += result.byte_count;
    if (result.byte_count < piped_bytes) {
      discard_residue(piped_bytes - result.byte_count);
      enlarge_send_buffer(socket);
      return {.byte_count = sent_bytes, .error = result.error};
    }
    vectors.consume(piped_bytes);
  }
  return {.byte_count = sent_bytes};
}

SendResult ZeroCopySender::send(int socket, std::span<const ConstBytes> buffers,
                                SendMethod method) {
  if (method == SendMethod::kSplice) return {send(socket, buffers)};
  if (method == SendMethod::kZeroCopyFlag) {
    const IoResult result = send_bytes(socket, buffers, MSG_ZEROCOPY);
    if (result.error != std::errc::no_buffer_space && result.error != std::errc::bad_address) {
      return {result, result.byte_count > 0};
    }
    report_degradation("zero_copy_refused",
                       "MSG_ZEROCOPY (see RLIMIT_MEMLOCK and net.core.optmem_max)",
                       result.error.message());
  }
  return {send_bytes(socket, buffers)};
}

bool ZeroCopySender::open_pipe() {
  if (pipe_.read_end.is_open()) return true;
  std::array<int, 2> ends{};
  if (is_pipe_size_refused_) return false;
  if (::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) != 0) {
    report_degradation("no_pipe", "pipe2", get_last_error().message());
    return false;
  }
  Pipe pipe{FileDescriptor(ends[0]), FileDescriptor(ends[1]),
            FileDescriptor(::open("/dev/null", O_WRONLY | O_CLOEXEC))};
  if (!pipe.null_device.is_open()) {
    report_degradation("no_pipe", "opening /dev/null", get_last_error().message());
    return false;
  }
  is_pipe_size_refused_ = ::fcntl(ends[1], F_SETPIPE_SZ, kPipeBytes) < 0;
  if (is_pipe_size_refused_) {
    report_degradation("pipe_quota",
                       "a pipe of 1 MiB (see fs.pipe-user-pages-soft and fs.pipe-max-size)",
                       get_last_error().message());
    return false;
  }
  pipe_ = std::move(pipe);
  return true;
}

void ZeroCopySender::report_degradation(std::string_view reason, std::string_view operation,
                                        const std::string& cause) {
  report_degradation(
      {.name = "fast_path_degraded",
       .time = std::chrono::steady_clock::now(),
       .reason = reason,
       .detail = fmt::format("payload is copied, at a higher CPU cost, because {} failed: {}",
                             operation, cause)});
}

void ZeroCopySender::report_degradation(const Event& event) {
  if (reported_reasons_.insert(event.reason).second) on_event_(event);
}

void ZeroCopySender::discard_residue(std::size_t byte_count) {
  const ssize_t discarded_bytes = ::splice(pipe_.read_end.get(), nullptr, pipe_.null_device.get(),
                                           nullptr, byte_count, SPLICE_F_NONBLOCK);
  // Bytes left in the pipe would go to the next socket, so such a pipe is never used again.
  if (discarded_bytes != static_cast<ssize_t>(byte_count)) pipe_ = {};
}

}  // namespace kvhandoff::transport
