#include "serving/prefill_client.h"

#include <set>

#include "library/net/channel.h"
#include "library/net/observed_clock.h"

namespace kvhandoff::serving {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(25);
constexpr Duration kIdleTimeout = std::chrono::seconds(5);

}  // namespace

class PrefillClient::Connection final : public net::MessageChannel<proto::PrefillReply> {
 public:
  Connection(PrefillClient& client, const Address& address)
      : MessageChannel(client.runtime_, client.runtime_.connect(address, Traffic::kControl),
                       net::Side::kClient, client.secret_),
        client_(client),
        address_(address),
        timer_(client.runtime_.create_timer()) {}

  void start_job(const proto::PrefillRequest& request, JobCallbacks callbacks) {
    send(request);
    jobs_.emplace(request.job_id(), std::move(callbacks));
    unanswered_jobs_.insert(request.job_id());
    if (unanswered_jobs_.size() > 1) return;
    handle_input();
    schedule_check();
  }

  void end_job(JobId job_id, bool cancels_work) {
    if (jobs_.erase(job_id) == 0) return;
    unanswered_jobs_.erase(job_id);
    if (cancels_work) {
      proto::PrefillRequest request;
      request.set_job_id(job_id);
      request.mutable_cancel();
      send(request);
    }
    if (jobs_.empty()) schedule_check();
  }

 private:
  void handle_input() override {
    last_input_time_ = clock_.advance(get_runtime().get_time());
    is_late_ = false;
  }

  void handle_message(const proto::PrefillReply& reply) override {
    const auto entry = jobs_.find(reply.job_id());
    if (entry == jobs_.end()) return;
    unanswered_jobs_.erase(reply.job_id());
    const auto on_reply = entry->second.on_reply;
    on_reply(reply);
  }

  // A job that has its ticket is watched by the loader, through the data connection.
  void handle_close(const net::CloseReason& reason) override {
    const FallbackReason failure = reason.cause == net::CloseCause::kLocal
                                       ? FallbackReason::kSilent
                                       : FallbackReason::kConnectionFailed;
    while (!unanswered_jobs_.empty()) {
      const JobId job_id = unanswered_jobs_.extract(unanswered_jobs_.begin()).value();
      jobs_.extract(job_id).mapped().on_failure(failure);
    }
    client_.connections_.erase(Address(address_));
  }

  void schedule_check() {
    if (jobs_.empty()) {
      timer_->start(kIdleTimeout, [this] { close({}); });
    } else if (!unanswered_jobs_.empty()) {
      timer_->start(kCheckInterval, [this] { check_silence(); });
    }
  }

  void check_silence() {
    if (unanswered_jobs_.empty()) return;
    const Duration silence = clock_.advance(get_runtime().get_time()) - last_input_time_;
    if (silence >= client_.reply_timeout_) return close({});
    schedule_check();
    if (silence >= client_.reply_timeout_ / 2 && !std::exchange(is_late_, true)) {
      const Task on_late = jobs_.at(*unanswered_jobs_.begin()).on_late;
      on_late();
    }
  }

  PrefillClient& client_;
  Address address_;
  std::map<JobId, JobCallbacks> jobs_;
  std::set<JobId> unanswered_jobs_;
  net::ObservedClock clock_{kCheckInterval};
  TimePoint last_input_time_;
  bool is_late_ = false;
  std::unique_ptr<Timer> timer_;
};

PrefillClient::PrefillClient(Runtime& runtime, std::string secret, Duration reply_timeout)
    : runtime_(runtime), secret_(std::move(secret)), reply_timeout_(reply_timeout) {}

PrefillClient::~PrefillClient() = default;

PrefillClient::JobId PrefillClient::start_job(const Address& address,
                                              proto::PrefillRequest::Start start,
                                              JobCallbacks callbacks) {
  std::unique_ptr<Connection>& connection = connections_[address];
  if (!connection) connection = std::make_unique<Connection>(*this, address);
  proto::PrefillRequest request;
  request.set_job_id(++last_job_id_);
  *request.mutable_start() = std::move(start);
  connection->start_job(request, std::move(callbacks));
  return last_job_id_;
}

void PrefillClient::end_job(const Address& address, JobId job_id, bool cancels_work) {
  const auto entry = connections_.find(address);
  if (entry != connections_.end()) entry->second->end_job(job_id, cancels_work);
}

}  // namespace kvhandoff::serving
