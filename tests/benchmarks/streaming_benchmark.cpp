// What the HTTP server spends on each event, next to a bare send() of as many bytes. Every
// iteration writes one event to each connection. Clients read between iterations, untimed.
#include <benchmark/benchmark.h>
#include <fmt/format.h>

#include <array>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>
#include <latch>

#include "backends/fake/completion_request.h"
#include "http/server.h"
#include "kvhandoff/event_loop.h"
#include "os/limits.h"

namespace kvhandoff::http {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

/// Both ends are in this process, and they fit an RLIMIT_NOFILE of 20,000.
constexpr std::size_t kConnectionCount = 9'900;
constexpr std::size_t kChatEventBytes = 222;
constexpr int kStepCount = 30;

/// Returns the mean number of bytes read.
std::size_t drain_clients(std::vector<tcp::socket>& clients) {
  std::array<char, 4096> buffer{};
  std::size_t byte_count = 0;
  for (tcp::socket& client : clients) byte_count += client.read_some(asio::buffer(buffer));
  return byte_count / clients.size();
}

double get_cpu_seconds(Runtime& runtime) {
  timespec time{};
  runtime.run_and_wait([&] { clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time); });
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

void measure_steps(benchmark::State& state, Runtime& runtime, std::vector<tcp::socket>& clients,
                   const Task& write_events) {
  while (state.KeepRunning()) {
    const double start_seconds = get_cpu_seconds(runtime);
    runtime.run_and_wait(write_events);
    clients.back().wait(tcp::socket::wait_read);
    state.SetIterationTime(get_cpu_seconds(runtime) - start_seconds);
    state.counters["step_bytes"] = static_cast<double>(drain_clients(clients));
  }
  state.SetItemsProcessed(state.iterations() * std::ssize(clients) * state.range(0));
}

void send_bare_events(benchmark::State& state) {
  os::raise_descriptor_limit();
  asio::io_context io_context;
  tcp::acceptor acceptor(io_context, {asio::ip::address_v4::loopback(), 0});
  std::vector<tcp::socket> clients;
  std::vector<tcp::socket> senders;
  while (clients.size() < kConnectionCount) {
    clients.emplace_back(io_context).connect(acceptor.local_endpoint());
    senders.emplace_back(acceptor.accept()).set_option(tcp::no_delay(true));
  }
  const std::string event(kChatEventBytes, 'x');
  measure_steps(state, *start_event_loop(), clients, [&] {
    for (tcp::socket& sender : senders) {
      send(sender.native_handle(), event.data(), event.size(), MSG_NOSIGNAL);
    }
  });
}

void stream_chat_tokens(benchmark::State& state) {
  os::raise_descriptor_limit();
  const std::unique_ptr<Runtime> runtime = start_event_loop();
  std::vector<Responder*> responders;
  std::latch all_started(kConnectionCount);
  std::unique_ptr<Server> server;
  tcp::endpoint endpoint(asio::ip::address_v4::loopback(), 0);
  runtime->run_and_wait([&] {
    server = start_server(*runtime, ServerOptions());
    server->add_route("POST", "/v1/chat/completions", Access::kPublic,
                      [&](const Request&, Responder& responder) {
                        responder.start_stream({.content_type = "text/event-stream"});
                        responders.push_back(&responder);
                        all_started.count_down();
                        return std::make_unique<PendingResponse>();
                      });
    endpoint.port(server->get_address().port);
  });
  const std::string body =
      R"({"messages":[{"role":"user","content":"hi"}],"max_tokens":32768,"stream":true})";
  const std::string request = fmt::format(
      "POST /v1/chat/completions HTTP/1.1\r\nContent-Length: {}\r\n\r\n{}", body.size(), body);
  asio::io_context io_context;
  std::vector<tcp::socket> clients;
  while (clients.size() < kConnectionCount) {
    clients.emplace_back(io_context).connect(endpoint);
    asio::write(clients.back(), asio::buffer(request));
  }
  all_started.wait();
  const std::string event(kChatEventBytes, 'x');
  const Task write_events = [&] {
    for (int step = 0; step < state.range(0); ++step) {
      for (Responder* responder : responders) responder->write_chunk(event);
    }
  };
  drain_clients(clients);
  measure_steps(state, *runtime, clients, write_events);
  runtime->run_and_wait([&] { server.reset(); });
}

void parse_body_of_2400_token_ids(benchmark::State& state) {
  std::vector<model::Token> prompt(2400);
  for (std::size_t index = 0; index < prompt.size(); ++index) {
    prompt[index] = index * 7919 % model::kVocabularySize;
  }
  const std::string body = fmt::format(R"({{"prompt":[{}]}})", fmt::join(prompt, ","));
  while (state.KeepRunning()) benchmark::DoNotOptimize(model::parse_completion_request(body));
  state.SetItemsProcessed(state.iterations());
}

BENCHMARK(send_bare_events)->Arg(1)->UseManualTime()->Iterations(kStepCount);
// The argument is how many decode steps arrive at once; more than 1 means that the thread lags.
BENCHMARK(stream_chat_tokens)->Arg(1)->Arg(2)->Arg(4)->UseManualTime()->Iterations(kStepCount);
BENCHMARK(parse_body_of_2400_token_ids);

}  // namespace
}  // namespace kvhandoff::http
