#pragma once

#include <functional>
#include <map>
#include <string>

#include "simulation/world/connection.h"

namespace kvhandoff::simulation {

/// Decodes a consumer's data connection, to tell which load each payload byte belongs to. It shares
/// only the message definitions with the loader.
class PayloadObserver final : public StreamObserver {
 public:
  /// Receives a load's request and attempt whenever the consumer reads payload for it, and whether
  /// that was the last payload on this connection.
  using PayloadHandler = std::function<void(const std::string&, std::uint32_t, bool is_complete)>;

  explicit PayloadObserver(PayloadHandler on_payload) : on_payload_(std::move(on_payload)) {}

  void observe_write(ConstBytes bytes) override;
  void observe_read(ConstBytes bytes) override;

 private:
  /// Splits one direction of the connection into frames.
  struct FrameParser {
    /// Consumes a prefix of `bytes`. Returns true if that completed `message`.
    bool parse_message(ConstBytes& bytes);

    std::string buffer;
    std::string message;
    std::size_t unread_payload_bytes = 0;
  };
  struct Read {
    std::string request_id;
    std::uint32_t attempt = 0;
    std::size_t unread_bytes = 0;
  };

  PayloadHandler on_payload_;
  FrameParser output_;
  FrameParser input_;
  /// By read id. Probes have no entry.
  std::map<std::uint64_t, Read> reads_;
  std::uint64_t chunk_read_id_ = 0;
};

}  // namespace kvhandoff::simulation
