#include "tools/transfer_bench/bench_loader.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <stdexcept>
#include <thread>

namespace kvhandoff::transfer_bench {

BenchLoader::BenchLoader(const Settings& settings, HandoffMemory& memory, const std::string& secret)
    : settings_(settings), memory_(memory) {
  LoaderOptions options{.secret = secret, .silence_timeout = kTimeout, .stall_timeout = kTimeout};
  // A suspicion would refuse the next attempt to reach a source that has not started yet.
  if (settings.is_remote) options.failure_scope = FailureScope::kConnection;
  for (std::size_t index = 0; index < settings.receive_thread_count; ++index) {
    runtimes_.push_back(start_event_loop(settings.event_loop));
    memory.register_pool(*runtimes_.back());
    runtime_pointers_.push_back(runtimes_.back().get());
  }
  if (runtimes_.size() > 1) options.receive_runtimes = runtime_pointers_;
  loader_.emplace(*runtimes_.front(), std::move(options));
}

BenchLoader::Load BenchLoader::start_load(const Ticket& ticket, BlockList destination,
                                          LoadInterval& interval) {
  const auto promise = std::make_shared<std::promise<LoadResult>>();
  std::future<LoadResult> future = promise->get_future();
  interval.start = std::chrono::steady_clock::now();
  return {loader_->start_load(ticket, std::move(destination), {.timeout = kTimeout},
                              [promise, &interval](LoadResult result) {
                                interval.end = std::chrono::steady_clock::now();
                                promise->set_value(std::move(result));
                              }),
          std::move(future)};
}

std::vector<BlockList> BenchLoader::load_handoffs(
    const std::function<Ticket(std::size_t)>& get_ticket, std::span<LoadInterval> intervals) {
  std::vector<Load> loads;
  for (std::size_t index = 0; index < settings_.handoffs_per_round; ++index) {
    loads.push_back(
        start_load(get_ticket(index), memory_.allocate_handoff(index), intervals[index]));
    if (settings_.is_sequential) loads.back().result.wait();
  }
  // Each load writes to `intervals` when it ends, so none may outlast an exception.
  for (const Load& load : loads) load.result.wait();
  std::vector<BlockList> handoffs;
  handoffs.reserve(loads.size());
  for (Load& load : loads) handoffs.push_back(take_blocks(load.result.get()));
  return handoffs;
}

std::vector<PeerTransport> BenchLoader::list_peers() const {
  return list_peer_transports(runtime_pointers_);
}

void BenchLoader::wait_for_transport() {
  const auto is_connecting = [](const PeerTransport& peer) {
    return peer.transport == Transport::kTcp && peer.detail.empty();
  };
  const TimePoint deadline = std::chrono::steady_clock::now() + kTimeout;
  while (std::ranges::any_of(list_peers(), is_connecting) &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  for (const PeerTransport& peer : list_peers()) warm_up_tcp_bytes_ += peer.tcp_bytes;
  require_transport();
}

void BenchLoader::require_transport() const {
  if (settings_.event_loop.transport != Transport::kRdma) return;
  std::uint64_t rdma_link_count = 0;
  std::uint64_t tcp_bytes = 0;
  for (const PeerTransport& peer : list_peers()) {
    if (!peer.detail.empty()) {
      throw std::runtime_error(
          fmt::format("RDMA to {} has failed: {}", peer.address.to_string(), peer.detail));
    }
    rdma_link_count += peer.transport == Transport::kRdma ? 1 : 0;
    tcp_bytes += peer.tcp_bytes;
  }
  if (rdma_link_count == 0 || tcp_bytes > warm_up_tcp_bytes_) {
    throw std::runtime_error(
        "payload has used TCP instead of RDMA: a link has failed, or memory cannot be registered");
  }
}

BlockList take_blocks(LoadResult result) {
  if (!result.fallback_reason) return std::move(result.blocks);
  throw std::runtime_error(fmt::format("a load fell back: {}{}{}",
                                       to_string(*result.fallback_reason),
                                       result.detail.empty() ? "" : ": ", result.detail));
}

std::size_t verify_handoff(const BlockList& blocks, std::uint64_t first_seed) {
  std::vector<std::byte> expected(blocks.get_block(0).size());
  for (std::size_t index = 0; index < blocks.get_layout().get_block_count(); ++index) {
    const ConstBytes actual = blocks.get_block(index);
    fill_block(expected, first_seed + index);
    if (std::memcmp(actual.data(), expected.data(), actual.size()) != 0) {
      throw std::runtime_error(
          fmt::format("block {} of a handoff differs from the source's", index));
    }
  }
  return blocks.get_layout().total_bytes;
}

}  // namespace kvhandoff::transfer_bench
