#include "library/transport/read_watermark.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>

namespace kvhandoff::transport {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using namespace std::chrono_literals;

/// The watermark's timer runs only when a test runs `io_context_`.
class ReadWatermarkTest : public testing::Test {
 protected:
  ReadWatermarkTest() { writer_.connect(acceptor_.local_endpoint()); }

  void write_bytes(std::size_t byte_count) {
    asio::write(writer_, asio::buffer(std::string(byte_count, 'x')));
  }

  bool wait_readable(std::chrono::milliseconds timeout) {
    pollfd descriptor{.fd = reader_.native_handle(), .events = POLLIN, .revents = 0};
    return ::poll(&descriptor, 1, static_cast<int>(timeout.count())) == 1;
  }

  void SetUp() override {
    acceptor_.accept(reader_);
    watermark_.emplace(io_context_, reader_.native_handle());
    watermark_->set_byte_count(1000);
    write_bytes(999);
    ASSERT_FALSE(wait_readable(20ms));
  }

  asio::io_context io_context_;
  tcp::acceptor acceptor_{io_context_, {asio::ip::address_v4::loopback(), 0}};
  tcp::socket writer_{io_context_};
  tcp::socket reader_{io_context_};
  std::optional<ReadWatermark> watermark_;
};

TEST_F(ReadWatermarkTest, SocketIsReadableAtTheWatermark) {
  write_bytes(1);
  EXPECT_TRUE(wait_readable(10s));
}

TEST_F(ReadWatermarkTest, SocketIsReadableWhenTheWatermarkIsWithdrawn) {
  watermark_->set_byte_count(0);
  EXPECT_TRUE(wait_readable(10s));
}

TEST_F(ReadWatermarkTest, SocketIsReadableWhenThePeerCloses) {
  writer_.close();
  EXPECT_TRUE(wait_readable(10s));
}

TEST_F(ReadWatermarkTest, EachWaitEndsEvenIfTheWatermarkIsNeverReached) {
  for (int wait_index = 0; wait_index < 3; ++wait_index) {
    watermark_->set_byte_count(1000);
    bool is_readable = false;
    reader_.async_wait(tcp::socket::wait_read, [&](auto error) { is_readable = !error; });
    io_context_.restart();
    io_context_.run_for(10s);
    ASSERT_TRUE(is_readable) << wait_index;
  }
}

}  // namespace
}  // namespace kvhandoff::transport
