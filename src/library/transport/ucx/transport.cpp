#include "library/transport/ucx/transport.h"

#include "library/transport/ucx/streams.h"

namespace kvhandoff::transport::ucx {

Transport::Transport(Runtime& runtime, TcpContext& tcp_context)
    : runtime_(runtime),
      tcp_context_(tcp_context),
      network_context_(create_context(/*is_loopback=*/false)),
      loopback_context_(create_context(/*is_loopback=*/true)) {}

std::unique_ptr<Stream> Transport::connect(const Address& address) {
  return create_receive_stream(get_environment(address), connect_tcp(tcp_context_, address));
}

std::unique_ptr<Listener> Transport::listen(const Address& address, AcceptHandler on_accept) {
  return listen_tcp(tcp_context_, address,
                    [environment = get_environment(address),
                     on_accept = std::move(on_accept)](std::unique_ptr<Stream> socket) {
                      on_accept(create_send_stream(environment, std::move(socket)));
                    });
}

WorkerEnvironment Transport::get_environment(const Address& address) const {
  const bool is_loopback = address.is_loopback();
  return {runtime_, tcp_context_.io_context, is_loopback ? loopback_context_ : network_context_,
          is_loopback};
}

}  // namespace kvhandoff::transport::ucx
