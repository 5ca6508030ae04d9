// Blocking wrappers, so that a test on the main thread can drive streams on event loops.
#pragma once

#include <gtest/gtest.h>

#include <array>
#include <future>
#include <optional>
#include <thread>
#include <vector>

#include "kvhandoff/event_loop.h"

namespace kvhandoff::transport {

inline constexpr auto kTestTimeout = std::chrono::seconds(20);

/// Returns whether `condition` became true within `kTestTimeout`.
inline bool wait_until(const std::function<bool()>& condition) {
  const TimePoint deadline = std::chrono::steady_clock::now() + kTestTimeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return true;
}

/// A one-time signal whose task may outlive it.
class Signal {
 public:
  [[nodiscard]] Task make_task() const {
    return [promise = promise_] { promise->set_value(); };
  }
  [[nodiscard]] bool wait_for(Duration timeout = kTestTimeout) const {
    return future_.wait_for(timeout) == std::future_status::ready;
  }

 private:
  std::shared_ptr<std::promise<void>> promise_ = std::make_shared<std::promise<void>>();
  std::future<void> future_ = promise_->get_future();
};

/// Bytes in which a shift, gap or repetition is visible.
inline std::vector<std::byte> make_pattern(std::size_t byte_count, std::uint32_t seed = 1) {
  std::vector<std::byte> bytes(byte_count);
  for (std::byte& byte : bytes) {
    seed = seed * 1'664'525 + 1'013'904'223;
    byte = static_cast<std::byte>(seed >> 24);
  }
  return bytes;
}

class BlockingStream {
 public:
  BlockingStream(Runtime& runtime, std::unique_ptr<Stream> stream)
      : runtime_(runtime), stream_(std::move(stream)) {}
  BlockingStream(Runtime& runtime, const Address& address) : runtime_(runtime) {
    runtime.run_and_wait([&] { stream_ = runtime.connect(address, Traffic::kData); });
  }
  ~BlockingStream() { close(); }

  void close() {
    runtime_.run_and_wait([this] { stream_.reset(); });
  }

  /// For the runtime's thread.
  [[nodiscard]] std::unique_ptr<Stream>& get_stream() { return stream_; }

  /// Returns early on an error, or when the stream stays unready for `timeout`.
  IoResult read(MutableBytes bytes, Duration timeout = kTestTimeout) {
    return transfer_bytes(bytes.size(), &Stream::wait_readable, timeout, [&](std::size_t offset) {
      const MutableBytes rest = bytes.subspan(offset);
      return stream_->read_some({&rest, 1});
    });
  }

  IoResult write(ConstBytes bytes, WriteMode mode, Duration timeout = kTestTimeout) {
    return transfer_bytes(bytes.size(), &Stream::wait_writable, timeout, [&](std::size_t offset) {
      // Two buffers of odd sizes exercise the accounting of partial vectored writes.
      const ConstBytes rest = bytes.subspan(offset);
      const std::array buffers{rest.first(rest.size() / 3), rest.subspan(rest.size() / 3)};
      return stream_->write_some(buffers, mode);
    });
  }

 private:
  IoResult transfer_bytes(std::size_t byte_count, void (Stream::*wait)(Task), Duration timeout,
                          const std::function<IoResult(std::size_t)>& transfer_some) {
    IoResult total;
    while (true) {
      const Signal ready;
      bool is_done = false;
      runtime_.run_and_wait([&] {
        const IoResult result = transfer_some(total.byte_count);
        total = {total.byte_count + result.byte_count, result.error};
        is_done = total.error || total.byte_count == byte_count;
        if (!is_done) (*stream_.*wait)(ready.make_task());
      });
      if (is_done || !ready.wait_for(timeout)) return total;
    }
  }

  Runtime& runtime_;
  std::unique_ptr<Stream> stream_;
};

struct Connection {
  Connection(Runtime& server_runtime, Runtime& client_runtime,
             const std::string& host = "127.0.0.1") {
    const Signal accepted;
    std::unique_ptr<Listener> listener;
    std::unique_ptr<Stream> accepted_stream;
    std::uint16_t port = 0;
    server_runtime.run_and_wait([&] {
      listener = server_runtime.listen({}, Traffic::kData, [&](std::unique_ptr<Stream> stream) {
        accepted_stream = std::move(stream);
        listener.reset();
        accepted.make_task()();
      });
      port = listener->get_address().port;
    });
    client.emplace(client_runtime, Address{host, port});
    if (!accepted.wait_for()) throw std::runtime_error("the connection was not accepted");
    server.emplace(server_runtime, std::move(accepted_stream));
  }

  std::optional<BlockingStream> server;
  std::optional<BlockingStream> client;
};

}  // namespace kvhandoff::transport
