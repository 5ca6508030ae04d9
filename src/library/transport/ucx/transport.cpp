#include "library/transport/ucx/transport.h"

#include "library/transport/ucx/streams.h"

namespace kvhandoff::transport::ucx {
namespace {

class UcxTransport final : public Transport {
 public:
  UcxTransport(Runtime& runtime, TcpContext& tcp_context)
      : runtime_(runtime), tcp_context_(tcp_context) {}

  [[nodiscard]] std::unique_ptr<Stream> connect(const Address& address) override {
    return create_receive_stream(get_environment(address), connect_tcp(tcp_context_, address));
  }

  [[nodiscard]] std::unique_ptr<Listener> listen(const Address& address,
                                                 AcceptHandler on_accept) override {
    return listen_tcp(tcp_context_, address,
                      [environment = get_environment(address),
                       on_accept = std::move(on_accept)](std::unique_ptr<Stream> socket) {
                        on_accept(create_send_stream(environment, std::move(socket)));
                      });
  }

 private:
  [[nodiscard]] WorkerEnvironment get_environment(const Address& address) const {
    const bool is_loopback = address.is_loopback();
    return {runtime_, tcp_context_.io_context, is_loopback ? loopback_context_ : network_context_,
            is_loopback};
  }

  Runtime& runtime_;
  TcpContext& tcp_context_;
  /// Both exist from the start, because creating one would block the loop.
  std::shared_ptr<ucp_context> network_context_ = create_context(/*is_loopback=*/false);
  std::shared_ptr<ucp_context> loopback_context_ = create_context(/*is_loopback=*/true);
};

}  // namespace

std::unique_ptr<Transport> create_transport(Runtime& runtime, TcpContext& tcp_context) {
  return std::make_unique<UcxTransport>(runtime, tcp_context);
}

}  // namespace kvhandoff::transport::ucx
