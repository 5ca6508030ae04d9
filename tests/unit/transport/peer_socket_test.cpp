#include "library/transport/peer_socket.h"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>

namespace kvhandoff::transport {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

struct SocketPair {
  explicit SocketPair(asio::io_context& io_context) : receiver(io_context), sender(io_context) {
    tcp::acceptor acceptor(io_context, {asio::ip::address_v4::loopback(), 0});
    receiver.connect(acceptor.local_endpoint());
    acceptor.accept(sender);
  }

  tcp::socket receiver;
  tcp::socket sender;
};

class PeerSocketTest : public testing::Test {
 protected:
  FileDescriptor share_with_sender(tcp::socket& socket) {
    FileDescriptor connection = share_socket(socket.native_handle(), peer_socket_.get_name());
    io_context_.poll();
    return connection;
  }

  asio::io_context io_context_;
  SocketPair sockets_{io_context_};
  PeerSocket peer_socket_{io_context_, sockets_.sender.native_handle()};
};

TEST_F(PeerSocketTest, RevocationDiscardsWhatTheReceiverHasNotRead) {
  const FileDescriptor connection = share_with_sender(sockets_.receiver);
  ASSERT_TRUE(peer_socket_.is_held());
  sockets_.sender.send(asio::buffer("unread"));
  sockets_.receiver.wait(tcp::socket::wait_read);
  EXPECT_TRUE(peer_socket_.revoke_bytes());
  char byte = 0;
  EXPECT_EQ(::recv(sockets_.receiver.native_handle(), &byte, 1, MSG_DONTWAIT), -1);
}

TEST_F(PeerSocketTest, SocketOfAnotherConnectionIsNotHeld) {
  SocketPair other_sockets(io_context_);
  const FileDescriptor connection = share_with_sender(other_sockets.receiver);
  EXPECT_TRUE(connection.is_open());
  EXPECT_FALSE(peer_socket_.is_held());
}

TEST_F(PeerSocketTest, ExitOfTheReceiverEndsTheConnectionDespiteTheHeldCopy) {
  FileDescriptor connection = share_with_sender(sockets_.receiver);
  ASSERT_TRUE(peer_socket_.is_held());
  // An exit closes the descriptors without a shutdown.
  sockets_.receiver.close();
  connection = {};
  io_context_.poll();
  ASSERT_FALSE(peer_socket_.is_held());
  char byte = 0;
  EXPECT_EQ(::recv(sockets_.sender.native_handle(), &byte, 1, 0), -1);
  EXPECT_EQ(errno, ECONNRESET);
}

}  // namespace
}  // namespace kvhandoff::transport
