#include "library/transport/socket_buffers.h"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <fstream>

namespace kvhandoff::transport {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr int kMebibyte = 1 << 20;

/// Returns the last value of a setting in /proc/sys/net.
int read_limit(const std::string& name) {
  std::ifstream file("/proc/sys/net/" + name);
  int limit = 0;
  for (int value = 0; file >> value;) limit = value;
  return limit;
}

class SocketBuffersTest : public testing::Test {
 protected:
  int get_option(int option) {
    int value = 0;
    socklen_t size = sizeof(value);
    EXPECT_EQ(::getsockopt(socket_.native_handle(), SOL_SOCKET, option, &value, &size), 0);
    return value;
  }

  asio::io_context io_context_;
  tcp::acceptor acceptor_{io_context_, {asio::ip::address_v4::loopback(), 0}};
  tcp::socket socket_{io_context_, tcp::v4()};
};

TEST_F(SocketBuffersTest, ReceiveBufferIsPinnedOnlyAtItsFullSize) {
  const int default_bytes = get_option(SO_RCVBUF);
  pin_receive_buffer(socket_.native_handle(), /*max_option_bytes=*/2 * kMebibyte - 1);
  EXPECT_EQ(get_option(SO_RCVBUF), default_bytes);
  EXPECT_EQ(get_option(SO_BUF_LOCK), 0);

  const int host_limit = read_limit("core/rmem_max");
  EXPECT_EQ(get_max_receive_option_bytes(), host_limit);
  pin_receive_buffer(socket_.native_handle(), /*max_option_bytes=*/2 * kMebibyte);
  EXPECT_EQ(get_option(SO_RCVBUF), 2 * std::min(host_limit, 2 * kMebibyte));
  EXPECT_NE(get_option(SO_BUF_LOCK), 0);
}

TEST_F(SocketBuffersTest, GrowingAPinnedBufferRestoresAutotuningAndKeepsTheWatermark) {
  pin_receive_buffer(socket_.native_handle());
  socket_.connect(acceptor_.local_endpoint());
  socket_.set_option(tcp::socket::receive_low_watermark(1000));
  grow_receive_buffer(socket_.native_handle(), std::size_t{8} * kMebibyte);
  EXPECT_GE(get_option(SO_RCVBUF), std::min(8 * kMebibyte, read_limit("ipv4/tcp_rmem") / 2));
  EXPECT_EQ(get_option(SO_BUF_LOCK), 0);
  EXPECT_EQ(get_option(SO_RCVLOWAT), 1000);
}

}  // namespace
}  // namespace kvhandoff::transport
