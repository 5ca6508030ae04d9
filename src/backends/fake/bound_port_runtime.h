#pragma once

#include "library/assertion.h"
#include "library/net/forwarding_runtime.h"

namespace kvhandoff::model {

/// Binds a control port at once, and gives it to its only `listen` call. Connections before that
/// are closed. So a `Source` can advertise the address of an agent that needs its endpoint.
class BoundPortRuntime final : public net::ForwardingRuntime {
 public:
  BoundPortRuntime(Runtime& inner, const Address& address)
      : ForwardingRuntime(inner),
        listener_(inner.listen(address, Traffic::kControl,
                               [this](std::unique_ptr<Stream> stream) {
                                 if (on_accept_) on_accept_(std::move(stream));
                               })),
        address_(listener_->get_address()) {}

  [[nodiscard]] const Address& get_address() const { return address_; }

  std::unique_ptr<Stream> connect(const Address& address, Traffic traffic) override {
    return get_inner().connect(address, traffic);
  }

  std::unique_ptr<Listener> listen(const Address& /*address*/, Traffic /*traffic*/,
                                   AcceptHandler on_accept) override {
    KVHANDOFF_ASSERT(listener_ != nullptr);
    on_accept_ = std::move(on_accept);
    return std::move(listener_);
  }

 private:
  AcceptHandler on_accept_;
  std::unique_ptr<Listener> listener_;
  Address address_;
};

}  // namespace kvhandoff::model
