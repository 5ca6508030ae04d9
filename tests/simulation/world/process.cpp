#include "simulation/world/process.h"

#include <cstring>

namespace kvhandoff::simulation {
namespace {

constexpr Duration kWallTimeAtClockZero = std::chrono::seconds(1'800'000'000);

Duration draw_task_delay(const Network& network) {
  const Duration max_delay = network.get_options().max_task_delay;
  return max_delay > Duration::zero() ? network.get_random().draw_duration({}, max_delay)
                                      : max_delay;
}

class LateTimer final : public Timer {
 public:
  LateTimer(const Network& network, Executor& executor)
      : network_(network), timer_(network.get_scheduler(), &executor) {}

  void start(Duration delay, Task task) override {
    const Duration lateness = draw_task_delay(network_);
    timer_.start(std::min(delay, Duration::max() - lateness) + lateness, std::move(task));
  }
  void cancel() override { timer_.cancel(); }

 private:
  const Network& network_;
  VirtualTimer timer_;
};

}  // namespace

Process::Process(Network& network, Node& node, Duration clock_offset)
    : network_(network),
      node_(node),
      clock_offset_(clock_offset),
      executor_(network.get_scheduler()) {
  network.set_power(node, true);
}

void Process::kill() {
  if (!is_alive()) return;
  network_.abort_process(node_);
  executor_.stop();
}

void Process::cut_power() {
  network_.set_power(node_, false);
  kill();
}

Duration Process::get_wall_time() const {
  return kWallTimeAtClockZero + get_time().time_since_epoch();
}

void Process::fill_random(MutableBytes output) {
  while (!output.empty()) {
    const std::uint64_t bits = network_.get_random().draw_bits();
    const std::size_t byte_count = std::min(output.size(), sizeof(bits));
    std::memcpy(output.data(), &bits, byte_count);
    output = output.subspan(byte_count);
  }
}

void Process::post(Task task) {
  Scheduler& scheduler = network_.get_scheduler();
  last_post_time_ = std::max(last_post_time_, scheduler.get_time() + draw_task_delay(network_));
  scheduler.schedule_task(last_post_time_, std::move(task), &executor_);
}

std::unique_ptr<Timer> Process::create_timer() {
  return std::make_unique<LateTimer>(network_, executor_);
}

Duration Process::resolve_name(Address& address) {
  const std::string* const host = network_.find_dns_record(address.host);
  if (host == nullptr) return {};
  const HostConditions& conditions = node_.host_conditions;
  Scheduler& scheduler = network_.get_scheduler();
  if (!conditions.fails_lookups) {
    scheduler.schedule_task(
        scheduler.get_time() + conditions.lookup_delay,
        [this, name = address.host, result = *host] { cached_hosts_[name] = result; }, &executor_);
  }
  if (const auto cached = cached_hosts_.find(address.host); cached != cached_hosts_.end()) {
    address.host = cached->second;
    return {};
  }
  // Nothing listens on the name itself, so after a failed lookup the connection fails too.
  if (!conditions.fails_lookups) address.host = *host;
  return conditions.lookup_delay;
}

std::unique_ptr<Stream> Process::connect(const Address& address, Traffic traffic) {
  Address resolved = address;
  const Duration lookup_delay = resolve_name(resolved);
  const bool is_observed = create_observer_ && traffic == Traffic::kData;
  return Connection::open_stream(
      network_, node_, executor_, resolved, traffic, lookup_delay,
      is_observed ? create_observer_(network_.find_node(resolved)) : nullptr);
}

std::unique_ptr<Listener> Process::listen(const Address& address, Traffic /*traffic*/,
                                          AcceptHandler on_accept) {
  return network_.create_listener(node_, executor_, address, std::move(on_accept));
}

}  // namespace kvhandoff::simulation
