#pragma once

#include "gateway/context.h"
#include "library/net/periodic_timer.h"

namespace kvhandoff::gateway {

/// A request that runs no model, and that any decode instance with `model` can answer. It starts
/// again on another one if its instance is lost before the response has begun, or has a server
/// error.
class Query {
 public:
  /// `on_progress` is as for `http::Client::start_exchange`.
  Query(Context& context, const Instance& instance, http::Request request, std::string model,
        Task on_progress);

  /// That of the latest attempt.
  [[nodiscard]] http::Exchange& get_exchange() const { return *exchange_; }

 private:
  void send_request(const Instance& instance);
  void check_instance();
  /// Returns whether it has replaced the exchange.
  bool try_next_instance();

  Context& context_;
  const http::Request request_;
  const std::string model_;
  const Task on_progress_;
  std::vector<policy::InstanceId> instance_ids_;
  std::size_t loss_count_ = 0;
  std::unique_ptr<http::Exchange> exchange_;
  net::PeriodicTimer timer_;
};

}  // namespace kvhandoff::gateway
