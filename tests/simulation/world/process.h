#pragma once

#include "kvhandoff/runtime.h"
#include "simulation/world/connection.h"
#include "simulation/world/network.h"

namespace kvhandoff::simulation {

/// One life of a process: the `Runtime` on which production code runs.
class Process final : public Runtime {
 public:
  /// Receives the node to which a data connection leads.
  using ObserverFactory = std::function<std::unique_ptr<StreamObserver>(const Node&)>;

  /// `clock_offset` shifts both of its clocks against the scheduler's.
  Process(Network& network, Node& node, Duration clock_offset);

  [[nodiscard]] Node& get_node() const { return node_; }
  [[nodiscard]] Executor& get_executor() { return executor_; }
  [[nodiscard]] bool is_alive() const { return !executor_.is_stopped(); }
  [[nodiscard]] bool is_paused() const { return executor_.is_paused(); }
  [[nodiscard]] Duration get_clock_offset() const { return clock_offset_; }
  /// On the scheduler's clock.
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }

  /// Applies to the data connections that the process opens from now on.
  void observe_data_connections(ObserverFactory factory) { create_observer_ = std::move(factory); }

  /// Like SIGSTOP: its sockets still accept connections and buffer bytes. Pauses nest.
  void pause() { executor_.pause(); }
  void resume() { executor_.resume(); }
  /// Like SIGKILL. Destroy the objects that ran on it afterwards, which then affects no peer.
  void kill();
  /// Kills it without its peers noticing. The next process on its node restores the power.
  void cut_power();

  [[nodiscard]] TimePoint get_time() const override { return executor_.get_time() + clock_offset_; }
  [[nodiscard]] Duration get_wall_time() const override;
  void fill_random(MutableBytes output) override;
  void post(Task task) override;
  void run_and_wait(const Task& task) override { task(); }
  [[nodiscard]] std::unique_ptr<Timer> create_timer() override;
  [[nodiscard]] std::unique_ptr<Stream> connect(const Address& address, Traffic traffic) override;
  [[nodiscard]] std::unique_ptr<Listener> listen(const Address& address, Traffic traffic,
                                                 AcceptHandler on_accept) override;

 private:
  /// Replaces a name in `address` as the real event loop does: a known name keeps its last address
  /// during a lookup and after a failed one. Returns how long the connection has to wait.
  Duration resolve_name(Address& address);

  Network& network_;
  Node& node_;
  const Duration clock_offset_;
  const TimePoint start_time_ = network_.get_scheduler().get_time();
  Executor executor_;
  /// Keeps delayed posts in order.
  TimePoint last_post_time_;
  std::map<std::string, std::string> cached_hosts_;
  ObserverFactory create_observer_;
};

}  // namespace kvhandoff::simulation
