#include "simulation/world/network.h"

#include <algorithm>
#include <system_error>

#include "simulation/world/connection.h"

namespace kvhandoff::simulation {

class Network::VirtualListener final : public Listener {
 public:
  VirtualListener(Scheduler& scheduler, Port& port, Executor& executor, Address address,
                  AcceptHandler on_accept)
      : port_(port),
        executor_(executor),
        address_(std::move(address)),
        on_accept_(std::move(on_accept)),
        accept_timer_(scheduler, &executor) {}
  ~VirtualListener() override {
    if (port_.listener == this) port_.listener = nullptr;
  }

  [[nodiscard]] Address get_address() const override { return address_; }
  [[nodiscard]] Executor* get_executor() const { return &executor_; }
  void queue_accept(std::unique_ptr<Stream> stream) {
    accept_queue_.push_back(std::move(stream));
    schedule_accept();
  }

 private:
  void schedule_accept() {
    if (accept_queue_.empty() || accept_timer_.is_pending()) return;
    accept_timer_.start({}, [this, on_accept = on_accept_] {
      // A batch for each turn, as in the TCP transport. The handler may destroy this listener.
      std::vector<std::unique_ptr<Stream>> streams;
      while (!accept_queue_.empty() && streams.size() < kMaxAcceptsPerTurn) {
        streams.push_back(std::move(accept_queue_.front()));
        accept_queue_.pop_front();
      }
      schedule_accept();
      const Port& port = port_;
      const VirtualListener* const listener = this;
      for (std::unique_ptr<Stream>& stream : streams) {
        if (port.listener == listener) on_accept(std::move(stream));
      }
    });
  }

  static constexpr std::size_t kMaxAcceptsPerTurn = 64;

  Port& port_;
  Executor& executor_;
  const Address address_;
  const AcceptHandler on_accept_;
  std::deque<std::unique_ptr<Stream>> accept_queue_;
  VirtualTimer accept_timer_;
};

Node& Network::get_node(const std::string& name) {
  Node& node = nodes_[name];
  node.name = name;
  return node;
}

void Network::block_link(const Node* sender, const Node* receiver) {
  blocked_links_.emplace_back(sender, receiver);
}

void Network::unblock_link(const Node* sender, const Node* receiver) {
  blocked_links_.erase(std::ranges::find(blocked_links_, Link(sender, receiver)));
  retry_deliveries(sender != nullptr ? *sender : *receiver);
}

void Network::set_data_conditions(Node& node, const DataConditions& conditions) {
  node.data_conditions = conditions;
  node.next_data_send_time = {};
  retry_deliveries(node);
}

void Network::set_link_conditions(Node& node, const LinkConditions& conditions) {
  node.link_conditions = conditions;
  node.next_send_time = {};
  retry_deliveries(node);
}

const std::string* Network::find_dns_record(const std::string& name) const {
  const auto record = dns_records_.find(name);
  return record == dns_records_.end() ? nullptr : &record->second;
}

void Network::set_power(Node& node, bool has_power) {
  node.has_power = has_power;
  retry_deliveries(node);
}

void Network::retry_deliveries(const Node& node) {
  for (const auto& [id, connection] : node.connections) connection->retry_delivery();
}

void Network::reset_connections(const Node& node, Traffic traffic, double probability) {
  for (const auto& [id, connection] : node.connections) {
    if (connection->get_traffic() == traffic && random_.draw_boolean(probability)) {
      connection->reset_connection();
    }
  }
}

void Network::lose_next_writes(const Node& node, Traffic traffic) {
  for (const auto& [id, connection] : node.connections) {
    if (connection->get_traffic() == traffic) connection->lose_next_writes();
  }
}

void Network::abort_process(const Node& node) {
  for (auto& [address, port] : ports_) {
    if (port.node == &node) port.listener = nullptr;
  }
  for (const auto& [id, connection] : node.connections) connection->abort_process(node);
}

std::unique_ptr<Listener> Network::create_listener(Node& node, Executor& executor, Address address,
                                                   AcceptHandler on_accept) {
  if (address.port == 0) address.port = next_ephemeral_port_++;
  Port& port = ports_[address];
  if (port.listener != nullptr) {
    throw std::system_error(std::make_error_code(std::errc::address_in_use), address.to_string());
  }
  auto listener = std::make_unique<VirtualListener>(scheduler_, port, executor, std::move(address),
                                                    std::move(on_accept));
  port = {&node, listener.get()};
  return listener;
}

Node& Network::find_node(const Address& address) {
  const auto port = ports_.find(address);
  return port != ports_.end() ? *port->second.node : get_node("unbound");
}

Executor* Network::find_listener(const Address& address) const {
  const auto port = ports_.find(address);
  if (port == ports_.end() || port->second.listener == nullptr) return nullptr;
  return port->second.listener->get_executor();
}

void Network::queue_accept(const Address& address, std::unique_ptr<Stream> stream) {
  ports_.at(address).listener->queue_accept(std::move(stream));
}

bool Network::can_deliver(const Node& sender, const Node& receiver, Traffic traffic) const {
  if (!sender.has_power || !receiver.has_power) return false;
  if (traffic == Traffic::kData &&
      (sender.data_conditions.is_frozen || receiver.data_conditions.is_frozen)) {
    return false;
  }
  return &sender == &receiver || std::ranges::none_of(blocked_links_, [&](const Link& link) {
    return (link.first == nullptr || link.first == &sender) &&
           (link.second == nullptr || link.second == &receiver);
  });
}

Duration Network::draw_delay(Node& sender, Node& receiver) {
  const double link_loss_probability =
      std::max(sender.link_conditions.loss_probability, receiver.link_conditions.loss_probability);
  const double loss_probability = std::max(options_.loss_probability, link_loss_probability);
  const int max_loss_count = link_loss_probability > 0 ? 4 : 1;
  Duration delay = random_.draw_duration(options_.min_delay, options_.max_delay);
  for (int count = 0; count < max_loss_count && random_.draw_boolean(loss_probability); ++count) {
    delay += options_.retransmission_delay * (1 << count);
    TimePoint& arrival_time = sender.retransmission_times[&receiver];
    arrival_time = std::max(arrival_time, scheduler_.get_time() + delay);
    receiver.retransmission_times[&sender] = arrival_time;
  }
  return delay;
}

Duration Network::draw_recovery_delay() {
  return options_.min_delay + random_.draw_duration({}, options_.retransmission_delay);
}

std::size_t Network::draw_segment_size(std::size_t max_size) {
  const bool is_split = max_size > 1 && random_.draw_boolean(options_.split_probability);
  return is_split ? random_.draw_integer(1, max_size) : max_size;
}

}  // namespace kvhandoff::simulation
