#include "http/flow_check.h"

namespace kvhandoff::http {
namespace {

constexpr Duration kTickInterval = std::chrono::milliseconds(25);
constexpr Duration kConnectDelay = std::chrono::milliseconds(200);
constexpr Duration kRetransmissionMargin = std::chrono::milliseconds(300);

}  // namespace

class FlowCheck::OtherConnection final : public net::Channel {
 public:
  using Channel::Channel;

  bool has_opened = false;
  bool is_closed = false;

 private:
  void handle_open() override { has_opened = true; }
  void handle_frame(ConstBytes /*message*/, std::size_t /*payload_bytes*/) override {
    reject("a message answers no request");
  }
  void handle_close(const net::CloseReason& /*reason*/) override { is_closed = true; }
};

FlowCheck::FlowCheck(Runtime& runtime, const Address& address, const std::string& secret,
                     TimePoint silence_start_time, LossHandler on_loss)
    : runtime_(runtime),
      address_(address),
      secret_(secret),
      silence_start_time_(silence_start_time),
      on_loss_(std::move(on_loss)),
      connect_time_(kConnectDelay),
      timer_(runtime, kTickInterval, [this](Duration elapsed_time) { handle_tick(elapsed_time); }) {
  timer_.start();
}

FlowCheck::~FlowCheck() = default;

void FlowCheck::handle_tick(Duration elapsed_time) {
  if (loss_time_) {
    const LossHandler on_loss = on_loss_;
    if (elapsed_time >= *loss_time_) on_loss(elapsed_time);
  } else if (!other_connection_) {
    if (elapsed_time < connect_time_) return;
    other_connection_ = std::make_unique<OtherConnection>(
        runtime_, runtime_.connect(address_, Traffic::kControl), net::Side::kClient, secret_);
  } else if (other_connection_->has_opened) {
    // TCP doubles its retransmission timeout. So after a partition, a connection that still has a
    // path can stay silent for as long again.
    loss_time_ = elapsed_time + (runtime_.get_time() - silence_start_time_) + kRetransmissionMargin;
    other_connection_.reset();
  } else if (other_connection_->is_closed) {
    connect_time_ = 2 * elapsed_time;
    other_connection_.reset();
  }
}

}  // namespace kvhandoff::http
