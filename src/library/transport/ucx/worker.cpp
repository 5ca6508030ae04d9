#include "library/transport/ucx/worker.h"

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/endian/conversion.hpp>
#include <deque>

#include "library/transport/task_slot.h"

namespace kvhandoff::transport::ucx {
namespace {

using Descriptor = boost::asio::posix::stream_descriptor;

constexpr int kMaxPollsPerTurn = 64;
/// A full shared-memory queue signals nothing when it drains, so the sender polls with back-off.
constexpr Duration kMinRetryDelay = std::chrono::microseconds(20);
constexpr Duration kMaxRetryDelay = std::chrono::milliseconds(5);

/// An operation that may be in progress.
class Request {
 public:
  Request() = default;
  Request(ucs_status_ptr_t result, const char* operation) {
    if (UCS_PTR_IS_ERR(result)) check_status(UCS_PTR_STATUS(result), operation);
    handle_.reset(result);
  }

  [[nodiscard]] bool is_pending() {
    if (!handle_) return false;
    const ucs_status_t status = get_library().request_check_status(handle_.get());
    if (status == UCS_INPROGRESS) return true;
    check_status(status, "transfer");
    handle_.reset();
    return false;
  }

 private:
  struct Deleter {
    void operator()(void* handle) const { get_library().request_free(handle); }
  };
  std::unique_ptr<void, Deleter> handle_;
};

struct PendingSend {
  std::vector<std::byte> copy;
  ucp_dt_iov_t vector{};
  Request request;
};

std::shared_ptr<ucp_worker> create_worker(ucp_context_h context) {
  const ucp_worker_params_t parameters{
      .field_mask = UCP_WORKER_PARAM_FIELD_THREAD_MODE | UCP_WORKER_PARAM_FIELD_FLAGS,
      .thread_mode = UCS_THREAD_MODE_SINGLE,
      .flags = UCP_WORKER_FLAG_IGNORE_REQUEST_LEAK};
  ucp_worker_h worker = nullptr;
  ucs_status_t status = UCS_OK;
  // UCX warns of each setting for a transport that UCX_TLS excludes, and of each segment that is
  // unread when the worker is destroyed. Both are expected, and would recur for every connection.
  run_without_warnings(
      [&] { status = get_library().worker_create(context, &parameters, &worker); });
  check_status(status, "ucp_worker_create");
  return {worker, [](ucp_worker_h created) {
            run_without_warnings([created] { get_library().worker_destroy(created); });
          }};
}

}  // namespace

struct Worker::State {
  const Library& library = get_library();
  std::shared_ptr<ucp_context> context;
  Task on_progress;
  /// Declared before the worker, so that the copies outlive it.
  std::deque<PendingSend> sends;
  /// These wait for the endpoint.
  std::deque<PendingSend> queued_sends;
  std::string receiver_address;
  ucs_status_t endpoint_status = UCS_OK;
  std::shared_ptr<ucp_worker> worker = create_worker(context.get());
  ucp_ep_h endpoint = nullptr;
  /// Tags count up from a random value that the receiver puts in its address. A peer that was
  /// paused may reach another worker at a reused address, where its tags match nothing.
  ucp_tag_t receive_tag = 0;
  ucp_tag_t send_tag = 0;
  ucp_tag_message_h announced_segment = nullptr;
  std::size_t announced_bytes = 0;
  Request receive;

