#include "serving/prefill_client.h"

#include <set>

#include "library/net/channel.h"
#include "library/net/silence_timer.h"
#include "serving/timeouts.h"

namespace kvhandoff::serving {

class PrefillClient::Connection final : public net::MessageChannel<proto::PrefillReply> {
 public:
  Connection(PrefillClient& client, const Address& address)
      : MessageChannel(client.runtime_, client.runtime_.connect(address, Traffic::kControl),
                       net::Side::kClient, client.secret_),
        client_(client),
        address_(address),
        silence_timer_(client.runtime_, kHandoffCheckInterval / 2,
                       [this](Duration silence) { check_silence(silence); }),
        idle_timer_(client.runtime_.create_timer()) {}

  void start_job(const proto::PrefillRequest& request, JobCallbacks callbacks) {
    send(request);
    jobs_.emplace(request.job_id(), std::move(callbacks));
    if (unanswered_jobs_.empty()) is_late_ = false;
    unanswered_jobs_.insert(request.job_id());
    silence_timer_.start();
  }

  void end_job(JobId job_id, bool cancels_work) {
    if (jobs_.erase(job_id) == 0) return;
    mark_answered(job_id);
    if (cancels_work) {
      proto::PrefillRequest request;
      request.set_job_id(job_id);
      request.mutable_cancel();
      send(request);
    }
    if (!jobs_.empty()) return;
    idle_timer_->start(kPrefillIdleTimeout, [this] {
      if (jobs_.empty()) close({});
    });
  }

 private:
  void handle_input() override {
    silence_timer_.record_input();
    is_late_ = false;
  }

  void handle_message(const proto::PrefillReply& reply) override {
    const auto entry = jobs_.find(reply.job_id());
    if (entry == jobs_.end()) return;
    mark_answered(reply.job_id());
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

  void mark_answered(JobId job_id) {
    unanswered_jobs_.erase(job_id);
    if (unanswered_jobs_.empty()) silence_timer_.stop();
  }

  void check_silence(Duration silence) {
    if (silence >= client_.reply_timeout_) return close({});
    if (silence < client_.reply_timeout_ / 2 || std::exchange(is_late_, true)) return;
    for (const JobId job_id : std::set(unanswered_jobs_)) {
      if (const auto entry = jobs_.find(job_id); entry != jobs_.end()) {
        const Task on_late = entry->second.on_late;
        on_late();
      }
    }
  }

  PrefillClient& client_;
  Address address_;
  std::map<JobId, JobCallbacks> jobs_;
  std::set<JobId> unanswered_jobs_;
  net::SilenceTimer silence_timer_;
  bool is_late_ = false;
  std::unique_ptr<Timer> idle_timer_;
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
