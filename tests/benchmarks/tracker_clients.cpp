// Runs a share of a large fleet's ranks, decode workers and routers in one process, with nothing
// but their connections to the trackers. measure_trackers.py starts it and reads its output.
//
// Each line of output is the monotonic time in seconds, an event, and that event's fields:
//   ready                   every watcher of this process has leases, and every view is complete
//   view WATCHER POD STATE  a pod that was healthy in a watcher's view has another verdict
//   dead POD                a watcher's view has the pod as dead
//   lapse                   the lease of a watcher without a view has expired
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <random>
#include <set>

#include "kvhandoff/event_loop.h"
#include "kvhandoff/fleet_watcher.h"
#include "kvhandoff/liveness.pb.h"
#include "kvhandoff/source.h"
#include "library/liveness/background_watch.h"
#include "library/liveness/quorum.h"
#include "library/liveness/tracker_groups.h"
#include "library/net/forwarding_runtime.h"
#include "library/net/periodic_timer.h"
#include "library/net/persistent_client.h"
#include "os/limits.h"

namespace kvhandoff {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kRankCount = 8;
/// The views of all watchers of the largest fleet would need 40 GiB, so one in this many keeps one.
constexpr std::size_t kViewSamplingInterval = 64;
constexpr const char* kFingerprint = "5f2b8c1e9d4a47e3b06c7a1d3e8f2940";

struct Options {
  std::vector<std::string> trackers;
  std::string secret;
  std::size_t pod_count = 0;
  std::size_t worker_count = 0;
  /// Half-open ranges of indices that this process runs.
  std::pair<std::size_t, std::size_t> pods, workers, routers;
  bool has_history = false;
};

void print_event(const std::string& text) {
  const std::chrono::duration<double> time = std::chrono::steady_clock::now().time_since_epoch();
  fmt::print("{:.4f} {}\n", time.count(), text);
  static_cast<void>(std::fflush(stdout));
}

/// Periodic timers of one machine fire together, so each host gets a clock of its own.
class HostRuntime final : public net::ForwardingRuntime {
 public:
  HostRuntime(Runtime& inner, Duration offset) : ForwardingRuntime(inner), offset_(offset) {}

  [[nodiscard]] TimePoint get_time() const override { return get_inner().get_time() + offset_; }
  std::unique_ptr<Stream> connect(const Address& address, Traffic traffic) override {
    return get_inner().connect(address, traffic);
  }
  std::unique_ptr<Listener> listen(const Address& address, Traffic traffic,
                                   AcceptHandler on_accept) override {
    return get_inner().listen(address, traffic, std::move(on_accept));
  }

 private:
  Duration offset_;
};

/// Takes the place of `proto::TrackerMessage`, and decodes only the number of the first field.
struct MessageKind {
  // NOLINTNEXTLINE(readability-identifier-naming)
  bool ParseFromArray(const void* bytes, int byte_count) {
    field_number = byte_count == 0 ? 0 : *static_cast<const std::uint8_t*>(bytes) >> 3;
    return true;
  }
  // NOLINTNEXTLINE(readability-identifier-naming)
  static std::string GetTypeName() { return "TrackerMessage"; }

  int field_number = 0;
};

/// Loads one group of trackers as a `FleetWatcher` does, and discards the pod reports.
class ViewlessWatcher {
 public:
  ViewlessWatcher(Runtime& runtime, const FleetWatcherOptions& options)
      : runtime_(runtime), timer_(runtime, timeouts::kConsumerRenewInterval, [this] { poll(); }) {
    proto::ClientMessage::Watch& watch = *watch_message_.mutable_watch();
    watch.set_accepts_batches(true);
    watch.set_watches_decode_pods(options.watches_decode_pods);
    if (!options.watches_decode_pods) watch.set_fingerprint(options.fingerprint);
    if (options.advertisement) {
      watch.mutable_advertisement()->set_name(options.advertisement->name);
      watch.mutable_advertisement()->set_service_address(options.advertisement->service_address);
    }
    watch_message_.set_tracker_group(options.trackers.front().tracker_group);
    for (const Address& address : options.trackers) {
      clients_.emplace_back(*this, net::PersistentClientOptions{
                                       .address = {address.host, address.port},
                                       .secret = options.secret,
                                       .poll_interval = timeouts::kConsumerRenewInterval,
                                       .first_message_timeout = timeouts::kHandshakeTimeout});
    }
    timer_.start();
  }

  [[nodiscard]] bool has_lease() const { return runtime_.get_time() < lease_end_; }

 private:
  class Client final : public net::PersistentClient<MessageKind> {
   public:
    Client(ViewlessWatcher& owner, const net::PersistentClientOptions& options)
        : PersistentClient(owner.runtime_, options), owner_(owner) {}

