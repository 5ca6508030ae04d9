#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "kvhandoff/policy/worker_selector.h"
#include "kvhandoff/serving.pb.h"
#include "library/net/periodic_timer.h"
#include "library/net/persistent_client.h"
#include "serving/roles.h"

namespace kvhandoff::serving {

class WorkerPool;

/// A gateway's connection to the decode worker at one address.
///
/// A worker is *usable* from the answer to its first ping until it drains, stalls or disconnects.
/// The gateway pings only when nothing else shows that both directions of the connection work.
class WorkerClient final : public net::PersistentClient<proto::WorkerMessage> {
 public:
  WorkerClient(WorkerPool& pool, std::string address);

  /// It names the worker in the `WorkerSelector`.
  [[nodiscard]] const std::string& get_address() const { return address_; }
  /// The name that the trackers listed last at this address.
  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] const std::set<std::uint64_t>& get_stream_ids() const { return stream_ids_; }
  /// `message` has a dispatch whose stream id is higher than all earlier ones.
  void open_stream(const proto::GatewayMessage& message);
  /// `cancels_work` tells the worker, which has not ended the stream itself.
  void close_stream(std::uint64_t stream_id, bool cancels_work);

 private:
  friend class WorkerPool;

  void handle_connect() override;
  void handle_message(const proto::WorkerMessage& message) override;
  void handle_disconnect(const std::string& description) override;
  void handle_status(const proto::WorkerMessage::Status& status);
  void send_ping(std::size_t padding_bytes = 0);
  void check_connection();
  void update_selector();

  WorkerPool& pool_;
  const std::string address_;
  std::string name_;
  /// The names that the trackers list at this address. A replaced worker may have two for a while.
  std::set<std::string> listed_names_;
  /// Empty unless the worker is connected.
  std::optional<proto::WorkerMessage::Status> status_;
  bool has_answered_ping_ = false;
  std::set<std::uint64_t> stream_ids_;
  /// The latest dispatch that neither an answer nor a ping has followed, or 0.
  std::uint64_t unconfirmed_stream_id_ = 0;

  // Each poll adds its interval to these times, so a paused gateway blames no worker.
  Duration silent_time_{};
  Duration unconfirmed_time_{};
  /// Empty unless a ping is unanswered.
  std::optional<Duration> ping_time_;
  /// While it is disconnected, and a majority of the trackers is up and does not list it.
  Duration absent_time_{};
};

/// The decode workers that a gateway knows. It learns of them from the trackers, but judges them by
/// its own connections, so it keeps serving while the trackers are down.
class WorkerPool {
 public:
  struct Callbacks {
    std::function<void(const proto::WorkerMessage&)> on_message;
    /// Must close every stream of the worker.
    std::function<void(WorkerClient&, const std::string& description)> on_lost;
    /// Whether a majority of the trackers answers.
    std::function<bool()> has_quorum;
  };

  /// It keeps `selector` up to date.
  WorkerPool(Runtime& runtime, const DispatcherOptions& options, policy::WorkerSelector& selector,
             Callbacks callbacks);

  void update_listing(const ConsumerInfo& info, bool is_listed);
  /// `address` is a worker that the selector has just chosen.
  [[nodiscard]] WorkerClient& get_worker(const std::string& address) const;

 private:
  friend class WorkerClient;

  void poll_workers();

  Runtime& runtime_;
  const FleetOptions& options_;
  const Duration silence_timeout_;
  policy::WorkerSelector& selector_;
  Callbacks callbacks_;
  /// By address.
  std::map<std::string, std::unique_ptr<WorkerClient>> workers_;
  net::PeriodicTimer poll_timer_;
};

}  // namespace kvhandoff::serving
