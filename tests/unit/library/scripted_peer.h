#pragma once

#include <vector>

#include "library/net/channel.h"

namespace kvhandoff::simulation {

/// One end of a connection that sends whatever a test tells it to, and records what it receives.
template <typename Incoming>
class ScriptedPeer final : public net::MessageChannel<Incoming> {
 public:
  using net::MessageChannel<Incoming>::MessageChannel;
  using net::Channel::send_with_payload;

  std::vector<Incoming> messages;
  bool is_closed = false;

 private:
  void handle_message(const Incoming& message) override { messages.push_back(message); }
  void handle_close(const net::CloseReason& /*reason*/) override { is_closed = true; }
};

}  // namespace kvhandoff::simulation
