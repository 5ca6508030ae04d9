#include "simulation/world/process.h"

#include "simulation/world/connection.h"

namespace kvhandoff::simulation {
namespace {

constexpr Duration kWallTimeAtClockZero = std::chrono::seconds(1'800'000'000);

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
  scheduler.schedule_task(scheduler.get_time(), std::move(task), &executor_);
}

std::unique_ptr<Timer> Process::create_timer() {
  return std::make_unique<VirtualTimer>(network_.get_scheduler(), &executor_);
}

std::unique_ptr<Stream> Process::connect(const Address& address, Traffic traffic) {
  return Connection::open_stream(network_, node_, executor_, address, traffic);
}

std::unique_ptr<Listener> Process::listen(const Address& address, Traffic traffic,
                                          AcceptHandler on_accept) {
  return network_.create_listener(node_, executor_, address, traffic, std::move(on_accept));
}

}  // namespace kvhandoff::simulation
