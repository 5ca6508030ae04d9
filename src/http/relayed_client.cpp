#include "http/relayed_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <utility>

#include "http/connection.h"

namespace kvhandoff::http {
namespace {

/// What has arrived since the owner of an exchange last looked.
struct ExchangeUpdate {
  Response response{.status = 0};
  bool is_complete = false;
  bool is_refused = false;
  std::string error{};
};

}  // namespace

/// What the two threads of one exchange share. Its methods name the thread that may call them.
class ExchangeChannel : public std::enable_shared_from_this<ExchangeChannel> {
 public:
  ExchangeChannel(Runtime& owner, Runtime& relay_thread, Task on_update)
      : owner_(owner), relay_thread_(relay_thread), on_update_(std::move(on_update)) {}

  // For the relay thread.

  void start_exchange(Client& client, Request request) {
    exchange_ = client.start_exchange(std::move(request), [this] { relay_input(); });
  }

  // For the owner.

  /// Never runs `on_update` again.
  void cancel_exchange(bool aborts_connection) {
    on_update_ = nullptr;
    end_loan();
    relay_thread_.post([self = shared_from_this(), aborts_connection] {
      if (aborts_connection && self->exchange_) self->exchange_->abort_connection();
      self->exchange_.reset();
    });
  }

  void check_connection(Duration restart_cost) {
    relay_thread_.post([self = shared_from_this(), restart_cost] {
      if (self->exchange_) self->exchange_->check_connection(restart_cost);
    });
  }

  [[nodiscard]] ExchangeUpdate take_update() {
    const std::scoped_lock lock(mutex_);
    is_update_posted_ = false;
    return std::exchange(update_, {});
  }

  /// Takes `unparsed_input` if it returns true.
  bool start_loan(RelayedResponder& responder, StreamFilter& filter, std::string& unparsed_input) {
    if (!responder.try_move_connection(relay_thread_)) return false;
    const std::scoped_lock lock(mutex_);
    if (is_update_posted_) return false;
    update_.response.body.insert(0, std::exchange(unparsed_input, {}));
    filter_ = &filter;
    required_call_count_ = responder.get_call_count();
    follows_move_ = responder.is_moving();
    // The relay thread reads it without the lock, once it has seen a filter.
    if (!response_channel_) response_channel_ = responder.get_channel();
    return true;
  }

  void end_loan() {
    const std::scoped_lock lock(mutex_);
    filter_ = nullptr;
  }

 private:
  /// On the relay thread. The lock is never held during a system call.
  void relay_input() {
    if (!exchange_) return;
    thread_local std::string output;
    output.clear();
    std::unique_lock lock(mutex_);
    if (filter_ != nullptr && response_channel_->call_count < required_call_count_) {
      if (!follows_move_) {
        // The owner's earlier output is still in this thread's queue.
        lock.unlock();
        return relay_thread_.post([self = shared_from_this()] { self->relay_input(); });
      }
      // Another thread may have that output for long, so the owner takes this input too.
      filter_ = nullptr;
    }
    const bool needs_post = !filter_input(output) && add_update();
    lock.unlock();
    // The owner must learn of a stream's end before the client can react to it by disconnecting.
    if (needs_post) {
      owner_.post([self = shared_from_this()] {
        if (const Task on_update = self->on_update_) on_update();
      });
    }
    if (output.empty() || response_channel_->connection == nullptr) return;
    // A multiplexed connection delivers each event by itself, however far the thread is behind.
    Connection& connection = *response_channel_->connection;
    exchange_ && exchange_->has_own_connection() ? connection.write_chunk_now(output)
                                                 : connection.write_chunk(output);
  }

  /// Requires the lock. Returns whether the loan goes on.
  bool filter_input(std::string& output) {
    StreamFilter* const filter = std::exchange(filter_, nullptr);
    if (filter == nullptr || exchange_->is_complete() || !exchange_->get_error().empty()) {
      return false;
    }
    std::string& new_input = exchange_->get_response().body;
    std::string& earlier_input = update_.response.body;
    if (!earlier_input.empty()) earlier_input += std::exchange(new_input, {});
    if (!filter->filter_input(earlier_input.empty() ? new_input : earlier_input, output) ||
        earlier_input.size() > kMaxBufferedBodyBytes) {
      return false;
    }
    if (new_input.empty()) std::string().swap(new_input);
    filter_ = filter;
    list_memory(exchange_->get_prefetch_list());
    return true;
  }

