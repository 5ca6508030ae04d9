#include "simulation/cluster/stream_replayer.h"

#include <fmt/format.h>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "backends/fake/completion_request.h"
#include "backends/fake/event_id.h"
#include "gateway/openai/replay_log.h"
#include "http/json_body.h"
#include "http/request_fields.h"

namespace kvhandoff::simulation {
namespace {

constexpr std::string_view kChoices = R"("choices":)";
constexpr std::string_view kTokenChoices = R"("choices":[{)";
constexpr std::string_view kEventEnd = "\n\n";

}  // namespace

std::optional<StreamReplayer> StreamReplayer::create(const model::ModelOptions& model,
                                                     http::Request& request) {
  if (request.body.find(R"("replay":")") == std::string::npos) return std::nullopt;
  const http::JsonBody body = http::parse_json_body(request.body);
  const std::string text(
      http::find_string_field(body.fields.at("kv_transfer_params").if_object(), "replay"));
  StreamReplayer replayer;
  if (text.empty()) return replayer;
  boost::split(replayer.records_, text, boost::is_any_of("|"));
  replayer.old_prefix_ = replayer.records_.front();
  replayer.records_.erase(replayer.records_.begin());
  const model::Digest digest = model::compute_stream_digest(
      model, model::parse_completion_request(request.body).prompts.front());
  std::string event_id;
  model::append_event_id(replayer.records_.size() - 1, digest, event_id);
  request.headers.push_back({http::kLastEventIdHeader, event_id});
  return replayer;
}

void StreamReplayer::edit_events(std::string& events) {
  std::string result;
  for (std::string_view rest = events; !rest.empty();) {
    const std::string_view event = rest.substr(0, rest.find(kEventEnd));
    rest.remove_prefix(std::min(event.size() + kEventEnd.size(), rest.size()));
    const std::size_t offset = event.find(kChoices);
    const bool has_choices = offset != std::string_view::npos;
    const std::string_view prefix = has_choices ? event.substr(0, offset) : old_prefix_;
    std::string records;
    if ((has_choices || event == "data: [DONE]") && !std::exchange(has_started_, true)) {
      if (records_.empty()) records = prefix;
      for (const std::string& record : records_) {
        result += fmt::format("{}\n{}{}{}", gateway::kReplayFieldPrefix, prefix, record, kEventEnd);
      }
    }
    if (has_choices && event.substr(offset).starts_with(kTokenChoices)) {
      result +=
          fmt::format("{}{}|{}\n", gateway::kReplayFieldPrefix, records, event.substr(offset));
    }
    result.append(event).append(kEventEnd);
  }
  events = std::move(result);
}

}  // namespace kvhandoff::simulation
