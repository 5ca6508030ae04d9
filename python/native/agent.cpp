#include "bindings.h"
#include "event_queue.h"
#include "kvhandoff/agent/decode_agent.h"
#include "kvhandoff/agent/prefill_agent.h"

namespace kvhandoff::python {
namespace {

using agent::AcceptedPrefill, agent::Agent, agent::AgentOptions, agent::Command, agent::DecodeAgent,
    agent::DecodeArrival, agent::Handoff, agent::HistoryOptions, agent::Memory, agent::PrefillAgent,
    agent::PrefillChunk, agent::RequestId;

using HandoffState = std::tuple<py::bytes, std::uint32_t, py::bytes, std::vector<SourceEndpoint>,
                                py::bytes, std::size_t, std::size_t, std::vector<py::bytes>>;

HandoffState get_handoff_state(const Handoff& self) {
  return {self.request_id,
          self.attempt,
          self.key,
          self.endpoints,
          self.layout_description,
          self.begin_token,
          self.end_token,
          {self.address_proofs.begin(), self.address_proofs.end()}};
}

Handoff create_handoff(const HandoffState& state) {
  const auto& [request_id, attempt, key, endpoints, layout_description, begin_token, end_token,
               address_proofs] = state;
  return {
      request_id,         attempt,     key,       endpoints,
      layout_description, begin_token, end_token, {address_proofs.begin(), address_proofs.end()}};
}

using ExtraWorkList = std::vector<agent::ExtraWork>;

void start_prefill_step(Agent& self,
                        const std::vector<std::tuple<RequestId, std::size_t, std::size_t>>& rows,
                        std::map<RequestId, ExtraWorkList> extra_work) {
  std::vector<PrefillChunk> chunks;
  chunks.reserve(rows.size());
  for (const auto& [request_id, begin, end] : rows) {
    chunks.push_back({request_id, begin, end, std::move(extra_work[request_id])});
  }
  self.start_prefill_step(chunks);
}

void bind_base_agent(py::module_& module) {
  py::class_<HistoryOptions>(module, "HistoryOptions")
      .def(py::init<bool, bool, std::size_t, std::size_t>(), py::arg("can_offer"),
           py::arg("can_load"), py::arg("page_tokens"), py::arg("max_offered_tokens") = 0);
  using Names = std::vector<std::string>;
  py::class_<agent::RequestLimits>(module, "RequestLimits")
      .def(py::init<std::size_t, std::optional<std::size_t>, std::size_t, std::uint64_t>(),
           py::arg("max_sequence_tokens"), py::arg("max_logprobs"), py::arg("max_active_adapters"),
           py::arg("validation_digest"));
  py::class_<agent::CorsOptions>(module, "CorsOptions").def(py::init<Names, Names, Names, bool>());
  py::class_<agent::ExtraWork>(module, "ExtraWork")
      .def(py::init<std::string, std::size_t>())
      .def_readonly("kind", &agent::ExtraWork::kind)
      .def_readonly("unit_count", &agent::ExtraWork::unit_count);
  py::class_<agent::PhaseReport>(module, "PhaseReport").def(py::init<std::string, std::string>());
  bind_node_options<AgentOptions>(module, "AgentOptions")
      .def_readwrite("listen_address", &AgentOptions::listen_address)
      .def_readwrite("advertised_host", &AgentOptions::advertised_host)
      .def_readwrite("fingerprint", &AgentOptions::fingerprint)
      .def_readwrite("model_names", &AgentOptions::model_names)
      .def_readwrite("limits", &AgentOptions::limits)
      .def_readwrite("cors", &AgentOptions::cors)
      .def_readwrite("api_address", &AgentOptions::api_address)
      .def_readwrite("data_parallel_rank", &AgentOptions::data_parallel_rank)
      .def_readwrite("step_group", &AgentOptions::step_group)
      .def_readwrite("group_step_tokens", &AgentOptions::group_step_tokens)
      .def_readwrite("fails_aborted_requests", &AgentOptions::fails_aborted_requests)
      .def_readwrite("prefix_cache_tokens", &AgentOptions::prefix_cache_tokens)
      .def_readwrite("history", &AgentOptions::history)
      .def_property(
          "work_model", nullptr,
          [](AgentOptions& self, std::tuple<double, double, std::size_t> value) {
            self.work_model = {std::get<0>(value), std::get<1>(value), std::get<2>(value)};
          });

  py::class_<Handoff>(module, "Handoff")
      .def_property_readonly("request_id",
                             [](const Handoff& self) { return decode_text(self.request_id); })
      .def_readonly("attempt", &Handoff::attempt)
      .def_readonly("begin_token", &Handoff::begin_token)
      .def_readonly("end_token", &Handoff::end_token)
      .def("to_dispatch",
           [](const Handoff& self, double unit_seconds) {
             return self.to_dispatch(policy::UnitTime(unit_seconds));
           })
      .def(py::pickle(&get_handoff_state, &create_handoff));

  // Python passes the other reasons through without naming them.
  py::enum_<FallbackReason>(module, "FallbackReason")
      .value("CANCELLED", FallbackReason::kCancelled);
  py::enum_<Command::Kind>(module, "CommandKind")
      .value("LOAD", Command::Kind::kLoad)
      .value("CANCEL_LOAD", Command::Kind::kCancelLoad)
      .value("PREFILL", Command::Kind::kPrefill)
      .value("ABORT", Command::Kind::kAbort)
      .value("OFFER_HANDOFF", Command::Kind::kOfferHandoff)
      .value("OFFER_HISTORY", Command::Kind::kOfferHistory)
      .value("CANCEL_OFFER", Command::Kind::kCancelOffer);
  py::class_<Command>(module, "Command")
      .def_readonly("request_id", &Command::request_id)
      .def_readonly("kind", &Command::kind)
      .def_readonly("handoff", &Command::handoff)
      .def_readonly("recompute_time", &Command::recompute_time)
      .def_readonly("reason", &Command::reason)
      .def_readonly("offer_id", &Command::offer_id)
      .def_readonly("loader_rank_count", &Command::loader_rank_count);

  ThreadedClass<Agent>(module, "Agent")
      .def("get_address", &Agent::get_address, ReleaseGil())
      .def("start_prefill_step", &start_prefill_step, py::arg("chunks"),
           py::arg("extra_work") = py::dict(), ReleaseGil())
      .def("finish_prefill_step", &Agent::finish_prefill_step, ReleaseGil())
      .def("get_prefill_order", &Agent::get_prefill_order, ReleaseGil())
      .def("remove_request", &Agent::remove_request, ReleaseGil())
      .def(
          "get_unit_time", [](const Agent& self) { return self.get_unit_time().count(); },
          ReleaseGil())
      .def("take_commands", &Agent::take_commands, ReleaseGil())
      .def("report_load", &Agent::report_load)
      .def("finish_load", &Agent::finish_load, ReleaseGil())
      .def("finish_offer", &Agent::finish_offer, ReleaseGil())
      .def("report_phases", &Agent::report_phases)
      .def("set_adapters", &Agent::set_adapters, ReleaseGil())
      .def("set_paused", &Agent::set_paused, ReleaseGil())
      .def("start_drain", &Agent::start_drain, ReleaseGil());
}

void bind_prefill_agent(py::module_& module) {
  py::class_<AcceptedPrefill>(module, "AcceptedPrefill")
      .def_readonly("request_id", &AcceptedPrefill::request_id)
      .def_readonly("handoff", &AcceptedPrefill::handoff)
      .def_readonly("awaits_commands", &AcceptedPrefill::awaits_commands);

  const auto create_agent = [](Runtime& runtime, const AgentOptions& options,
                               const std::vector<SourceEndpoint>& endpoints,
                               const std::string& layout_description, bool can_interleave) {
    return new PrefillAgent(runtime, {options, endpoints, layout_description, can_interleave});
  };
  const auto add_request = [](PrefillAgent& self, const std::string& dispatch,
                              const std::string& engine_request_id, std::size_t prompt_tokens,
                              std::size_t cached_tokens, std::int64_t priority, bool has_adapter,
                              const ExtraWorkList& extra_work) {
    return self.add_request({dispatch, engine_request_id, prompt_tokens, cached_tokens, priority,
                             has_adapter, extra_work});
  };
  ThreadedClass<PrefillAgent, Agent>(module, "PrefillAgent")
      .def(py::init(create_agent), py::arg("runtime"), py::arg("options"), py::arg("endpoints"),
           py::arg("layout_description"), py::arg("can_interleave"), py::keep_alive<1, 2>())
      .def("add_request", add_request, py::arg("dispatch"), py::arg("engine_request_id"),
           py::arg("prompt_tokens"), py::arg("cached_tokens"), py::arg("priority") = 0,
           py::arg("has_adapter") = false, py::arg("extra_work") = py::tuple(), ReleaseGil())
      .def("decline_load", &PrefillAgent::decline_load, ReleaseGil())
      .def("take_cancellations", &PrefillAgent::take_cancellations, ReleaseGil());
}

void bind_decode_agent(py::module_& module) {
  py::class_<Memory>(module, "Memory")
      .def(py::init<std::size_t, std::size_t>(), py::arg("cache_tokens"), py::arg("staging_bytes"));
  py::class_<DecodeArrival>(module, "DecodeArrival")
      .def(py::init())
      .def_readwrite("dispatch", &DecodeArrival::dispatch)
      .def_readwrite("engine_request_id", &DecodeArrival::engine_request_id)
      .def_readwrite("prompt_tokens", &DecodeArrival::prompt_tokens)
      .def_readwrite("cached_tokens", &DecodeArrival::cached_tokens)
      .def_readwrite("min_output_tokens", &DecodeArrival::min_output_tokens)
      .def_readwrite("replayed_tokens", &DecodeArrival::replayed_tokens)
      .def_readwrite("required_memory", &DecodeArrival::required_memory)
      .def_readwrite("sibling_count", &DecodeArrival::sibling_count)
      .def_readwrite("sibling_cache_tokens", &DecodeArrival::sibling_cache_tokens)
      .def_readwrite("adapter", &DecodeArrival::adapter)
      .def_readwrite("extra_work", &DecodeArrival::extra_work)
      .def_readwrite("generation_report", &DecodeArrival::generation_report);

  const auto create_agent =
      [](Runtime& runtime, const AgentOptions& options, std::size_t max_stream_count,
         const std::vector<SourceEndpoint>& endpoints, const std::string& layout_description) {
        return new DecodeAgent(runtime, {.agent = options,
                                         .max_stream_count = max_stream_count,
                                         .endpoints = endpoints,
                                         .layout_description = layout_description});
      };
  const auto set_free_memory = [](DecodeAgent& self, Memory free_memory,
                                  const std::vector<RequestId>& allocated_requests) {
    self.set_free_memory(free_memory, allocated_requests);
  };
  ThreadedClass<DecodeAgent, Agent>(module, "DecodeAgent")
      .def(py::init(create_agent), py::arg("runtime"), py::arg("options"),
           py::arg("max_stream_count"), py::arg("endpoints") = py::tuple(),
           py::arg("layout_description") = "", py::keep_alive<1, 2>())
      .def("add_request", &DecodeAgent::add_request, ReleaseGil())
      .def("set_free_memory", set_free_memory)
      .def("decline_handoff", &DecodeAgent::decline_handoff, ReleaseGil())
      .def("record_first_token", &DecodeAgent::record_first_token, py::arg("request_id"),
           py::arg("stored_tokens") = 0)
      .def("record_layer", &DecodeAgent::record_layer)
      .def("record_decode_step", &DecodeAgent::record_decode_step)
      .def("record_empty_step", &DecodeAgent::record_empty_step);
}

}  // namespace

void bind_agents(py::module_& module) {
  bind_base_agent(module);
  bind_prefill_agent(module);
  bind_decode_agent(module);
}

}  // namespace kvhandoff::python
