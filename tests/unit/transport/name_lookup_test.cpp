// Connections to host names, with a DNS server that the test controls.
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <filesystem>
#include <map>

#include "unit/transport/private_network.h"
#include "unit/transport/socket_handoff.h"

namespace kvhandoff::transport {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;
using namespace std::string_literals;

/// The default silence timeout, within which a connection has to be established.
constexpr auto kConnectTimeout = 300ms;
/// getaddrinfo sorts this address after those that are closer to 127.0.0.1.
constexpr char kListenerByte = 100;

/// Answers queries for the addresses of "LABEL.test", and becomes the namespace's only server.
class DnsServer {
 public:
  DnsServer() {
    pin_thread_to_test_cpu();
    const std::string path = testing::TempDir() + "resolv-" + std::to_string(::gettid());
    run_command("printf 'nameserver 127.0.0.1\\noptions timeout:2 attempts:1\\n' > " + path +
                " && mount --bind " + path + " /etc/resolv.conf");
    std::filesystem::remove(path);
    receive_query();
    thread_ = std::jthread([this] { io_context_.run(); });
  }
  ~DnsServer() { io_context_.stop(); }

  /// The name gets 127.0.0.N for each N in `last_bytes`. If that is empty, its queries time out.
  void set_addresses(const std::string& label, std::vector<char> last_bytes) {
    const std::lock_guard lock(mutex_);
    records_[label] = std::move(last_bytes);
  }

 private:
  void receive_query() {
    socket_.async_receive_from(asio::buffer(query_), client_, [this](auto error, std::size_t size) {
      if (!error) answer_query(std::string(query_.data(), size));
      receive_query();
    });
  }

  /// See RFC 1035, section 4.1.
  void answer_query(std::string message) {
    const std::lock_guard lock(mutex_);
    const auto record = records_.find(message.substr(13, message[12]));
    if (record != records_.end() && record->second.empty()) return;
    const bool is_ipv4_query = message[message.size() - 3] == 1;
    message[2] = '\x81';
    message[3] = record == records_.end() ? '\x83' : '\x80';
    if (record != records_.end() && is_ipv4_query) {
      message[7] = static_cast<char>(record->second.size());
      for (const char last_byte : record->second) {
        message += "\xc0\x0c\0\1\0\1\0\0\0\0\0\4\x7f\0\0"s + last_byte;
      }
    }
    socket_.send_to(asio::buffer(message), client_);
  }

  asio::io_context io_context_;
  asio::ip::udp::socket socket_{io_context_, {asio::ip::address_v4::loopback(), 53}};
  asio::ip::udp::endpoint client_;
  std::array<char, 512> query_{};
  std::mutex mutex_;
  std::map<std::string, std::vector<char>> records_;
  std::jthread thread_;
};

/// An event loop that listens on 127.0.0.100 only, and connects to itself by name.
class NamedNetwork {
 public:
  NamedNetwork() {
    runtime_->run_and_wait([this] {
      listener_ = runtime_->listen({"127.0.0.100", kPort}, Traffic::kData, [](auto stream) {
        const ConstBytes greeting = std::as_bytes(std::span("!", 1));
        stream->write_some({&greeting, 1}, WriteMode::kMessage);
      });
    });
  }
  ~NamedNetwork() {
    runtime_->run_and_wait([this] { listener_.reset(); });
  }

  /// Each poll counts as `kPollInterval`, so time in which the test's CPU is lost does not count.
  bool can_connect(const std::string& label, Duration timeout = kConnectTimeout) {
    constexpr Duration kPollInterval = 10ms;
    BlockingStream stream(*runtime_, {label + ".test", kPort});
    std::array<std::byte, 1> greeting{};
    for (; timeout > Duration::zero(); timeout -= kPollInterval) {
      const IoResult result = stream.read(greeting, kPollInterval);
      if (result.byte_count == 1 || result.error) return result.byte_count == 1;
    }
    return false;
  }

  DnsServer dns;
  EventRecorder events;

 private:
  static constexpr std::uint16_t kPort = 7000;

  std::unique_ptr<Runtime> runtime_ =
      start_event_loop(pin_to_test_cpu({.on_event = events.create_sink()}));
  std::unique_ptr<Listener> listener_;
};

TEST(NameLookup, LookupsThatTimeOutDelayNoOtherName) {
  run_in_private_network([] {
    NamedNetwork network;
    for (const char* label : {"a", "b", "c"}) {
      network.dns.set_addresses(label, {});
      EXPECT_FALSE(network.can_connect(label, 10ms));
    }
    network.dns.set_addresses("tracker", {kListenerByte});
    EXPECT_TRUE(network.can_connect("tracker"));
  });
}

TEST(NameLookup, KnownAddressIsUsedWhileTheServerIsDown) {
  run_in_private_network([] {
    NamedNetwork network;
    network.dns.set_addresses("tracker", {kListenerByte});
    ASSERT_TRUE(network.can_connect("tracker"));
    network.dns.set_addresses("tracker", {});
    for (int attempt = 0; attempt < 25; ++attempt) {
      ASSERT_TRUE(network.can_connect("tracker")) << attempt;
      std::this_thread::sleep_for(100ms);
    }
    const auto count_failures = [&] {
      return network.events.count_events("lookup_failed using_cached_address");
    };
    EXPECT_TRUE(wait_until([&] { return count_failures() > 0; }));
    EXPECT_EQ(count_failures(), 1);
  });
}

TEST(NameLookup, AddressesThatDropOrRefuseConnectionsDoNotHideTheLastOne) {
  run_in_private_network([] {
    NamedNetwork network;
    drop_packets("ip daddr { 127.0.0.2, 127.0.0.3 }");
    network.dns.set_addresses("tracker", {2, 3, 4, kListenerByte});
    EXPECT_TRUE(network.can_connect("tracker"));
  });
}

TEST(NameLookup, NameThatMovedIsFollowed) {
  run_in_private_network([] {
    NamedNetwork network;
    drop_packets("ip daddr 127.0.0.2");
    network.dns.set_addresses("tracker", {2});
    ASSERT_FALSE(network.can_connect("tracker"));
    network.dns.set_addresses("tracker", {kListenerByte});
    EXPECT_TRUE(network.can_connect("tracker"));
  });
}

TEST(NameLookup, UnknownNameIsReportedOnce) {
  run_in_private_network([] {
    NamedNetwork network;
    for (int attempt = 0; attempt < 3; ++attempt) {
      EXPECT_FALSE(network.can_connect("mistyped"));
      std::this_thread::sleep_for(110ms);
    }
    EXPECT_EQ(network.events.count_events("lookup_failed no_address"), 1);
  });
}

}  // namespace
}  // namespace kvhandoff::transport
