// Exchanges whose connections are on a relay thread. journal/gateway-threads.md has the design.
#pragma once

#include "http/client.h"
#include "http/relay_loads.h"
#include "http/server.h"

namespace kvhandoff::http {

/// Runs each exchange on `Request::relay_thread`, through a client that `create_client` creates on
/// that thread. The caller still sees the exchange change only on `runtime`, before `on_progress`.
/// The relay threads outlive the client and its exchanges, and then run their posted tasks.
///
/// Pass `descriptors` if each such client keeps a connection. If the budget has no descriptor for
/// that of another relay thread, the exchange runs on `runtime`.
///
/// With `loads`, an exchange runs on the thread that has the most exchanges of this client, among
/// those with room. The server then sends the events of all of them in one packet. See
/// journal/periodic-traffic.md.
[[nodiscard]] std::unique_ptr<Client> create_relayed_client(
    Runtime& runtime, std::function<std::unique_ptr<Client>(Runtime&)> create_client,
    std::shared_ptr<DescriptorBudget> descriptors = {}, std::shared_ptr<RelayLoads> loads = {});

/// Turns the body of an exchange into the chunks of a response.
class StreamFilter {
 public:
  /// Moves what it can from the front of `input` to `output`. Returns false to end the loan: the
  /// exchange's `on_progress` then runs with the rest of `input`.
  virtual bool filter_input(std::string& input, std::string& output) = 0;
  /// Adds what `filter_input` touches. It runs after that function, as a part of the loan.
  virtual void list_memory(PrefetchList& /*list*/) const {}

 protected:
  ~StreamFilter() = default;
};

class ExchangeChannel;

/// Lends a `StreamFilter` to the relay thread of an exchange, and moves the connection of a
/// response there, so that a stream passes no other thread. Use it on the thread of those two
/// objects.
///
/// Each byte of the body reaches either the filter or `Exchange::get_response`, in order. The
/// filter's output follows all calls of the `Responder` before `start`, and precedes those after
/// `end`. The end or failure of the exchange always reaches `on_progress`.
class StreamLoan {
 public:
  StreamLoan() = default;
  StreamLoan(const StreamLoan&) = delete;
  StreamLoan& operator=(const StreamLoan&) = delete;
  ~StreamLoan() { end(); }

  /// Does nothing if one of the two has no relay thread, if the connection cannot move now, if the
  /// exchange has ended, or if its `on_progress` is due. `responder` has started a stream.
  void start(Exchange& exchange, Responder& responder, StreamFilter& filter);
  /// When it returns, the filter neither runs nor will run. It waits at most for one call of it.
  void end();

 private:
  std::shared_ptr<ExchangeChannel> channel_;
};

}  // namespace kvhandoff::http
