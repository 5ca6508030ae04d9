#include <condition_variable>
#include <deque>
#include <mutex>

#include "bindings.h"
#include "exported_blocks.h"
#include "kvhandoff/paged/receiver.h"
#include "kvhandoff/paged/sender.h"

namespace kvhandoff::python {
namespace {

using paged::Layout, paged::LoadCollector, paged::LoadStatus, paged::GroupOptions, paged::Part,
    paged::PartId, paged::Prompt, paged::RankCache, paged::Retention, paged::Segment,
    paged::Receiver, paged::ReceiverOptions, paged::Sender;

using RangeTuple = std::tuple<std::size_t, std::size_t, std::size_t>;

std::vector<RangeTuple> convert_ranges(const std::vector<paged::BlockRange>& ranges) {
  std::vector<RangeTuple> tuples;
  tuples.reserve(ranges.size());
  for (const auto& [offset, block_bytes, block_count] : ranges) {
    tuples.emplace_back(offset, block_bytes, block_count);
  }
  return tuples;
}

/// Carries the calls of `ReceiverOptions::on_staged` to the Python thread that copies tensors.
class CopyQueue {
 public:
  using Layers = std::tuple<std::size_t, std::size_t, std::vector<RangeTuple>>;
  using Copy = std::pair<agent::RequestId, std::vector<Layers>>;

  /// An empty `copy` tells the reader to stop.
  void push(const std::optional<Copy>& copy) {
    const std::scoped_lock lock(mutex_);
    copies_.push_back(copy);
    has_copies_.notify_one();
  }

  std::optional<Copy> pop() {
    std::unique_lock lock(mutex_);
    has_copies_.wait(lock, [this] { return !copies_.empty(); });
    std::optional<Copy> copy = std::move(copies_.front());
    copies_.pop_front();
    return copy;
  }

