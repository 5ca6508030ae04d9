#include "simulation/cluster/vllm_profile.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "backends/fake/tokenizer.h"

namespace kvhandoff::simulation {
namespace {

constexpr unsigned kChoiceCount = 10;
constexpr unsigned kSuffixModulus = 9973;
constexpr std::size_t kSuffixBytes = 4;

}  // namespace

void apply_vllm_profile(model::EngineOptions& options) {
  options.edit_agent_options = [](agent::AgentOptions& agent) {
    agent.supports_event_ids = false;
    agent.initial_unit_time.reset();
  };
}

void apply_vllm_profile(model::DecodeWorkerOptions& options,
                        std::function<bool(const std::string&)> is_sampled) {
  options.initial_step_interval = {};
  options.samples_speed = false;
  options.edit_arrival = [is_sampled = std::move(is_sampled)](agent::DecodeArrival& arrival) {
    arrival.min_output_tokens = 1;
    arrival.min_prefill_time = arrival.min_step_interval = {};
    boost::json::object report = boost::json::parse(arrival.generation_report).as_object();
    report["is_repeatable"] = !is_sampled(arrival.engine_request_id);
    report["is_resumable"] = false;
    arrival.generation_report = boost::json::serialize(report);
  };
}

std::string Sampler::add_suffixes(std::string_view text, Random& random) {
  std::string result;
  for (std::size_t offset = 0; offset < text.size(); offset += model::kTokenTextBytes) {
    const std::string suffix = format_suffix(random.draw_index(kChoiceCount));
    result.append(text.substr(offset, model::kTokenTextBytes)).append(suffix);
    previous_suffix_ = std::stoi(suffix);
  }
  return result;
}

std::optional<std::string> Sampler::remove_suffixes(std::string_view text) {
  constexpr std::size_t kSampleBytes = model::kTokenTextBytes + kSuffixBytes;
  if (text.size() % kSampleBytes != 0) return std::nullopt;
  std::string result;
  for (; !text.empty(); text.remove_prefix(kSampleBytes)) {
    const std::string suffix(text.substr(model::kTokenTextBytes, kSuffixBytes));
    unsigned choice = 0;
    while (choice < kChoiceCount && format_suffix(choice) != suffix) ++choice;
    if (choice == kChoiceCount) return std::nullopt;
    result += text.substr(0, model::kTokenTextBytes);
    previous_suffix_ = std::stoi(suffix);
  }
  return result;
}

void Sampler::skip_tokens(std::string_view text) {
  previous_suffix_ = std::stoi(std::string(text.substr(text.size() - kSuffixBytes)));
}

std::string Sampler::format_suffix(unsigned choice) const {
  return fmt::format("{:0{}}", (previous_suffix_ * kChoiceCount + choice) % kSuffixModulus,
                     kSuffixBytes);
}

}  // namespace kvhandoff::simulation