    void request_lease() {
      if (!is_connected()) return;
      request_times_.push_back(owner_.runtime_.get_time());
      proto::ClientMessage message;
      message.mutable_renew();
      send(message);
    }

    [[nodiscard]] bool has_answered() const { return is_connected() && request_times_.empty(); }

    TimePoint lease_end;

   private:
    void handle_connect() override {
      send(owner_.watch_message_);
      request_lease();
    }
    void handle_message(const MessageKind& message) override {
      if (message.field_number == proto::TrackerMessage::kPingFieldNumber) request_lease();
      if (message.field_number != proto::TrackerMessage::kLeaseFieldNumber) return;
      lease_end = request_times_.front() + timeouts::kLeaseDuration;
      request_times_.pop_front();
      owner_.update_lease();
    }
    void handle_disconnect(const std::string& /*description*/) override { request_times_.clear(); }

    ViewlessWatcher& owner_;
    std::deque<TimePoint> request_times_;
  };

  void poll() {
    const bool rotates = liveness::is_background_watch(watch_message_.watch());
    for (Client& client : clients_) {
      client.poll(timeouts::kLeaseDuration +
                  (rotates ? timeouts::kConsumerRenewInterval : Duration{}));
    }
    const bool omits_one = rotates && std::ranges::all_of(clients_, &Client::has_answered);
    const Client* next_omitted = &clients_[++renewal_count_ % clients_.size()];
    for (Client& client : clients_) {
      if (!omits_one || &client != next_omitted) client.request_lease();
    }
    update_lease();
  }

  void update_lease() {
    if (is_leased_ && !has_lease()) print_event("lapse");
    std::vector<TimePoint> lease_ends;
    lease_ends.reserve(clients_.size());
    for (const Client& client : clients_) lease_ends.push_back(client.lease_end);
    lease_end_ = liveness::get_majority_value(std::move(lease_ends));
    is_leased_ = has_lease();
  }

  Runtime& runtime_;
  proto::ClientMessage watch_message_;
  std::deque<Client> clients_;
  TimePoint lease_end_;
  bool is_leased_ = false;
  std::size_t renewal_count_ = 0;
  net::PeriodicTimer timer_;
};

/// A real `FleetWatcher`. As a router, it confirms every consumer, as a gateway does.
class ViewObserver {
 public:
  ViewObserver(Runtime& runtime, const Options& fleet, const FleetWatcherOptions& options)
      : kind_(options.is_router ? "router" : (options.advertisement ? "decode" : "prefill")),
        expected_count_(fleet.pod_count + (options.advertisement ? 0 : fleet.worker_count)),
        watcher_(runtime, options),
        subscription_(watcher_.subscribe(
            {.on_pod = [this](const PodStatus& status) { record_status(status); },
             .on_consumer = [this](const ConsumerInfo& consumer,
                                   bool is_listed) { record_listing(consumer.name, is_listed); },
             .is_consumer_usable = [](const ConsumerInfo& /*consumer*/) { return true; }})) {}

  [[nodiscard]] bool is_complete() const {
    return usable_names_.size() >= expected_count_ && watcher_.is_registered();
  }

 private:
  void record_status(const PodStatus& status) {
    if (status.verdict == Verdict::kDead) print_event("dead " + status.domain.pod);
    if (status.verdict == Verdict::kHealthy) {
      usable_names_.insert(status.domain.pod);
    } else if (usable_names_.erase(status.domain.pod) > 0) {
      print_event(
          fmt::format("view {} {} {}", kind_, status.domain.pod, to_string(status.verdict)));
    }
  }
  void record_listing(const std::string& name, bool is_listed) {
    if (is_listed) {
      usable_names_.insert(name);
    } else if (usable_names_.erase(name) > 0) {
      print_event(fmt::format("view {} {} unlisted", kind_, name));
    }
  }

  std::string_view kind_;
  std::size_t expected_count_;
  /// The healthy pods and the listed consumers.
  std::set<std::string> usable_names_;
  FleetWatcher watcher_;
  FleetWatcher::Subscription subscription_;
};

class ClientGroup {
 public:
  ClientGroup(Runtime& runtime, const Options& options)
      : runtime_(runtime), options_(options), timer_(runtime, 50ms, [this] { report_if_ready(); }) {
    for (const std::string& address : options.trackers)
      trackers_.push_back(Address::parse(address));
    for (std::size_t index = options.pods.first; index < options.pods.second; ++index) {
      start_pod(index);
    }
    for (std::size_t index = options.workers.first; index < options.workers.second; ++index) {
      start_worker(index);
    }
    for (std::size_t index = options.routers.first; index < options.routers.second; ++index) {
      start_watcher(add_host(), {.is_router = true}, /*has_view=*/true);
    }
    timer_.start();
  }

