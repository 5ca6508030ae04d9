#include "library/transport/ucx/library.h"

#include <dlfcn.h>
#include <fmt/format.h>
#include <ucs/debug/log_def.h>

#include <array>
#include <stdexcept>
#include <string>
#include <system_error>
#include <utility>

namespace kvhandoff::transport::ucx {
namespace {

constexpr unsigned kMinMinorVersion = 13;
/// From this version on, a transport ignores a setting that lacks its prefix. Earlier versions
/// ignore one that has it.
constexpr unsigned kFirstMinorVersionWithPrefixes = 17;

struct Setting {
  const char* name;
  const char* value;
  const char* transport_prefix = "";
};

constexpr auto kRequiredSettings = std::to_array<Setting>({
    // No peer may write to this process, because a paused one would do so after a load has ended.
    {"RNDV_SCHEME", "get_zcopy"},
    {"PUT_ENABLE", "n", "TCP_"},
    // Every borrowed segment is read from the sender's memory, not pushed.
    {"RNDV_THRESH", "16K"},
    // Only the sender may request an endpoint's setup: see `Worker::connect_to_sender`.
    {"RESOLVE_REMOTE_EP_ID", "off"},
    // The TCP transport connects with a blocking call otherwise.
    {"CONN_NB", "y", "TCP_"},
    // These let endpoints that report a peer's failure use shared memory and cross-memory attach.
    // Each connection has its own queue, and the source holds borrowed blocks until it has proof.
    {"MM_ERROR_HANDLING", "y"},
    {"MEMORY_INVALIDATE", "y", "CMA_"},
    // Otherwise a POSIX segment is named /proc/PID/fd/N. A peer that was paused connects to a
    // destroyed worker's address, and would write to whatever has that descriptor number now.
    {"USE_PROC_LINK", "n", "POSIX_"},
    // One system call for each segment.
    {"SCOPY_SEG_SIZE", "1M"},
    // The default reserves 4 MiB for each shared-memory transport of each worker.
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

Library load_library() {
  void* const handle = ::dlopen("libucp.so.0", RTLD_NOW);
  if (handle == nullptr) throw std::runtime_error(std::string("transport ucx: ") + ::dlerror());
  Library library{};
  decltype(&ucp_get_version) get_version = nullptr;
  load_symbol(handle, "ucp_get_version", get_version);
  unsigned major_version = 0;
  unsigned release_number = 0;
  get_version(&major_version, &library.minor_version, &release_number);
  if (major_version != 1 || library.minor_version < kMinMinorVersion) {
    throw std::runtime_error(fmt::format("transport ucx: found UCX {}.{}, expected 1.{} or later",
                                         major_version, library.minor_version, kMinMinorVersion));
  }
  load_symbol(handle, "ucp_cleanup", library.cleanup);
  load_symbol(handle, "ucp_config_modify", library.config_modify);
  load_symbol(handle, "ucp_config_print", library.config_print);
  load_symbol(handle, "ucp_config_read", library.config_read);
  load_symbol(handle, "ucp_config_release", library.config_release);
  load_symbol(handle, "ucp_ep_close_nbx", library.ep_close_nbx);
  load_symbol(handle, "ucp_ep_create", library.ep_create);
  load_symbol(handle, "ucp_ep_print_info", library.ep_print_info);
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

bool allows_all_transports(const ucp_config_t* config) {
  const std::string settings = capture_output([config](FILE* stream) {
    get_library().config_print(config, stream, nullptr, UCS_CONFIG_PRINT_CONFIG);
  });
  return settings.find("UCX_TLS=all\n") != std::string::npos;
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

std::string capture_output(const std::function<void(FILE*)>& print) {
  std::string text(4096, '\0');
  if (FILE* const stream = ::fmemopen(text.data(), text.size(), "w")) {
    print(stream);
    std::fclose(stream);
  }
  return text;
}

std::shared_ptr<ucp_context> create_context(bool is_loopback) {
  const Library& library = get_library();
  ucp_config_t* config = nullptr;
  check_status(library.config_read(nullptr, nullptr, &config), "ucp_config_read");
  const std::shared_ptr<ucp_config_t> config_owner(config, library.config_release);
  const bool uses_prefixes = library.minor_version >= kFirstMinorVersionWithPrefixes;
  for (const Setting& setting : kRequiredSettings) {
    const std::string name =
        std::string(uses_prefixes ? setting.transport_prefix : "") + setting.name;
    check_status(library.config_modify(config, name.c_str(), setting.value), name.c_str());
  }
  // Named POSIX segments outlive a killed process. System V segments do not.
  if (allows_all_transports(config)) {
    check_status(library.config_modify(config, "TLS", "^posix"), "TLS");
  }
  if (is_loopback) check_status(library.config_modify(config, "NET_DEVICES", "lo"), "NET_DEVICES");
  const ucp_params_t parameters{.field_mask = UCP_PARAM_FIELD_FEATURES,
                                .features = UCP_FEATURE_TAG | UCP_FEATURE_WAKEUP};
  ucp_context_h context = nullptr;
  check_status(library.init_version(UCP_API_MAJOR, UCP_API_MINOR, &parameters, config, &context),
               "ucp_init");
  return {context, library.cleanup};
}

}  // namespace kvhandoff::transport::ucx
