#include "library/rdma/verbs.h"

#include <dlfcn.h>
#include <fmt/format.h>

#include <stdexcept>

namespace kvhandoff::rdma {
namespace {

Verbs load_functions() {
  void* const library = ::dlopen("libibverbs.so.1", RTLD_NOW | RTLD_LOCAL);
  if (library == nullptr) {
    throw std::runtime_error(fmt::format(
        "transport rdma requires the packages libibverbs1 and ibverbs-providers: {}", ::dlerror()));
  }
  const auto load_function = [library]<typename Function>(Function& function, const char* name) {
    function = reinterpret_cast<Function>(::dlsym(library, name));
    if (function != nullptr) return;
    throw std::runtime_error(
        fmt::format("transport rdma requires rdma-core 32 or later: libibverbs lacks {}", name));
  };
  Verbs verbs{};
  load_function(verbs.get_device_list, "ibv_get_device_list");
  load_function(verbs.free_device_list, "ibv_free_device_list");
  load_function(verbs.open_device, "ibv_open_device");
  load_function(verbs.close_device, "ibv_close_device");
  load_function(verbs.query_device, "ibv_query_device");
  load_function(verbs.query_port, "ibv_query_port");
  load_function(verbs.query_gid_table, "_ibv_query_gid_table");
  load_function(verbs.alloc_pd, "ibv_alloc_pd");
  load_function(verbs.dealloc_pd, "ibv_dealloc_pd");
  load_function(verbs.reg_mr_iova2, "ibv_reg_mr_iova2");
  load_function(verbs.dereg_mr, "ibv_dereg_mr");
  load_function(verbs.create_comp_channel, "ibv_create_comp_channel");
  load_function(verbs.destroy_comp_channel, "ibv_destroy_comp_channel");
  load_function(verbs.create_cq, "ibv_create_cq");
  load_function(verbs.destroy_cq, "ibv_destroy_cq");
  load_function(verbs.get_cq_event, "ibv_get_cq_event");
  load_function(verbs.ack_cq_events, "ibv_ack_cq_events");
  load_function(verbs.create_qp, "ibv_create_qp");
  load_function(verbs.modify_qp, "ibv_modify_qp");
  load_function(verbs.destroy_qp, "ibv_destroy_qp");
  load_function(verbs.wc_status_str, "ibv_wc_status_str");
  return verbs;
}

}  // namespace

const Verbs& load_verbs() {
  static const Verbs kVerbs = load_functions();
  return kVerbs;
}

void check_result(int error_number, const char* function_name) {
  if (error_number == 0) return;
  throw std::system_error(error_number, std::generic_category(), function_name);
}

}  // namespace kvhandoff::rdma
