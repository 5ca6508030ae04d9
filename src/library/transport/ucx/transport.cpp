#include "library/transport/ucx/transport.h"

#include <fmt/format.h>

#include <stdexcept>

#include "library/transport/ucx/streams.h"

namespace kvhandoff::transport::ucx {
namespace {

class UcxTransport final : public Transport {
 public:
  UcxTransport(Runtime& runtime, TcpContext& tcp_context)
      : runtime_(runtime), tcp_context_(tcp_context) {}

  [[nodiscard]] std::unique_ptr<Stream> connect(const Address& address) override {
    return create_receive_stream(get_environment(), connect_tcp(tcp_context_, address));
  }

  [[nodiscard]] std::unique_ptr<Listener> listen(const Address& address,
                                                 AcceptHandler on_accept) override {
    if (!address.is_loopback()) {
      throw std::invalid_argument(fmt::format(
          "transport ucx cannot listen on {}: the secret cannot guard UCX's network ports, so it "
          "works only on one host; use a loopback address or transport tcp",
          address.to_string()));
    }
    return listen_tcp(tcp_context_, address,
                      [environment = get_environment(),
                       on_accept = std::move(on_accept)](std::unique_ptr<Stream> socket) {
                        on_accept(create_send_stream(environment, std::move(socket)));
                      });
  }

 private:
  [[nodiscard]] WorkerEnvironment get_environment() const {
    return {runtime_, tcp_context_.io_context, context_};
  }

  Runtime& runtime_;
  TcpContext& tcp_context_;
  /// It exists from the start, because creating it would block the loop.
  std::shared_ptr<ucp_context> context_ = create_context();
};

}  // namespace

std::unique_ptr<Transport> create_transport(Runtime& runtime, TcpContext& tcp_context) {
  return std::make_unique<UcxTransport>(runtime, tcp_context);
}

}  // namespace kvhandoff::transport::ucx
