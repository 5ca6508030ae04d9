#pragma once

#include <infiniband/verbs.h>
#include <unistd.h>

#include <memory>
#include <system_error>

namespace kvhandoff::rdma {

/// The functions of libibverbs that the transport calls, without their `ibv_` prefix. Posting and
/// polling are inline functions of its header, which call through `ibv_context::ops`.
struct Verbs {
  decltype(&::ibv_get_device_list) get_device_list;
  decltype(&::ibv_free_device_list) free_device_list;
  decltype(&::ibv_open_device) open_device;
  decltype(&::ibv_close_device) close_device;
  decltype(&::ibv_query_device) query_device;
  decltype(&::ibv_query_port) query_port;
  decltype(&::_ibv_query_gid_table) query_gid_table;
  decltype(&::ibv_alloc_pd) alloc_pd;
  decltype(&::ibv_dealloc_pd) dealloc_pd;
  decltype(&::ibv_reg_mr_iova2) reg_mr_iova2;
  decltype(&::ibv_dereg_mr) dereg_mr;
  decltype(&::ibv_create_comp_channel) create_comp_channel;
  decltype(&::ibv_destroy_comp_channel) destroy_comp_channel;
  decltype(&::ibv_create_cq) create_cq;
  decltype(&::ibv_destroy_cq) destroy_cq;
  decltype(&::ibv_get_cq_event) get_cq_event;
  decltype(&::ibv_ack_cq_events) ack_cq_events;
  decltype(&::ibv_create_qp) create_qp;
  decltype(&::ibv_modify_qp) modify_qp;
  decltype(&::ibv_destroy_qp) destroy_qp;
  decltype(&::ibv_wc_status_str) wc_status_str;
};

/// Loads libibverbs once for the process. Throws std::runtime_error if it is missing or too old.
[[nodiscard]] const Verbs& load_verbs();

/// Destroys an object only in the process that created it. A forked child shares the device's
/// descriptor, so its call would destroy the object of its parent.
template <typename Object>
struct Deleter {
  void operator()(Object* object) const {
    if (::getpid() == creator_id) destroy(object);
  }

  int (*destroy)(Object*) = nullptr;
  pid_t creator_id = ::getpid();
};

template <typename Object>
using Handle = std::unique_ptr<Object, Deleter<Object>>;

/// For the verbs that return 0 or an errno value. Throws std::system_error.
void check_result(int error_number, const char* function_name);

/// For the verbs that return an object, or null and set errno. Throws std::system_error.
template <typename Object>
[[nodiscard]] Handle<Object> create_handle(Object* object, int (*destroy)(Object*),
                                           const char* function_name) {
  if (object == nullptr) check_result(errno != 0 ? errno : EIO, function_name);
  return {object, {destroy}};
}

}  // namespace kvhandoff::rdma
