#include "backends/fake/rank_group.h"

#include <algorithm>
#include <stdexcept>

#include "library/net/periodic_timer.h"
#include "library/net/persistent_client.h"
#include "serving/drain_state.h"

namespace kvhandoff::model {
namespace {

constexpr std::ptrdiff_t kMaxCommandTokens = net::kMaxMessageBytes / 2 / sizeof(Token);

class GroupMember final : public serving::Role, private net::PersistentClient<proto::RankCommand> {
 public:
  GroupMember(Runtime& runtime, std::unique_ptr<ComputeDevice> device, BlockPool& pool,
              PrefillRankOptions options)
      : PersistentClient(runtime, {.address = options.group_address.value(),
                                   .secret = options.engine.secret,
                                   .poll_interval = timeouts::kReconnectInterval}),
        runtime_(runtime),
        options_(std::move(options)),
        worker_(runtime, std::move(device), pool, options_, /*service_address=*/"",
                [this](const proto::RankReport& report) { send(report); }),
        // The ranks of a pod share a fate, so silence needs no timeout.
        connect_timer_(runtime, timeouts::kReconnectInterval, [this] { poll(Duration::max()); }) {
    connect_timer_.start();
  }

  [[nodiscard]] bool is_ready() const override {
    return is_connected() && worker_.get_source().is_registered() && !drain_.is_started() &&
           is_healthy();
  }
  [[nodiscard]] bool is_healthy() const override { return !worker_.get_source().is_stalled(); }
  [[nodiscard]] std::vector<serving::Gauge> get_gauges() const override {
    return worker_.get_gauges();
  }
  void start_drain() override {
    drain_.start(runtime_.get_time());
    worker_.get_source().start_drain();
  }
  [[nodiscard]] bool is_drained() const override {
    return drain_.is_grace_period_over(runtime_.get_time()) &&
           worker_.get_source().get_offer_count() == 0;
  }

 private:
  void handle_connect() override {
    connect_timer_.stop();
    const SourceEndpoint endpoint = worker_.get_source().get_endpoint();
    proto::RankReport report;
    report.mutable_hello()->set_pod(endpoint.domain.pod);
    report.mutable_hello()->set_rank(endpoint.rank);
    report.mutable_hello()->set_address(endpoint.address.to_string());
    report.mutable_hello()->set_instance_id(endpoint.instance_id);
    send(report);
  }

  void handle_message(const proto::RankCommand& command) override {
    // Rank 0 needs this rank for every step, also for a request that has no offer here.
    drain_.extend_grace_period(runtime_.get_time());
    try {
      worker_.run_command(command);
    } catch (const std::invalid_argument& error) {
      handle_close({net::CloseCause::kRejected, error.what()});
    }
  }

  void handle_disconnect(const std::string& /*description*/) override {
    connect_timer_.start();
    worker_.cancel_jobs();
  }

  Runtime& runtime_;
  PrefillRankOptions options_;
  RankWorker worker_;
  net::PeriodicTimer connect_timer_;
  serving::DrainState drain_;
};

}  // namespace

class RankGroup::Connection final : public net::MessageChannel<proto::RankReport> {
 public:
  Connection(RankGroup& group, net::ConnectionId connection_id, std::unique_ptr<Stream> stream)
      : MessageChannel(group.runtime_, std::move(stream), net::Side::kServer,
                       group.options_.engine.secret),
        group_(group),
        connection_id_(connection_id) {}

  using MessageChannel::close;

  /// 0 until its hello.
  std::size_t member_index = 0;

 private:
  void handle_message(const proto::RankReport& report) override {
    if (member_index != 0) return group_.handle_report(member_index, report);
    try {
      group_.add_member(*this, report.hello());
    } catch (const std::invalid_argument& error) {
      return reject(error.what());
    }
    if (group_.is_complete()) group_.observer_.handle_group_complete();
  }

  void handle_close(const net::CloseReason& reason) override {
    net::report_rejection(group_.options_.engine.on_event, group_.runtime_.get_time(), reason);
    if (member_index != 0) group_.remove_member(member_index);
    group_.server_->remove_connection(connection_id_);
  }