 private:
  std::mutex mutex_;
  std::condition_variable has_copies_;
  std::deque<std::optional<Copy>> copies_;
};

void bind_cache(py::module_& module) {
  py::enum_<Retention>(module, "Retention")
      .value("ALL", Retention::kAll)
      .value("WINDOW", Retention::kWindow)
      .value("CHUNK", Retention::kChunk)
      .value("STATE", Retention::kState);
  module.attr("ALL_LAYERS") = paged::kAllLayers;
  py::class_<Segment>(module, "Segment")
      .def(py::init<std::size_t, std::size_t, std::size_t, std::size_t>(), py::arg("offset"),
           py::arg("head_count"), py::arg("head_bytes"), py::arg("layer_index") = 0)
      .def_readonly("layer_index", &Segment::layer_index);
  py::class_<GroupOptions>(module, "GroupOptions")
      .def(py::init<std::size_t, Retention, std::size_t, std::vector<Segment>>())
      .def_readonly("segments", &GroupOptions::segments);
  const auto create_cache = [](const ExportedCache& pages, const std::vector<GroupOptions>& groups,
                               std::size_t rank_index, std::size_t rank_count,
                               std::size_t max_decode_ranks, std::size_t max_run_pages) {
    return RankCache(pages.cache, groups, rank_index, rank_count, max_decode_ranks, max_run_pages);
  };
  py::class_<RankCache>(module, "RankCache")
      .def(py::init(create_cache), py::keep_alive<1, 2>())
      .def("list_runs",
           [](const RankCache& self, const std::vector<std::int64_t>& page_indices) {
             return self.list_runs(page_indices);
           })
      .def_property_readonly("rank_index", &RankCache::get_rank_index)
      .def_property_readonly("layout", &RankCache::get_layout, py::return_value_policy::copy);
}

void bind_layout(py::module_& module) {
  py::class_<Part>(module, "PagedPart")
      .def_readonly("group_index", &Part::group_index)
      .def_readonly("begin", &Part::begin)
      .def_readonly("end", &Part::end);
  py::class_<paged::Group>(module, "PagedGroup")
      .def_readonly("page_tokens", &paged::Group::page_tokens)
      .def_readonly("retention", &paged::Group::retention);
  py::class_<Layout>(module, "PagedLayout")
      .def(py::init([](const std::vector<GroupOptions>& groups, std::size_t rank_count,
                       std::size_t max_decode_ranks) {
        return paged::create_layout(groups, rank_count, max_decode_ranks);
      }))
      .def_readonly("rank_count", &Layout::rank_count)
      .def_readonly("groups", &Layout::groups)
      .def("to_description", &Layout::to_description)
      .def("describe_state", &Layout::describe_state)
      .def("split_prompt", &Layout::split_prompt, py::arg("token_count"), py::arg("cached_tokens"),
           py::arg("first_token") = 0)
      .def("count_pages", &Layout::count_pages)
      .def("count_peak_pages", &Layout::count_peak_pages)
      .def(py::pickle([](const Layout& self) { return self.to_description(); },
                      [](const std::string& state) { return Layout::from_description(state); }));

  using PromptState = std::tuple<agent::Handoff, std::size_t, py::bytes, std::size_t>;
  py::class_<Prompt>(module, "PagedPrompt")
      .def(py::init<agent::Handoff, std::size_t, std::string, std::size_t>(), py::arg("handoff"),
           py::arg("token_count"), py::arg("content_digest"), py::arg("first_token") = 0)
      .def_readonly("handoff", &Prompt::handoff)
      .def(py::pickle(
          [](const Prompt& self) {
            return PromptState(self.handoff, self.token_count, self.content_digest,
                               self.first_token);
          },
          [](const PromptState& state) {
            return std::apply([](const auto&... values) { return Prompt{values...}; }, state);
          }));
}

void bind_sender(py::module_& module) {
  const auto create_sender = [](Runtime& runtime, const SourceOptions& options,
                                const RankCache& cache, std::size_t checksum_thread_count) {
    return new Sender(runtime, options, cache, checksum_thread_count);
  };
  const auto list_ranges = [](const Sender& self, PartId part_id, std::size_t first_layer,
                              std::size_t end_layer) {
    return convert_ranges(self.list_ranges(part_id, first_layer, end_layer));
  };
  const auto publish_layers =
      [](Sender& self, PartId part_id, const std::vector<std::int64_t>& host_pages,
         std::size_t layer_count) { self.publish_layers(part_id, host_pages, layer_count); };
  ThreadedClass<Sender>(module, "PagedSender")
      .def(py::init(create_sender), py::keep_alive<1, 2>(), py::keep_alive<1, 4>())
      .def("create_offers", &Sender::create_offers, ReleaseGil())
      .def("start_part", &Sender::start_part, ReleaseGil())
      .def("list_ranges", list_ranges, ReleaseGil())
      .def("publish_layers", publish_layers, ReleaseGil())
      .def("cancel_part", &Sender::cancel_part, ReleaseGil())
      .def("cancel_offers", &Sender::cancel_offers, ReleaseGil())
      .def("take_released_parts", &Sender::take_released_parts, ReleaseGil())
      .def("get_source", &Sender::get_source, py::return_value_policy::reference_internal);
}

void bind_receiver(py::module_& module) {
  py::class_<CopyQueue, std::shared_ptr<CopyQueue>>(module, "CopyQueue")
      .def(py::init())
      .def("pop", &CopyQueue::pop, ReleaseGil())
      .def("close", [](CopyQueue& self) { self.push(std::nullopt); });
  py::class_<LoadStatus>(module, "LoadStatus")
      .def_readonly("request_id", &LoadStatus::request_id)
      .def_readonly("progress", &LoadStatus::progress)
      .def_readonly("failure", &LoadStatus::failure)
      .def_readonly("is_done", &LoadStatus::is_done);

  // `dependencies` has the objects that `options` points to, which outlive the receiver.
  const auto create_receiver = [](Runtime& runtime, const LoaderOptions& loader_options,
                                  const py::tuple& /*dependencies*/, const RankCache& cache,
                                  const std::string& relay_host, const std::string& advertised_host,
                                  const std::shared_ptr<CopyQueue>& copies, Duration hold_timeout) {
    ReceiverOptions options{loader_options, {Address::parse_host(relay_host)}, advertised_host};
    options.hold_timeout = hold_timeout;
    if (copies) {
      options.on_staged = [copies](agent::RequestId request_id,
                                   const std::vector<paged::StagedLayers>& staged_layers) {
        CopyQueue::Copy copy{request_id, {}};
        for (const auto& [begin, end, ranges] : staged_layers) {
          copy.second.emplace_back(begin, end, convert_ranges(ranges));
        }
        copies->push(copy);
      };
    }
    return new Receiver(runtime, std::move(options), cache);
  };
  const auto start_load = [](Receiver& self, agent::RequestId request_id, std::size_t cached_tokens,
                             const std::vector<std::int64_t>& host_pages,
                             std::optional<Duration> recompute_time) {
    self.start_load(request_id, cached_tokens, host_pages, recompute_time);
  };
  ThreadedClass<Receiver>(module, "PagedReceiver")
      .def(py::init(create_receiver), py::keep_alive<1, 2>(), py::keep_alive<1, 4>(),
           py::keep_alive<1, 5>())
      .def("get_relay_endpoint", &Receiver::get_relay_endpoint)
      .def("open_load", &Receiver::open_load, ReleaseGil())
      .def("start_load", start_load, ReleaseGil())
      .def("report_load", &Receiver::report_load, ReleaseGil())
      .def("cancel_load", &Receiver::cancel_load, ReleaseGil())
      .def("report_progress", &Receiver::report_progress)
      .def("report_layer", &Receiver::report_layer)
      .def("set_collector", &Receiver::set_collector, ReleaseGil())
      .def("finish_copy", &Receiver::finish_copy, ReleaseGil())
      .def("poll_loads", &Receiver::poll_loads, ReleaseGil());
}

void bind_load_collector(py::module_& module) {
  const auto create_collector = [](Runtime& runtime, agent::DecodeAgent& agent,
                                   std::size_t rank_count, const std::string& listen_host,
                                   const std::string& advertised_host, const std::string& secret) {
    return new LoadCollector(runtime, agent, {rank_count, {listen_host}, advertised_host, secret});
  };
  ThreadedClass<LoadCollector>(module, "LoadCollector")
      .def(py::init(create_collector), py::keep_alive<1, 2>(), py::keep_alive<1, 3>())
      .def("get_address", &LoadCollector::get_address)
      .def("add_load", &LoadCollector::add_load)
      .def("remove_load", &LoadCollector::remove_load)
      .def("try_accept_load", &LoadCollector::try_accept_load, ReleaseGil());
}

}  // namespace

void bind_paged(py::module_& module) {
  bind_cache(module);
  bind_layout(module);
  bind_sender(module);
  bind_receiver(module);
  bind_load_collector(module);
}

}  // namespace kvhandoff::python