  /// Requires the lock and a loan.
  void list_memory(PrefetchList& list) const {
    list.clear();
    list.add_range(this, sizeof(*this));
    list.add_range(response_channel_.get());
    if (const Connection* connection = response_channel_->connection) connection->list_memory(list);
    filter_->list_memory(list);
  }

  /// Requires the lock. Returns whether the owner has to be told.
  bool add_update() {
    Response& response = exchange_->get_response();
    if (response.status != 0 && !std::exchange(has_passed_header_, true)) {
      update_.response = std::move(response);
      response = {.status = update_.response.status};
    } else {
      update_.response.body += std::exchange(response.body, {});
    }
    update_.is_complete = exchange_->is_complete();
    update_.is_refused = exchange_->is_refused();
    update_.error = exchange_->get_error();
    if (update_.is_complete || !update_.error.empty()) exchange_.reset();
    return !std::exchange(is_update_posted_, true);
  }

  /// Only the relay thread touches these two. The first is null once it has ended.
  std::unique_ptr<Exchange> exchange_;
  bool has_passed_header_ = false;

  /// Guards the six members after it, and whatever `filter_` touches.
  std::mutex mutex_;
  StreamFilter* filter_ = nullptr;
  std::uint64_t required_call_count_ = 0;
  bool follows_move_ = false;
  std::shared_ptr<ResponseChannel> response_channel_;
  bool is_update_posted_ = false;
  /// Its body precedes that of `exchange_`.
  ExchangeUpdate update_;

  Runtime& owner_;
  Runtime& relay_thread_;
  /// Only the owner touches it.
  Task on_update_;
};

namespace {

/// The part of a relayed client that belongs to one relay thread. Its exchanges share it, because
/// the connection lasts as long as any of them.
struct ThreadClient {
  Runtime& thread;
  const DescriptorBudget::Claim descriptor;
  /// It may be null.
  const std::shared_ptr<RelayLoads> loads;
  std::size_t exchange_count = 0;
  /// Only `thread` touches the inner pointer.
  const std::shared_ptr<std::unique_ptr<Client>> client =
      std::make_shared<std::unique_ptr<Client>>();
};

class RelayedExchange final : public Exchange {
 public:
  RelayedExchange(Runtime& owner, std::shared_ptr<ThreadClient> client, Task on_progress)
      : client_(std::move(client)),
        channel_(
            std::make_shared<ExchangeChannel>(owner, client_->thread, [this] { apply_update(); })),
        on_progress_(std::move(on_progress)) {
    ++client_->exchange_count;
    if (client_->loads) ++client_->loads->get_count(client_->thread);
  }
  ~RelayedExchange() override {
    --client_->exchange_count;
    if (client_->loads) --client_->loads->get_count(client_->thread);
    // The relay thread has already destroyed an exchange that has ended.
    if (!has_ended()) channel_->cancel_exchange(aborts_connection_);
  }

  [[nodiscard]] bool has_connected() const override { return response_.status != 0; }
  void abort_connection() override { aborts_connection_ = true; }
  void check_connection(Duration restart_cost) override {
    channel_->check_connection(restart_cost);
  }
  [[nodiscard]] Runtime* get_relay_thread() const override { return &client_->thread; }
  [[nodiscard]] bool has_ended() const { return is_complete_ || !error_.empty(); }
  [[nodiscard]] const std::shared_ptr<ExchangeChannel>& get_channel() const { return channel_; }

 private:
  void apply_update() {
    ExchangeUpdate update = channel_->take_update();
    if (update.response.status != 0) {
      response_ = std::move(update.response);
    } else {
      response_.body += update.response.body;
    }
    is_complete_ = update.is_complete;
    is_refused_ = update.is_refused;
    error_ = std::move(update.error);
    if (!has_ended() && response_.body.size() > kMaxBufferedBodyBytes) {
      error_ = fmt::format("the response exceeds {} bytes", kMaxBufferedBodyBytes);
      channel_->cancel_exchange(/*aborts_connection=*/false);
    }
    const Task on_progress = on_progress_;
    on_progress();
  }