  Descriptor event_descriptor;
  TaskSlot on_event;
  std::unique_ptr<Timer> progress_timer;
  bool is_progress_due = false;
  Duration retry_delay = kMinRetryDelay;
};

Worker::Worker(const WorkerEnvironment& environment, Task on_progress)
    : state_(new State{.context = environment.context,
                       .on_progress = std::move(on_progress),
                       .event_descriptor = Descriptor(environment.io_context),
                       .progress_timer = environment.runtime.create_timer()}) {
  environment.runtime.fill_random(std::as_writable_bytes(std::span(&state_->receive_tag, 1)));
  int descriptor = -1;
  check_status(state_->library.worker_get_efd(state_->worker.get(), &descriptor),
               "ucp_worker_get_efd");
  boost::system::error_code error;
  state_->event_descriptor.assign(descriptor, error);
  if (error) throw std::system_error(error, "cannot watch the UCX worker");
  schedule_progress();
}

Worker::~Worker() {
  state_->event_descriptor.release();  // UCX owns it.
  if (state_->endpoint != nullptr) close_endpoint();
  for (PendingSend& send : state_->sends) send.request = {};
}

void Worker::close_endpoint() {
  const ucp_request_param_t parameters{.op_attr_mask = UCP_OP_ATTR_FIELD_FLAGS,
                                       .flags = UCP_EP_CLOSE_FLAG_FORCE};
  void* const request = state_->library.ep_close_nbx(state_->endpoint, &parameters);
  if (!UCS_PTR_IS_PTR(request)) return;
  for (int poll_count = 0; poll_count < kMaxPollsPerTurn &&
                           state_->library.request_check_status(request) == UCS_INPROGRESS;
       ++poll_count) {
    state_->library.worker_progress(state_->worker.get());
  }
  state_->library.request_free(request);
}

std::string Worker::get_address() const {
  ucp_address_t* address = nullptr;
  std::size_t size = 0;
  check_status(state_->library.worker_get_address(state_->worker.get(), &address, &size),
               "ucp_worker_get_address");
  std::string bytes(sizeof(ucp_tag_t), '\0');
  boost::endian::store_little_u64(reinterpret_cast<unsigned char*>(bytes.data()),
                                  state_->receive_tag);
  bytes.append(reinterpret_cast<const char*>(address), size);
  state_->library.worker_release_address(state_->worker.get(), address);
  return bytes;
}

void Worker::connect_to_sender(const std::string& peer_address) {
  create_endpoint(peer_address);
  const ucp_request_param_t parameters{};
  // Dropping the request does not cancel it.
  const Request request(
      state_->library.tag_send_nbx(state_->endpoint, nullptr, 0, state_->send_tag, &parameters),
      "ucp_tag_send_nbx");
  schedule_progress();
}

void Worker::connect_to_receiver(const std::string& peer_address) {
  state_->receiver_address = peer_address;
}

void Worker::create_endpoint(const std::string& peer_address) {
  if (peer_address.size() <= sizeof(ucp_tag_t)) check_status(UCS_ERR_INVALID_ADDR, "peer_address");
  const auto* bytes = reinterpret_cast<const unsigned char*>(peer_address.data());
  state_->send_tag = boost::endian::load_little_u64(bytes);
  const ucp_ep_params_t parameters{
      .field_mask = UCP_EP_PARAM_FIELD_REMOTE_ADDRESS | UCP_EP_PARAM_FIELD_ERR_HANDLING_MODE |
                    UCP_EP_PARAM_FIELD_ERR_HANDLER,
      .address = reinterpret_cast<const ucp_address_t*>(bytes + sizeof(ucp_tag_t)),
      .err_mode = UCP_ERR_HANDLING_MODE_PEER,
      .err_handler = {
          .cb = [](void* state, ucp_ep_h /*endpoint*/,
                   ucs_status_t status) { static_cast<State*>(state)->endpoint_status = status; },
          .arg = state_.get()}};
  check_status(state_->library.ep_create(state_->worker.get(), &parameters, &state_->endpoint),
               "ucp_ep_create");
}

void Worker::send_copy(std::vector<std::byte> segment) {
  const ucp_dt_iov_t vector{segment.data(), segment.size()};
  state_->queued_sends.push_back({.copy = std::move(segment), .vector = vector});
  start_queued_sends();
  schedule_progress();
}

void Worker::start_queued_sends() {
  State& state = *state_;
  if (state.queued_sends.empty()) return;
  check_status(state.endpoint_status, "endpoint");
  if (state.endpoint == nullptr) {
    if (!has_segment()) return;
    create_endpoint(state.receiver_address);
  }
  while (!state.queued_sends.empty()) {
    PendingSend& send = state.sends.emplace_back(std::move(state.queued_sends.front()));
    state.queued_sends.pop_front();
    // UCX gives the peer the address of a contiguous buffer, but not that of a vector.
    const ucp_request_param_t parameters{.op_attr_mask = UCP_OP_ATTR_FIELD_DATATYPE,
                                         .datatype = ucp_dt_make_iov()};
    send.request = Request(state.library.tag_send_sync_nbx(state.endpoint, &send.vector, 1,
                                                           state.send_tag++, &parameters),
                           "ucp_tag_send_sync_nbx");
  }
  schedule_progress();
}

std::size_t Worker::count_pending_sends() {
  check_status(state_->endpoint_status, "endpoint");
  std::deque<PendingSend>& sends = state_->sends;
  while (!sends.empty() && !sends.front().request.is_pending()) {
    sends.pop_front();
  }
  return sends.size() + state_->queued_sends.size();
}

bool Worker::has_segment() {
  if (state_->announced_segment == nullptr) {
    ucp_tag_recv_info_t info{};
    state_->announced_segment = state_->library.tag_probe_nb(
        state_->worker.get(), state_->receive_tag, ~ucp_tag_t{0}, /*remove=*/1, &info);
    state_->announced_bytes = info.length;
  }
  return state_->announced_segment != nullptr;
}

void Worker::start_receive(MutableBytes destination) {
  if (destination.size() != state_->announced_bytes) {
    throw std::system_error(std::make_error_code(std::errc::protocol_error), "segment size");
  }
  ++state_->receive_tag;
  const ucp_request_param_t parameters{};
  state_->receive = Request(state_->library.tag_msg_recv_nbx(
                                state_->worker.get(), destination.data(), destination.size(),
                                std::exchange(state_->announced_segment, nullptr), &parameters),
                            "ucp_tag_msg_recv_nbx");
  schedule_progress();
}

bool Worker::is_receiving() {
  return state_->receive.is_pending();
}

bool Worker::poll() {
  schedule_progress();
  return state_->library.worker_progress(state_->worker.get()) > 0;
}

void Worker::schedule_progress(Duration delay) {
  if (state_->is_progress_due) return;
  state_->is_progress_due = delay == Duration::zero();
  state_->progress_timer->start(delay, [this] {
    state_->is_progress_due = false;
    run_progress();
  });
}

void Worker::run_progress() {
  State& state = *state_;
  int poll_count = 0;
  while (poll_count < kMaxPollsPerTurn && state.library.worker_progress(state.worker.get()) > 0) {
    ++poll_count;
  }
  try {
    start_queued_sends();
  } catch (const std::system_error& error) {
    state.endpoint_status = static_cast<ucs_status_t>(error.code().value());
  }
  if (poll_count > 0) state.retry_delay = kMinRetryDelay;
  if (poll_count == kMaxPollsPerTurn || state.library.worker_arm(state.worker.get()) != UCS_OK) {
    schedule_progress(poll_count > 0 ? Duration::zero() : state.retry_delay);
    state.retry_delay = std::min(2 * state.retry_delay, kMaxRetryDelay);
  } else if (!state.on_event.is_pending()) {
    state.on_event.set([this] { run_progress(); });
    state.event_descriptor.async_wait(Descriptor::wait_read, state.on_event.make_handler());
  }
  const Task on_progress = state.on_progress;
  on_progress();
}

}  // namespace kvhandoff::transport::ucx
