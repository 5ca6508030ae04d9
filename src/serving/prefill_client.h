#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "kvhandoff/loader.h"
#include "kvhandoff/prefill.pb.h"

namespace kvhandoff::serving {

/// A decode worker's RPC connections to prefill ranks. Each opens on first use and closes when
/// idle.
class PrefillClient {
 public:
  using JobId = std::uint64_t;

  /// They may end any job, their own included.
  struct JobCallbacks {
    std::function<void(const proto::PrefillReply&)> on_reply;
    /// The rank has left the job unanswered for half of the reply timeout.
    Task on_late;
    /// The connection broke or stayed silent before the job was answered.
    std::function<void(FallbackReason)> on_failure;
  };

  PrefillClient(Runtime& runtime, std::string secret, Duration reply_timeout);
  ~PrefillClient();

  /// No callback runs inline.
  [[nodiscard]] JobId start_job(const Address& address, proto::PrefillRequest::Start start,
                                JobCallbacks callbacks);
  /// Stops the callbacks. `cancels_work` also tells the rank to stop.
  void end_job(const Address& address, JobId job_id, bool cancels_work);

 private:
  class Connection;

  Runtime& runtime_;
  std::string secret_;
  Duration reply_timeout_;
  JobId last_job_id_ = 0;
  std::map<Address, std::unique_ptr<Connection>> connections_;
};

}  // namespace kvhandoff::serving