  const std::shared_ptr<ThreadClient> client_;
  const std::shared_ptr<ExchangeChannel> channel_;
  const Task on_progress_;
  bool aborts_connection_ = false;
};

class RelayedClient final : public Client {
 public:
  using Factory = std::function<std::unique_ptr<Client>(Runtime&)>;

  RelayedClient(Runtime& runtime, Factory create_client,
                std::shared_ptr<DescriptorBudget> descriptors, std::shared_ptr<RelayLoads> loads)
      : runtime_(runtime),
        descriptors_(std::move(descriptors)),
        loads_(std::move(loads)),
        create_client_(std::move(create_client)),
        own_client_(create_client_(runtime)) {}
  ~RelayedClient() override {
    for (const auto& entry : thread_clients_) {
      entry->thread.post([client = entry->client] { client->reset(); });
    }
  }

  std::unique_ptr<Exchange> start_exchange(Request request, Task on_progress) override {
    const std::shared_ptr<ThreadClient> entry =
        request.relay_thread ? find_client(select_thread(*request.relay_thread)) : nullptr;
    if (!entry) return own_client_->start_exchange(std::move(request), std::move(on_progress));
    auto exchange = std::make_unique<RelayedExchange>(runtime_, entry, std::move(on_progress));
    entry->thread.post([client = entry->client, channel = exchange->get_channel(),
                        request = std::move(request)]() mutable {
      channel->start_exchange(**client, std::move(request));
    });
    return exchange;
  }

 private:
  /// `request_thread` wins ties, and needs no room.
  [[nodiscard]] Runtime& select_thread(Runtime& request_thread) const {
    if (!loads_) return request_thread;
    // A thread without any exchange counts towards the mean too.
    std::ignore = loads_->get_count(request_thread);
    Runtime* best_thread = &request_thread;
    std::size_t max_count = 0;
    for (const auto& entry : thread_clients_) {
      if (&entry->thread == &request_thread
              ? entry->exchange_count >= max_count
              : entry->exchange_count > max_count && loads_->has_room(entry->thread)) {
        best_thread = &entry->thread;
        max_count = entry->exchange_count;
      }
    }
    return *best_thread;
  }

  /// Returns null if the thread has no client, and there is no descriptor for one.
  std::shared_ptr<ThreadClient> find_client(Runtime& relay_thread) {
    for (const auto& entry : thread_clients_) {
      if (&entry->thread == &relay_thread) return entry;
    }
    DescriptorBudget::Claim descriptor =
        descriptors_ ? descriptors_->try_claim_optional() : nullptr;
    if (descriptors_ && !descriptor) return nullptr;
    thread_clients_.emplace_back(new ThreadClient{relay_thread, std::move(descriptor), loads_});
    relay_thread.post([client = thread_clients_.back()->client, &relay_thread,
                       create_client = create_client_] { *client = create_client(relay_thread); });
    return thread_clients_.back();
  }

  Runtime& runtime_;
  const std::shared_ptr<DescriptorBudget> descriptors_;
  const std::shared_ptr<RelayLoads> loads_;
  const Factory create_client_;
  const std::unique_ptr<Client> own_client_;
  std::vector<std::shared_ptr<ThreadClient>> thread_clients_;
};

}  // namespace

std::unique_ptr<Client> create_relayed_client(
    Runtime& runtime, std::function<std::unique_ptr<Client>(Runtime&)> create_client,
    std::shared_ptr<DescriptorBudget> descriptors, std::shared_ptr<RelayLoads> loads) {
  return std::make_unique<RelayedClient>(runtime, std::move(create_client), std::move(descriptors),
                                         std::move(loads));
}

void StreamLoan::start(Exchange& exchange, Responder& responder, StreamFilter& filter) {
  end();
  const auto* relayed_exchange = dynamic_cast<const RelayedExchange*>(&exchange);
  auto* relayed_responder = dynamic_cast<RelayedResponder*>(&responder);
  if (relayed_exchange != nullptr && relayed_responder != nullptr &&
      !relayed_exchange->has_ended() &&
      relayed_exchange->get_channel()->start_loan(*relayed_responder, filter,
                                                  exchange.get_response().body)) {
    channel_ = relayed_exchange->get_channel();
  }
}

void StreamLoan::end() {
  if (channel_) std::exchange(channel_, nullptr)->end_loan();
}

}  // namespace kvhandoff::http
