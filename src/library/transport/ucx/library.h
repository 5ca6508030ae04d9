// libucp, loaded on first use. Linking it would install UCX's signal handlers in every process
// that embeds this library, including those that use only TCP.
#pragma once

#include <ucp/api/ucp.h>

#include <memory>

#include "kvhandoff/types.h"

namespace kvhandoff::transport::ucx {

struct Library {
  decltype(&ucp_cleanup) cleanup;
  decltype(&ucp_config_modify) config_modify;
  decltype(&ucp_config_read) config_read;
  decltype(&ucp_config_release) config_release;
  decltype(&ucp_ep_close_nbx) ep_close_nbx;
  decltype(&ucp_ep_create) ep_create;
  decltype(&ucp_init_version) init_version;
  decltype(&ucp_request_check_status) request_check_status;
  decltype(&ucp_request_free) request_free;
  decltype(&ucp_tag_msg_recv_nbx) tag_msg_recv_nbx;
  decltype(&ucp_tag_probe_nb) tag_probe_nb;
  decltype(&ucp_tag_send_nbx) tag_send_nbx;
  decltype(&ucp_tag_send_sync_nbx) tag_send_sync_nbx;
  decltype(&ucp_worker_arm) worker_arm;
  decltype(&ucp_worker_create) worker_create;
  decltype(&ucp_worker_destroy) worker_destroy;
  decltype(&ucp_worker_get_address) worker_get_address;
  decltype(&ucp_worker_get_efd) worker_get_efd;
  decltype(&ucp_worker_progress) worker_progress;
  decltype(&ucp_worker_release_address) worker_release_address;
  decltype(&ucs_status_string) status_string;
};

/// Throws std::runtime_error if UCX is not installed or has an unsupported version.
const Library& get_library();

/// Throws std::system_error, in the category "ucx", unless `status` is UCS_OK.
void check_status(ucs_status_t status, const char* operation);

/// Runs `task`, which must not throw, with the calling thread's UCX warnings discarded.
void run_without_warnings(const Task& task);

/// Creates a context from the UCX_* variables and the settings that buffer safety depends on. Its
/// workers open no network port. Throws std::runtime_error in a child that inherited a context.
[[nodiscard]] std::shared_ptr<ucp_context> create_context();

}  // namespace kvhandoff::transport::ucx
