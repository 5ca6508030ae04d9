#include "serving/state_acquirer.h"

#include "library/net/units.h"
#include "serving/costs.h"

namespace kvhandoff::serving {
namespace {

using std::chrono::milliseconds;

constexpr Duration kDeadlineCheckInterval = milliseconds(50);
constexpr Duration kBaselineLoadTimeout = std::chrono::seconds(30);
/// A device that is this far behind is starved, and the schedule's estimates do not hold.
constexpr Duration kMaxDeviceDelay = std::chrono::seconds(1);
/// The RPC's own round trip makes every handoff end this little later than the gateway expected.
constexpr Duration kMaxEstimateError = milliseconds(25);

}  // namespace

StateAcquirer::StateAcquirer(Runtime& runtime, std::unique_ptr<ComputeDevice> device,
                             BlockPool& pool, FleetWatcher& fleet_watcher,
                             const DecodeWorkerOptions& options, Callbacks callbacks)
    : runtime_(runtime),
      pool_(pool),
      fleet_watcher_(fleet_watcher),
      options_(options),
      callbacks_(std::move(callbacks)),
      prefill_client_(runtime, options.fleet.secret,
                      is_baseline() ? kBaselineLoadTimeout : options.silence_timeout),
      loader_(runtime, {.fleet_watcher = &fleet_watcher,
                        .secret = options.fleet.secret,
                        .fingerprint = options.fleet.model.get_profile().fingerprint,
                        .failure_scope = options.fleet.failure_scope,
                        .silence_timeout = options.silence_timeout,
                        .receive_runtimes = options.receive_runtimes,
                        .on_event = options.fleet.on_event}),
      pipeline_(runtime, std::move(device), options.fleet.model, [this] { run_local_prefill(); }),
      deadline_timer_(runtime, kDeadlineCheckInterval, [this] { abandon_late_handoffs(); }),
      subscription_(fleet_watcher.subscribe(
          {.on_pod = std::bind_front(&StateAcquirer::handle_pod_status, this)})) {}

bool StateAcquirer::is_baseline() const {
  return options_.fleet.failure_scope == FailureScope::kConnection;
}

std::optional<std::string_view> StateAcquirer::admit_request(RequestIndex request_index,
                                                             const proto::Dispatch& dispatch) {
  const TimePoint now = runtime_.get_time();
  const proto::Dispatch::Assignment& assignment = dispatch.assignment();
  const std::size_t state_bytes =
      options_.fleet.model.get_layout(dispatch.prompt_size()).total_bytes;
  Request request{
      .event = {.request_id = dispatch.request_id(),
                .attempt = dispatch.attempt(),
                .domain = {assignment.host(), assignment.pod()},
                .byte_count = state_bytes,
                .deadline = now + net::from_microseconds(dispatch.timeout_us())},
      .prompt = {dispatch.prompt().begin(), dispatch.prompt().end()},
      .first_token_deadline = now + net::from_microseconds(dispatch.first_token_timeout_us())};
  Commitment commitment{request_index, pipeline_.estimate_time(state_bytes),
                        request.first_token_deadline, assignment.host(),
                        now + estimate_prefill_time(options_.fleet.model, state_bytes) /
                                  std::max(assignment.ranks_size(), 1)};
  const std::optional<std::string_view> local_reason =
      assignment.ranks().empty() ? "no_pod" : find_reason_for_local_prefill(request, commitment);
  if (local_reason) commitment.host = {};
  commitment.expected_end += net::from_microseconds(assignment.queue_wait_us());
  request.expected_end = commitment.expected_end;

  if (const auto refusal = find_refusal(commitment, false)) return refusal;
  std::optional<BlockList> blocks = pool_.reserve(state_bytes);
  if (!blocks) return "memory";
  if (!local_reason) start_handoff(request_index, request, dispatch, std::move(*blocks));

  request.reservation_time = now;
  if (local_reason || is_baseline()) {
    confirm_admission(request, !local_reason);
  }
  requests_.emplace(request_index, std::move(request));
  if (local_reason) start_local_prefill(request_index, *local_reason, std::move(*blocks));
  return std::nullopt;
}

std::optional<std::string_view> StateAcquirer::find_reason_for_local_prefill(
    const Request& request, const Commitment& handoff_commitment) {
  if (const auto reason = loader_.check_domain(request.event.domain)) return to_string(*reason);
  // Even on an idle cluster, its deadline would leave no time for a handoff and then a fallback.
  if (!create_schedule({}).can_admit(handoff_commitment)) return "deadline";
  return std::nullopt;
}

std::optional<std::string_view> StateAcquirer::find_refusal(const Commitment& candidate,
                                                            bool requires_spread) const {
  if (pipeline_.get_queue_delay() > kMaxDeviceDelay) return "device";
  const CommitmentSchedule schedule = get_schedule();
  if (!schedule.can_admit(candidate)) return "deadline";
  // Of two requests that fall back together, the longer one waits for the shorter one.
  if (requires_spread && schedule.get_exposure(candidate.host) > kMaxSpreadExposure) {
    return kSpreadRefusal;
  }
  return std::nullopt;
}

void StateAcquirer::start_handoff(RequestIndex request_index, Request& request,
                                  const proto::Dispatch& dispatch, BlockList blocks) {
  const LoadOptions load_options{
      .timeout =
          is_baseline() ? kBaselineLoadTimeout : net::from_microseconds(dispatch.timeout_us()),
      .recompute_time = pipeline_.estimate_time(blocks.get_layout().total_bytes) +
                        get_schedule().get_exposure(request.event.domain.host)};
  request.handoff = std::make_unique<Handoff>(
      Handoff::Services{prefill_client_, loader_, fleet_watcher_}, dispatch, std::move(blocks),
      load_options, std::bind_front(&StateAcquirer::revalidate_reservation, this, request_index),
      [this, request_index](std::string_view fallback_reason, BlockList result) {
        confirm_admission(requests_.at(request_index));
        requests_.at(request_index).handoff.reset();
        if (fallback_reason.empty()) {
          read_state(request_index, std::make_shared<BlockList>(std::move(result)), true);
        } else {
          start_local_prefill(request_index, fallback_reason, std::move(result));
        }
      });
  if (!is_baseline()) deadline_timer_.start();
}

// Gateways that place a burst at the same moment each see the ranks as idle, so only the ranks know
// the real wait. The client has received nothing yet, so a refusal is still possible.
bool StateAcquirer::revalidate_reservation(RequestIndex request_index, Duration completion_time) {
  Request& request = requests_.at(request_index);
  const TimePoint expected_end = runtime_.get_time() + completion_time;
  const Duration estimate_error = expected_end - request.expected_end;
  request.expected_end = std::max(request.expected_end, expected_end);
  if (request.reservation_time && estimate_error > kMaxEstimateError &&
      !get_schedule().survives_loss_of(request.event.domain.host, request.first_token_deadline)) {
    requests_.erase(request_index);
    callbacks_.on_refusal(request_index, "deadline");
    return false;
  }
  confirm_admission(request);
  return true;
}

void StateAcquirer::confirm_admission(Request& request, bool uses_transfer) const {
  if (!request.reservation_time) return;
  Event event = request.event;
  event.name = "admit";
  event.time = *std::exchange(request.reservation_time, std::nullopt);
  if (!uses_transfer) event.domain = {};
  options_.fleet.on_event(event);
}

void StateAcquirer::cancel_request(RequestIndex request_index) {
  if (const auto entry = requests_.extract(request_index)) confirm_admission(entry.mapped());
}

// Local prefill overwrites every byte, so nothing of the abandoned attempt is used.
void StateAcquirer::start_local_prefill(RequestIndex request_index, std::string_view reason,
                                        BlockList blocks) {
  Request& request = requests_.at(request_index);
  request.expected_end =
      runtime_.get_time() + pipeline_.estimate_time(blocks.get_layout().total_bytes);
  request.local_state = std::make_shared<LocalState>(
      LocalState{{model::KvGenerator(options_.fleet.model, request.prompt)}, std::move(blocks)});
  request.local_state->blocks = &request.local_state->owned_blocks;
  emit_event("fallback", request, reason);
  callbacks_.on_fallback(request_index, reason);
  run_local_prefill();
}

void StateAcquirer::run_local_prefill() {
  while (pipeline_.has_capacity()) {
    const std::optional<RequestIndex> request_index = get_schedule().select_local_request();
    if (!request_index) return;
    std::shared_ptr<LocalState>& state = requests_.at(*request_index).local_state;
    pipeline_.submit_slice(state);
    if (state->get_remaining_bytes() > 0) continue;
    read_state(*request_index, {state, state->blocks}, false);
    state.reset();
  }
}

void StateAcquirer::read_state(RequestIndex request_index, std::shared_ptr<const BlockList> blocks,
                               bool used_transfer) {
  const auto digests =
      std::make_shared<std::vector<model::Digest>>(blocks->get_layout().get_block_count());
  pipeline_.submit_kernel(
      [blocks = std::move(blocks), digests] {
        for (std::size_t block_index = 0; block_index < digests->size(); ++block_index) {
          (*digests)[block_index] = model::compute_block_digest(blocks->get_block(block_index));
        }
      },
      [this, request_index, digests, used_transfer] {
        const auto entry = requests_.extract(request_index);
        if (entry.empty()) return;
        emit_event("first_token", entry.mapped(), used_transfer ? "transfer" : "local_prefill");
        callbacks_.on_ready(request_index, model::Decoder(*digests), used_transfer);
      });
}

void StateAcquirer::handle_pod_status(const PodStatus& status) {
  if (status.verdict != Verdict::kDead && status.verdict != Verdict::kQuarantined) return;
  for (auto& [request_index, request] : requests_) {
    if (request.handoff && !request.handoff->is_loading() &&
        request.event.domain.pod == status.domain.pod) {
      request.handoff->abandon(to_string(status.verdict == Verdict::kDead
                                             ? FallbackReason::kPodDead
                                             : FallbackReason::kPodQuarantined));
    }
  }
}

void StateAcquirer::abandon_late_handoffs() {
  if (requests_.empty()) return deadline_timer_.stop();
  // One kind at a time, because a fallback enters the schedule only when its load has ended.
  const CommitmentSchedule schedule = get_schedule();
  const std::vector<RequestIndex> late_handoffs = schedule.select_late_handoffs();
  for (const RequestIndex request_index :
       late_handoffs.empty() ? schedule.select_stalled_handoffs() : late_handoffs) {
    requests_.at(request_index)
        .handoff->abandon(late_handoffs.empty() ? kStallFallback : "deadline");
  }
}

CommitmentSchedule StateAcquirer::create_schedule(std::vector<Commitment> commitments) const {
  return {runtime_.get_time(), 2 * options_.silence_timeout, std::move(commitments)};
}

CommitmentSchedule StateAcquirer::get_schedule() const {
  std::vector<Commitment> commitments;
  for (const auto& [request_index, request] : requests_) {
    Commitment commitment{.request_index = request_index,
                          .first_token_deadline = request.first_token_deadline,
                          .expected_end = request.expected_end};
    if (request.handoff) {
      commitment.host = request.event.domain.host;
      commitment.has_stalled_rank = request.handoff->has_stalled_rank();
      commitment.prefill_time = pipeline_.estimate_time(request.event.byte_count.value_or(0));
    } else if (request.local_state) {
      commitment.prefill_time = pipeline_.estimate_time(request.local_state->get_remaining_bytes());
    } else {
      continue;
    }
    commitments.push_back(commitment);
  }
  return create_schedule(std::move(commitments));
}

void StateAcquirer::emit_event(std::string_view name, const Request& request,
                               std::string_view reason) const {
  Event event = request.event;
  event.name = name;
  event.time = runtime_.get_time();
  event.reason = reason;
  options_.fleet.on_event(event);
}

}  // namespace kvhandoff::serving
