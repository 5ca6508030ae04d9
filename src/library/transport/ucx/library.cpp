#include "library/transport/ucx/library.h"

#include <dlfcn.h>
#include <fmt/format.h>
#include <ucs/debug/log_def.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <stdexcept>
#include <string>
#include <system_error>
#include <utility>

namespace kvhandoff::transport::ucx {
namespace {

constexpr unsigned kMinMinorVersion = 13;

struct Setting {
  const char* name;
  const char* value;
};

constexpr auto kRequiredSettings = std::to_array<Setting>({
    // System V shared memory only. UCX's network transports authenticate nobody: a client of its
    // TCP port can write to any address of this process, whatever UCX_TCP_PUT_ENABLE says. With
    // cross-memory attach, a peer reads by address after this side has closed. POSIX segments
    // either outlive a killed process or have a name that is reused.
    {"TLS", "sysv"},
    // No peer may write to this process, because a paused one would do so after a load has ended.
    {"RNDV_SCHEME", "get_zcopy"},
    {"RNDV_THRESH", "16K"},
    // Only the sender may request an endpoint's setup: see `Worker::connect_to_sender`.
    {"RESOLVE_REMOTE_EP_ID", "off"},
    // This lets endpoints that report a peer's failure use shared memory. Each connection has its
    // own queue.
    {"MM_ERROR_HANDLING", "y"},
    // The default reserves 4 MiB for each worker.
    {"MM_RX_BUFS_GROW", "80"},
});

class StatusCategory final : public std::error_category {
 public:
  [[nodiscard]] const char* name() const noexcept override { return "ucx"; }
  [[nodiscard]] std::string message(int status) const override {
    return get_library().status_string(static_cast<ucs_status_t>(status));
  }
};

thread_local bool are_warnings_muted = false;

ucs_log_func_rc_t filter_log(const char* /*file*/, unsigned /*line*/, const char* /*function*/,
                             ucs_log_level_t level, const ucs_log_component_config_t* /*config*/,
                             const char* /*format*/, va_list /*arguments*/) {
  return are_warnings_muted && level == UCS_LOG_LEVEL_WARN ? UCS_LOG_FUNC_RC_STOP
                                                           : UCS_LOG_FUNC_RC_CONTINUE;
}

template <typename Function>
void load_symbol(void* handle, const char* name, Function& function) {
  function = reinterpret_cast<Function>(::dlsym(handle, name));
  if (function == nullptr) {
    throw std::runtime_error(std::string("transport ucx: libucp has no ") + name);
  }
}

/// The constructor of libucs installs handlers for SIGHUP and the fault signals, and a stack for
/// them. They belong to the program, so this restores them.
void* open_library() {
  std::array<struct sigaction, NSIG> actions{};
  for (int number = 1; number < NSIG; ++number) ::sigaction(number, nullptr, &actions.at(number));
  stack_t stack{};
  ::sigaltstack(nullptr, &stack);
  void* const handle = ::dlopen("libucp.so.0", RTLD_NOW);
  for (int number = 1; number < NSIG; ++number) {
    struct sigaction action {};
    if (::sigaction(number, nullptr, &action) == 0 &&
        action.sa_handler != actions.at(number).sa_handler) {
      ::sigaction(number, &actions.at(number), nullptr);
    }
  }
  ::sigaltstack(&stack, nullptr);
  return handle;
}

/// The process whose contexts exist, and their number. A forked child inherits UCX's state without
/// the thread that serves it.
std::atomic<pid_t> context_owner_pid = 0;
std::atomic<int> context_count = 0;

Library load_library() {
  void* const handle = open_library();
  if (handle == nullptr) throw std::runtime_error(std::string("transport ucx: ") + ::dlerror());
  Library library{};
  decltype(&ucp_get_version) get_version = nullptr;
  load_symbol(handle, "ucp_get_version", get_version);
  unsigned major_version = 0;
  unsigned minor_version = 0;
  unsigned release_number = 0;
  get_version(&major_version, &minor_version, &release_number);
  if (major_version != 1 || minor_version < kMinMinorVersion) {
    throw std::runtime_error(fmt::format("transport ucx: found UCX {}.{}, expected 1.{} or later",
                                         major_version, minor_version, kMinMinorVersion));
  }
  load_symbol(handle, "ucp_cleanup", library.cleanup);
  load_symbol(handle, "ucp_config_modify", library.config_modify);
  load_symbol(handle, "ucp_config_read", library.config_read);
  load_symbol(handle, "ucp_config_release", library.config_release);
  load_symbol(handle, "ucp_ep_close_nbx", library.ep_close_nbx);
  load_symbol(handle, "ucp_ep_create", library.ep_create);
  load_symbol(handle, "ucp_init_version", library.init_version);
  load_symbol(handle, "ucp_request_check_status", library.request_check_status);
  load_symbol(handle, "ucp_request_free", library.request_free);
  load_symbol(handle, "ucp_tag_msg_recv_nbx", library.tag_msg_recv_nbx);
  load_symbol(handle, "ucp_tag_probe_nb", library.tag_probe_nb);
  load_symbol(handle, "ucp_tag_send_nbx", library.tag_send_nbx);
  load_symbol(handle, "ucp_tag_send_sync_nbx", library.tag_send_sync_nbx);
  load_symbol(handle, "ucp_worker_arm", library.worker_arm);
  load_symbol(handle, "ucp_worker_create", library.worker_create);
  load_symbol(handle, "ucp_worker_destroy", library.worker_destroy);
  load_symbol(handle, "ucp_worker_get_address", library.worker_get_address);
  load_symbol(handle, "ucp_worker_get_efd", library.worker_get_efd);
  load_symbol(handle, "ucp_worker_progress", library.worker_progress);
  load_symbol(handle, "ucp_worker_release_address", library.worker_release_address);
  load_symbol(handle, "ucs_status_string", library.status_string);
  decltype(&ucs_log_push_handler) push_log_handler = nullptr;
  load_symbol(handle, "ucs_log_push_handler", push_log_handler);
  push_log_handler(filter_log);
  return library;
}

}  // namespace

const Library& get_library() {
  static const Library library = load_library();
  return library;
}

void check_status(ucs_status_t status, const char* operation) {
  static const StatusCategory category;
  if (status != UCS_OK) throw std::system_error(status, category, operation);
}

void run_without_warnings(const Task& task) {
  are_warnings_muted = true;
  task();
  are_warnings_muted = false;
}

std::shared_ptr<ucp_context> create_context() {
  const Library& library = get_library();
  if (context_count > 0 && context_owner_pid != ::getpid()) {
    throw std::runtime_error(
        "transport ucx: this process was forked while its parent used UCX; fork before creating a "
        "UCX node, or use transport tcp");
  }
  ucp_config_t* config = nullptr;
  check_status(library.config_read(nullptr, nullptr, &config), "ucp_config_read");
  const std::shared_ptr<ucp_config_t> config_owner(config, library.config_release);
  for (const Setting& setting : kRequiredSettings) {
    check_status(library.config_modify(config, setting.name, setting.value), setting.name);
  }
  const ucp_params_t parameters{.field_mask = UCP_PARAM_FIELD_FEATURES,
                                .features = UCP_FEATURE_TAG | UCP_FEATURE_WAKEUP};
  ucp_context_h context = nullptr;
  check_status(library.init_version(UCP_API_MAJOR, UCP_API_MINOR, &parameters, config, &context),
               "ucp_init");
  context_owner_pid = ::getpid();
  ++context_count;
  return {context, [](ucp_context_h created) {
            get_library().cleanup(created);
            --context_count;
          }};
}

}  // namespace kvhandoff::transport::ucx
