#include "library/rdma/context.h"

#include <fmt/format.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <stdexcept>
#include <thread>

#include "library/net/call.h"
#include "library/rdma/device.h"
#include "library/rdma/memory.h"
#include "library/transport/cpu_affinity.h"

namespace kvhandoff {
namespace rdma {
namespace {

constexpr const char* kUnpinnedPoolError = "transport rdma cannot use a pool with is_unpinned";

}  // namespace

struct Context::SetupThread {
  ~SetupThread() {
    work.reset();
    thread.join();
  }

  boost::asio::io_context tasks;
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> work{
      tasks.get_executor()};
  std::thread thread{[this] {
    pthread_setname_np(pthread_self(), "kvhandoff-rdma");
    tasks.run();
  }};
};

Context::Context(Runtime& runtime, boost::asio::io_context& io_context, const Verbs& verbs,
                 const EventLoopOptions& options, EventSink on_event)
    : runtime_(runtime),
      io_context_(io_context),
      on_event_(std::move(on_event)),
      port_(std::make_unique<Port>(open_port(verbs, options.rdma))),
      setup_thread_(std::make_unique<SetupThread>()),
      fence_thread_(std::make_unique<SetupThread>()) {
  transport::set_cpu_affinity(fence_thread_->thread, options.cpu_affinity);
  transport::set_cpu_affinity(setup_thread_->thread, options.cpu_affinity);
}

Context::~Context() = default;

void Context::register_memory(Memory& memory) {
  memory.add_registration(port_->device);
}

void Context::register_blocks(BlockList& blocks) {
  Memory* const memory = Memory::add_memory(blocks);
  if (memory == nullptr) return report_unregistered_memory(kUnpinnedPoolError);
  if (memory->find_registration(*port_->device) != nullptr || memory->has_failed()) return;
  try {
    register_memory(*memory);
  } catch (const std::runtime_error& error) {
    report_unregistered_memory(error.what());
  }
}

void Context::report_unregistered_memory(std::string detail) {
  if (has_reported_memory_.exchange(true)) return;
  runtime_.post([this, detail = std::move(detail)] {
    on_event_({.name = "fast_path_degraded",
               .time = runtime_.get_time(),
               .reason = "unregistered_memory",
               .detail = "payload uses TCP: " + detail});
  });
}

const Registration* Context::find_registration(const BlockList& blocks) const {
  const Memory* const memory = Memory::get_memory(blocks);
  return memory != nullptr ? memory->find_registration(*port_->device) : nullptr;
}

std::string Context::get_port_name() const {
  return fmt::format("{}:{}", port_->name.device_name, port_->name.port_number.value());
}

void Context::post_setup_task(Task task) {
  boost::asio::post(setup_thread_->tasks, std::move(task));
}

void Context::post_fence_task(Task task) {
  boost::asio::post(fence_thread_->tasks, std::move(task));
}

}  // namespace rdma

void register_memory(Runtime& runtime, const BlockPool& pool) {
  rdma::Context* const context = runtime.get_rdma_context();
  if (context == nullptr) return;
  rdma::Memory* const memory = rdma::Memory::get_memory(pool);
  if (memory == nullptr) throw std::invalid_argument(rdma::kUnpinnedPoolError);
  context->register_memory(*memory);
}

void register_memory(Runtime& runtime, const PagedCache& cache) {
  if (rdma::Context* const context = runtime.get_rdma_context()) {
    context->register_memory(rdma::Memory::get_memory(cache));
  }
}

std::vector<PeerTransport> list_peer_transports(const std::vector<Runtime*>& runtimes) {
  std::map<Address, PeerTransport> totals;
  for (Runtime* runtime : runtimes) {
    rdma::Context* const context = runtime->get_rdma_context();
    if (context == nullptr) continue;
    for (const PeerTransport& peer : net::call_on(
             *runtime, [&] { return context->get_peers().list_peers(runtime->get_time()); })) {
      const auto [entry, is_new] = totals.try_emplace(peer.address, peer);
      if (is_new) continue;
      PeerTransport& total = entry->second;
      if (peer.transport == Transport::kTcp) total.transport = Transport::kTcp;
      if (total.detail.empty()) total.detail = peer.detail;
      total.rdma_bytes += peer.rdma_bytes;
      total.tcp_bytes += peer.tcp_bytes;
    }
  }
  std::vector<PeerTransport> peers;
  peers.reserve(totals.size());
  for (auto& [address, peer] : totals) peers.push_back(std::move(peer));
  return peers;
}

}  // namespace kvhandoff