  RankGroup& group_;
  net::ConnectionId connection_id_;
};

RankGroup::RankGroup(Runtime& runtime, std::unique_ptr<ComputeDevice> device, BlockPool& pool,
                     const PrefillRankOptions& options, const Address& agent_address,
                     Observer& observer)
    : runtime_(runtime),
      options_(options),
      observer_(observer),
      worker_(runtime, std::move(device), pool, options, agent_address.to_string(),
              std::bind_front(&RankGroup::handle_report, this, 0)),
      members_(options.group_address ? options.rank_count : 1) {
  members_.front().endpoint = worker_.get_source().get_endpoint();
  if (!options.group_address) return;
  server_ = std::make_unique<net::Server<Connection>>(
      runtime, *options.group_address, Traffic::kControl, options.engine.secret,
      net::Server<Connection>::create_factory(*this));
}

RankGroup::~RankGroup() = default;

bool RankGroup::is_complete() const {
  return std::ranges::count(members_, nullptr, &Member::connection) == 1;
}

std::vector<SourceEndpoint> RankGroup::get_endpoints() const {
  std::vector<SourceEndpoint> endpoints;
  endpoints.reserve(members_.size());
  for (const Member& member : members_) endpoints.push_back(member.endpoint.value());
  return endpoints;
}

void RankGroup::add_member(Connection& connection, const proto::RankReport::Hello& hello) {
  SourceEndpoint endpoint = worker_.get_source().get_endpoint();
  endpoint.address = Address::parse(hello.address());
  endpoint.rank = hello.rank();
  endpoint.instance_id = hello.instance_id();
  if (hello.pod() != options_.domain.pod || hello.rank() == 0 || hello.rank() >= members_.size() ||
      members_[hello.rank()].endpoint.value_or(endpoint) != endpoint) {
    throw std::invalid_argument("the peer is not a rank that started with this pod");
  }
  Member& member = members_[hello.rank()];
  // The member can notice the loss of its last connection first.
  if (member.connection != nullptr) member.connection->close({});
  member = {std::move(endpoint), &connection, last_step_index_};
  connection.member_index = hello.rank();
}

void RankGroup::remove_member(std::size_t member_index) {
  members_[member_index].connection = nullptr;
  members_[member_index].finished_step_index = UINT64_MAX;
  observer_.handle_member_loss(member_index);
  finish_steps();
}

void RankGroup::send_command(std::size_t member_index, const proto::RankCommand& command) {
  if (member_index == 0) return worker_.run_command(command);
  if (Connection* connection = members_[member_index].connection) connection->send(command);
}

void RankGroup::broadcast_command(const proto::RankCommand& command) {
  for (std::size_t index = 0; index < members_.size(); ++index) send_command(index, command);
}

std::set<std::size_t> RankGroup::start_transfer(agent::RequestId request_id,
                                                const proto::RankCommand::Start& start,
                                                std::span<const StatePart> parts,
                                                std::span<const Token> prompt) {
  const std::size_t member_count = std::min(parts.size(), members_.size());
  proto::RankCommand command;
  command.set_request_id(request_id);
  const auto set_parts = [&](std::size_t member_index, proto::RankCommand::Start& message) {
    message.clear_parts();
    for (std::size_t index = member_index; index < parts.size(); index += members_.size()) {
      proto::RankCommand::Start::Part& part = *message.add_parts();
      part.set_ticket(parts[index].ticket.to_bytes());
      part.set_first_block_index(parts[index].stripe.first_block_index);
      part.set_stride(parts[index].stripe.stride);
    }
  };
  // Member 0 is in this process, and needs no copy of `prompt`.
  set_parts(0, *command.mutable_start() = start);
  worker_.start_transfer(request_id, command.start(), prompt);
  std::set<std::size_t> member_indices{0};
  if (member_count == 1) return member_indices;

  for (; std::ssize(prompt) > kMaxCommandTokens; prompt = prompt.subspan(kMaxCommandTokens)) {
    command.mutable_prompt_part()->mutable_tokens()->Assign(prompt.begin(),
                                                            prompt.begin() + kMaxCommandTokens);
    for (std::size_t index = 1; index < member_count; ++index) send_command(index, command);
  }
  proto::RankCommand::Start& message = *command.mutable_start() = start;
  message.mutable_prompt()->Add(prompt.begin(), prompt.end());
  for (std::size_t index = 1; index < member_count; ++index) {
    set_parts(index, message);
    send_command(index, command);
    member_indices.insert(index);
  }
  return member_indices;
}

void RankGroup::cancel_transfers(agent::RequestId request_id) {
  proto::RankCommand command;
  command.set_request_id(request_id);
  command.mutable_cancel();
  broadcast_command(command);
}

void RankGroup::submit_step(proto::RankCommand command, Task on_done) {
  command.mutable_step()->set_index(++last_step_index_);
  steps_.push_back(std::move(on_done));
  broadcast_command(command);
}

void RankGroup::handle_report(std::size_t member_index, const proto::RankReport& report) {
  if (!report.has_finished_step_index())
    return observer_.handle_transfer_report(member_index, report);
  std::uint64_t& step_index = members_[member_index].finished_step_index;
  step_index = std::max(step_index, report.finished_step_index());
  finish_steps();
}

void RankGroup::finish_steps() {
  const std::uint64_t finished_index =
      std::ranges::min_element(members_, {}, &Member::finished_step_index)->finished_step_index;
  while (last_step_index_ - steps_.size() < finished_index) {
    const Task on_done = std::move(steps_.front());
    steps_.pop_front();
    on_done();
  }
}

std::unique_ptr<serving::Role> create_group_member(Runtime& runtime,
                                                   std::unique_ptr<ComputeDevice> device,
                                                   BlockPool& pool, PrefillRankOptions options) {
  return std::make_unique<GroupMember>(runtime, std::move(device), pool, std::move(options));
}

}  // namespace kvhandoff::model
