#include "serving/worker_pool.h"

#include <stdexcept>

#include "library/assertion.h"
#include "library/net/units.h"
#include "serving/timeouts.h"

namespace kvhandoff::serving {
namespace {

/// The first ping fills whole packets at any MTU, so a path that drops prompts never gets one.
constexpr std::size_t kFirstPingBytes = std::size_t{64} * 1024;

}  // namespace

WorkerClient::WorkerClient(WorkerPool& pool, std::string address)
    : PersistentClient(pool.runtime_, {Address::parse(address), pool.options_.secret,
                                       kGatewayPollInterval, pool.options_.on_event}),
      pool_(pool),
      address_(std::move(address)) {}

void WorkerClient::open_stream(const proto::GatewayMessage& message) {
  if (stream_ids_.empty()) {
    reset_silence();
    silent_time_ = {};
  }
  const std::uint64_t stream_id = message.dispatch().stream_id();
  stream_ids_.insert(stream_ids_.end(), stream_id);
  if (std::exchange(unconfirmed_stream_id_, stream_id) == 0) unconfirmed_time_ = {};
  send(message);
}

void WorkerClient::close_stream(std::uint64_t stream_id, bool cancels_work) {
  const std::size_t erased_count = stream_ids_.erase(stream_id);
  KVHANDOFF_ASSERT(erased_count == 1);
  if (!cancels_work) return;
  proto::GatewayMessage message;
  message.set_cancelled_stream_id(stream_id);
  send(message);
}

void WorkerClient::handle_connect() {
  send_ping(kFirstPingBytes);
}

void WorkerClient::handle_message(const proto::WorkerMessage& message) {
  silent_time_ = {};
  if (message.has_status()) {
    handle_status(message.status());
  } else if (message.has_pong()) {
    ping_time_.reset();
    if (!std::exchange(has_answered_ping_, true)) update_selector();
  } else {
    if (message.first_token().stream_id() == unconfirmed_stream_id_ && message.has_first_token()) {
      unconfirmed_stream_id_ = 0;
    }
    pool_.callbacks_.on_message(message);
  }
  if (message.has_load()) {
    const std::chrono::duration<double, std::nano> token_time(
        static_cast<double>(message.load().prefill_ns_per_token()));
    pool_.selector_.update_load(pool_.runtime_.get_time(), address_,
                                net::from_microseconds(message.load().prefill_queue_us()),
                                token_time / pool_.options_.model.prefill_time_per_token);
  }
}

void WorkerClient::handle_status(const proto::WorkerMessage::Status& status) {
  // The trackers list only compatible workers, but another one may have taken over the address.
  if (status.fingerprint() != pool_.options_.model.fingerprint) return;
  status_ = status;
  update_selector();
  if (status.is_stalled() && !stream_ids_.empty()) {
    pool_.callbacks_.on_lost(*this, "its engine makes no progress");
  }
}

void WorkerClient::handle_disconnect(const std::string& description) {
  const bool was_serving = !stream_ids_.empty() || (status_ && !status_->is_draining());
  status_.reset();
  ping_time_.reset();
  has_answered_ping_ = false;
  unconfirmed_stream_id_ = 0;
  update_selector();
  if (was_serving) pool_.callbacks_.on_lost(*this, description);
  KVHANDOFF_ASSERT(stream_ids_.empty());
}

void WorkerClient::send_ping(std::size_t padding_bytes) {
  proto::GatewayMessage message;
  message.mutable_ping()->mutable_padding()->resize(padding_bytes);
  send(message);
  ping_time_.emplace();
  unconfirmed_stream_id_ = 0;
}

void WorkerClient::check_connection() {
  const Duration ping_delay = stream_ids_.empty() ? kIdlePingInterval : kBusyPingDelay;
  const Duration timeout = get_worker_timeout(pool_.silence_timeout_);
  poll(stream_ids_.empty() ? ping_delay + timeout : timeout);
  if (!is_connected()) return;
  silent_time_ += kGatewayPollInterval;
  unconfirmed_time_ += kGatewayPollInterval;
  if (ping_time_) {
    if ((*ping_time_ += kGatewayPollInterval) > 2 * timeout) {
      handle_close({net::CloseCause::kLocal, "it does not receive this gateway's messages"});
    }
  } else if (silent_time_ > ping_delay ||
             (unconfirmed_stream_id_ != 0 && unconfirmed_time_ > kBusyPingDelay)) {
    send_ping();
  }
}

void WorkerClient::update_selector() {
  const bool is_usable =
      status_ && has_answered_ping_ && !status_->is_draining() && !status_->is_stalled();
  pool_.selector_.update_worker(address_, is_usable ? status_->pool_bytes() : 0);
}

WorkerPool::WorkerPool(Runtime& runtime, const DispatcherOptions& options,
                       policy::WorkerSelector& selector, Callbacks callbacks)
    : runtime_(runtime),
      options_(options.fleet),
      silence_timeout_(options.silence_timeout),
      selector_(selector),
      callbacks_(std::move(callbacks)),
      poll_timer_(runtime, kGatewayPollInterval, [this] { poll_workers(); }) {
  poll_timer_.start();
}

void WorkerPool::update_listing(const ConsumerInfo& info, bool is_listed) {
  auto entry = workers_.find(info.service_address);
  if (!is_listed) {
    if (entry != workers_.end()) entry->second->listed_names_.erase(info.name);
    return;
  }
  if (entry == workers_.end()) {
    try {
      auto worker = std::make_unique<WorkerClient>(*this, info.service_address);
      entry = workers_.emplace(info.service_address, std::move(worker)).first;
    } catch (const std::invalid_argument& error) {
      return net::report_rejection(options_.on_event, runtime_.get_time(),
                                   {net::CloseCause::kRejected, error.what()});
    }
  }
  entry->second->name_ = info.name;
  entry->second->listed_names_.insert(info.name);
}

WorkerClient& WorkerPool::get_worker(const std::string& address) const {
  return *workers_.at(address);
}

void WorkerPool::poll_workers() {
  const bool has_quorum = callbacks_.has_quorum();
  for (auto entry = workers_.begin(); entry != workers_.end();) {
    WorkerClient& worker = *entry->second;
    worker.check_connection();
    if (worker.status_ || !worker.listed_names_.empty()) {
      worker.absent_time_ = {};
    } else if (has_quorum) {
      worker.absent_time_ += kGatewayPollInterval;
    }
    // Trackers also unlist a worker that has only paused, and may fail before they list it again.
    if (worker.absent_time_ < kDefaultFirstTokenTimeout) {
      ++entry;
      continue;
    }
    selector_.remove_worker(worker.address_);
    entry = workers_.erase(entry);
  }
}

}  // namespace kvhandoff::serving
