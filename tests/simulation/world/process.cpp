#include "simulation/world/process.h"

#include "simulation/world/connection.h"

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
  for (std::byte& byte : output) byte = static_cast<std::byte>(network_.get_random().draw_bits());
}

void Process::post(Task task) {
  Scheduler& scheduler = network_.get_scheduler();
  last_post_time_ = std::max(last_post_time_, scheduler.get_time() + draw_task_delay(network_));
  scheduler.schedule_task(last_post_time_, std::move(task), &executor_);
}

std::unique_ptr<Timer> Process::create_timer() {
  return std::make_unique<LateTimer>(network_, executor_);
}

std::unique_ptr<Stream> Process::connect(const Address& address, Traffic traffic) {
  return Connection::open_stream(network_, node_, executor_, address, traffic);
}

std::unique_ptr<Listener> Process::listen(const Address& address, Traffic /*traffic*/,
                                          AcceptHandler on_accept) {
  return network_.create_listener(node_, executor_, address, std::move(on_accept));
}

}  // namespace kvhandoff::simulation
