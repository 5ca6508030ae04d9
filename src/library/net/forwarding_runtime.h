#pragma once

#include "kvhandoff/runtime.h"

namespace kvhandoff::net {

/// The base of a decorator that changes only the network of another runtime.
class ForwardingRuntime : public Runtime {
 public:
  /// `inner` outlives this object.
  explicit ForwardingRuntime(Runtime& inner) : inner_(inner) {}

  [[nodiscard]] TimePoint get_time() const override { return inner_.get_time(); }
  [[nodiscard]] Duration get_wall_time() const override { return inner_.get_wall_time(); }
  void fill_random(MutableBytes output) override { inner_.fill_random(output); }
  void post(Task task) override { inner_.post(std::move(task)); }
  void run_and_wait(const Task& task) override { inner_.run_and_wait(task); }
  void run_or_post(const Task& task) override { inner_.run_or_post(task); }
  std::unique_ptr<Timer> create_timer() override { return inner_.create_timer(); }
  std::unique_ptr<Stream> adopt_socket(int socket) override { return inner_.adopt_socket(socket); }
  rdma::Context* get_rdma_context() override { return inner_.get_rdma_context(); }

 protected:
  [[nodiscard]] Runtime& get_inner() const { return inner_; }

 private:
  Runtime& inner_;
};

}  // namespace kvhandoff::net
