#include "kvhandoff/paged/load_collector.h"

#include <algorithm>
#include <mutex>

#include "library/net/call.h"
#include "library/net/server.h"
#include "paged/load_reporter.h"

namespace kvhandoff::paged {

class LoadCollector::Impl {
 public:
  Impl(Runtime& runtime, agent::DecodeAgent& agent, const LoadCollectorOptions& options)
      : runtime_(runtime),
        agent_(agent),
        options_(options),
        server_(runtime, options.listen_address, Traffic::kControl, options.secret,
                net::Server<Connection>::create_factory(*this)),
        address_(net::get_advertised_address(server_.get_address(), options.advertised_host)) {}

  [[nodiscard]] const Address& get_address() const { return address_; }

  ReportId add_load(agent::RequestId request_id) {
    const std::scoped_lock lock(mutex_);
    loads_[++last_report_id_] = {request_id};
    return last_report_id_;
  }

  void remove_load(ReportId report_id) {
    const std::scoped_lock lock(mutex_);
    loads_.erase(report_id);
  }

  std::optional<std::size_t> try_accept_load(ReportId report_id) {
    const std::optional<Load> load = find_complete_load(report_id);
    if (!load || !agent_.try_accept_load(load->request_id)) return std::nullopt;
    remove_load(report_id);
    return load->sum_progress().total_bytes;
  }

 private:
  class Connection final : public net::MessageChannel<proto::LoadReport> {
   public:
    Connection(Impl& collector, net::ConnectionId connection_id, std::unique_ptr<Stream> stream)
        : MessageChannel(collector.runtime_, std::move(stream), net::Side::kServer,
                         collector.options_.secret),
          collector_(collector),
          connection_id_(connection_id) {}

   private:
    void handle_message(const proto::LoadReport& report) override {
      if (report.rank_index() >= collector_.options_.rank_count) {
        return reject("rank_index is not below rank_count");
      }
      collector_.handle_report(report);
    }
    void handle_close(const net::CloseReason& /*reason*/) override {
      collector_.server_.remove_connection(connection_id_);
    }

    Impl& collector_;
    net::ConnectionId connection_id_;
  };

  struct Load {
    agent::RequestId request_id = 0;
    /// Those that are final, or that the agent has not had yet. So the progress of one rank never
    /// makes an old status of another look recent.
    std::map<std::size_t, LoadStatus> statuses_by_rank{};

    [[nodiscard]] LoadProgress sum_progress() const {
      LoadProgress sum;
      for (const auto& [rank_index, status] : statuses_by_rank) sum = sum + status.progress;
      return sum;
    }
  };

  void handle_report(const proto::LoadReport& report) {
    if (report.has_finished_layer()) return agent_.record_layer();
    // The agent's calls run inline, so none can reach a later load of the same request.
    const std::scoped_lock lock(mutex_);
    const auto entry = loads_.find(report.report_id());
    if (entry == loads_.end()) return;
    Load& load = entry->second;
    const LoadStatus status = decode_status(report);
    if (status.failure) {
      agent_.report_load_failure(load.request_id, *status.failure);
      loads_.erase(entry);
      return;
    }
    load.statuses_by_rank[report.rank_index()] = status;
    if (load.statuses_by_rank.size() < options_.rank_count) return;
    agent_.report_load_between_steps(load.request_id, load.sum_progress());
    std::erase_if(load.statuses_by_rank, [](const auto& rank) { return !rank.second.is_done; });
  }

  std::optional<Load> find_complete_load(ReportId report_id) {
    const std::scoped_lock lock(mutex_);
    const auto entry = loads_.find(report_id);
    if (entry == loads_.end()) return std::nullopt;
    const std::size_t done_count = std::ranges::count_if(
        entry->second.statuses_by_rank, [](const auto& rank) { return rank.second.is_done; });
    return done_count == options_.rank_count ? std::optional(entry->second) : std::nullopt;
  }

  Runtime& runtime_;
  agent::DecodeAgent& agent_;
  const LoadCollectorOptions options_;
  /// Guards the next two, so that an engine's step need not wait for the runtime's thread.
  std::mutex mutex_;
  std::map<ReportId, Load> loads_;
  ReportId last_report_id_ = 0;
  net::Server<Connection> server_;
  const Address address_;
};

LoadCollector::LoadCollector(Runtime& runtime, agent::DecodeAgent& agent,
                             const LoadCollectorOptions& options)
    : runtime_(runtime),
      impl_(
          net::call_on(runtime, [&] { return std::make_unique<Impl>(runtime, agent, options); })) {}

LoadCollector::~LoadCollector() {
  runtime_.run_and_wait([this] { impl_.reset(); });
}

Address LoadCollector::get_address() const {
  return impl_->get_address();
}

ReportId LoadCollector::add_load(agent::RequestId request_id) {
  return impl_->add_load(request_id);
}

void LoadCollector::remove_load(ReportId report_id) {
  impl_->remove_load(report_id);
}

std::optional<std::size_t> LoadCollector::try_accept_load(ReportId report_id) {
  return impl_->try_accept_load(report_id);
}

}  // namespace kvhandoff::paged