 private:
  Runtime& add_host() { return hosts_.emplace_back(runtime_, 1ms * (random_() % 10'000)); }

  /// Names have a random part, as those of Kubernetes do, which does not compress.
  FailureDomain create_domain(std::string_view role, std::size_t index) {
    return {fmt::format("node-{:08x}", random_()),
            fmt::format("{}-{}-{:05x}", role, index, random_() % 0x100000)};
  }

  void start_pod(std::size_t pod_index) {
    Runtime& host = add_host();
    const FailureDomain domain = create_domain("prefill", pod_index);
    for (std::uint32_t rank = 0; rank < kRankCount; ++rank) {
      start_source(host, {.domain = domain,
                          .rank = rank,
                          .rank_count = kRankCount,
                          .service_address = create_service_address()});
      if (!options_.has_history) continue;
      start_watcher(host, {.watches_decode_pods = true},
                    (pod_index * kRankCount + rank) % kViewSamplingInterval == 0);
    }
  }

  void start_worker(std::size_t worker_index) {
    Runtime& host = add_host();
    const FailureDomain domain = create_domain("decode", worker_index);
    if (options_.has_history) start_source(host, {.domain = domain, .is_decode_pod = true});
    start_watcher(host, {.advertisement = ConsumerInfo{domain.pod, create_service_address()}},
                  worker_index % kViewSamplingInterval == 0);
  }

  std::string create_service_address() {
    return fmt::format("127.0.0.1:{}", 10'000 + random_() % 50'000);
  }

  void start_source(Runtime& host, SourceOptions options) {
    options.trackers = trackers_;
    options.secret = options_.secret;
    options.fingerprint = kFingerprint;
    sources_.emplace_back(host, std::move(options));
  }

  void start_watcher(Runtime& host, FleetWatcherOptions options, bool has_view) {
    options.trackers = trackers_;
    options.secret = options_.secret;
    options.fingerprint = kFingerprint;
    if (has_view) {
      observers_.emplace_back(host, options_, options);
    } else {
      const auto groups = liveness::split_trackers(trackers_);
      for (std::size_t index = 0; index < groups.size(); ++index) {
        FleetWatcherOptions group_options = options;
        group_options.trackers = groups[index];
        if (options.advertisement &&
            liveness::select_group(options.advertisement->name, groups.size()) != index) {
          group_options.advertisement.reset();
        }
        viewless_watchers_.emplace_back(host, group_options);
      }
    }
  }

  void report_if_ready() {
    if (!std::ranges::all_of(observers_, &ViewObserver::is_complete) ||
        !std::ranges::all_of(viewless_watchers_, &ViewlessWatcher::has_lease)) {
      return;
    }
    print_event("ready");
    timer_.stop();
  }

  Runtime& runtime_;
  const Options& options_;
  std::vector<Address> trackers_;
  std::mt19937 random_{std::random_device()()};
  std::deque<HostRuntime> hosts_;
  std::deque<Source> sources_;
  std::deque<ViewObserver> observers_;
  std::deque<ViewlessWatcher> viewless_watchers_;
  net::PeriodicTimer timer_;
};

}  // namespace
}  // namespace kvhandoff

int main(int argument_count, char** arguments) try {
  kvhandoff::Options options;
  CLI::App parser("Clients of trackers. They run until a signal ends the process.");
  parser.add_option("--trackers", options.trackers)->delimiter(',')->required();
  parser.add_option("--secret", options.secret)->envname("KVHANDOFF_SECRET");
  parser.add_option("--pod-count", options.pod_count, "Of the whole fleet");
  parser.add_option("--worker-count", options.worker_count, "Of the whole fleet");
  parser.add_option("--pods", options.pods, "The first index and the end index");
  parser.add_option("--workers", options.workers, "The first index and the end index");
  parser.add_option("--routers", options.routers, "The first index and the end index");
  parser.add_flag("--history", options.has_history, "Workers are sources, and ranks watch them");
  CLI11_PARSE(parser, argument_count, arguments);

  kvhandoff::os::raise_descriptor_limit();
  const auto runtime = kvhandoff::start_event_loop({});
  std::optional<kvhandoff::ClientGroup> clients;
  runtime->run_and_wait([&] { clients.emplace(*runtime, options); });
  for (;;) ::pause();
} catch (const std::exception& error) {
  static_cast<void>(std::fputs(error.what(), stderr));
  return 1;
}
