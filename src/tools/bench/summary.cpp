#include <fmt/format.h>

#include <cmath>

#include "tools/bench/report.h"

namespace kvhandoff::bench {
namespace {

namespace json = boost::json;

/// Above this p99, the latencies say as much about the load generator as about the cluster.
constexpr double kSendLagWarningMs = 100;

double get_number(const json::value& figures, std::string_view pointer) {
  return figures.at_pointer(pointer).to_number<double>();
}

std::string format_percentiles(const json::value& figures, const std::string& pointer) {
  if (get_number(figures, pointer + "/count") == 0) return "none";
  return fmt::format("p50 {:.0f}, p99 {:.0f}, max {:.0f} ms", get_number(figures, pointer + "/p50"),
                     get_number(figures, pointer + "/p99"), get_number(figures, pointer + "/max"));
}

std::string format_fault_kind(std::string_view kind, const json::value& impact) {
  if (get_number(impact, "/count") + get_number(impact, "/refusal_miss_count") == 0) {
    return fmt::format("\nFault: {}\n  affected        no request\n  detection       {}\n", kind,
                       format_percentiles(impact, "/detection_ms"));
  }
  return fmt::format(
      "\nFault: {}\n"
      "  affected        {} requests, and {:.0f} refusals counted as misses\n"
      "  fault goodput   {:.1f}% within 500 ms, {:.1f}% within 1 s\n"
      "  detection       {}\n  fallback delay  {}\n  added TTFT      {}\n  raw TTFT        {}\n"
      "  bystander TTFT  {}\n",
      kind, get_number(impact, "/count"), get_number(impact, "/refusal_miss_count"),
      100 * get_number(impact, "/fault_goodput_500ms"), 100 * get_number(impact, "/fault_goodput"),
      format_percentiles(impact, "/detection_ms"), format_percentiles(impact, "/fallback_delay_ms"),
      format_percentiles(impact, "/added_ttft_ms"), format_percentiles(impact, "/ttft_ms"),
      format_percentiles(impact, "/bystander_ttft_ms"));
}

/// Rounds down, so that one miss never shows as 100%.
std::string format_share(const json::value& share) {
  if (share.is_null()) return "-";
  return fmt::format("{:.1f}%", std::floor(share.to_number<double>() * 1000 + 1e-9) / 10);
}

std::string format_counts(const json::value& counts) {
  std::vector<std::string> parts;
  for (const auto& entry : counts.as_object()) {
    parts.push_back(fmt::format("{} {}", get_number(entry.value(), ""), std::string(entry.key())));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

std::string format_work(const json::value& figures) {
  std::string text;
  if (!figures.at("steal_seconds").is_null()) {
    text += fmt::format("CPU             {:.0f} s in the nodes; the hypervisor withheld {:.1f} s\n",
                        get_number(figures, "/cpu_seconds"), get_number(figures, "/steal_seconds"));
  }
  const json::value& work = figures.at("work");
  if (!work.at("computed_over_new").is_null()) {
    text += fmt::format(
        "Prefill         {:.2f} computed tokens for each new one; hit rate {}; offered load {}\n",
        get_number(work, "/computed_over_new"), format_share(work.at("hit_rate")),
        format_share(work.at("offered_load")));
  }
  if (!figures.at("promises_checked").as_bool()) return text;
  text += fmt::format(
      "Paths           {}\n"
      "Transferred     {:.2f} GB, or {:.0f} GB at 128 KiB a token\n",
      format_counts(work.at("paths")), get_number(work, "/bytes") / 1e9,
      get_number(work, "/full_size_bytes") / 1e9);
  const json::value& loads = work.at("history_loads");
  if (get_number(loads, "/count") == 0) return text;
  return text +
         fmt::format("History loads   {}, of which {} failed; {} tokens, {:.0f} of those GB\n",
                     get_number(loads, "/count"), get_number(loads, "/failed_count"),
                     get_number(loads, "/tokens"), get_number(loads, "/full_size_bytes") / 1e9);
}

std::string format_turn_group(std::string_view label, const json::value& group) {
  if (get_number(group, "/count") == 0) return "";
  const auto format_wait = [&](std::string_view pointer) {
    const double wait_ms = get_number(group, pointer);
    return std::isfinite(wait_ms) ? fmt::format("{:.0f} ms", wait_ms) : "no token";
  };
  return fmt::format("  {:<26}{:>7} of {:<7} p50 {}, p99 {}; {} refused, {} failed, {} unsent\n",
                     label, format_share(group.at("good_share")), get_number(group, "/count"),
                     format_wait("/paired_wait_ms/p50"), format_wait("/paired_wait_ms/p99"),
                     get_number(group, "/refused"), get_number(group, "/failed"),
                     get_number(group, "/unsent"));
}

std::string format_service(const json::value& service) {
  return fmt::format("{} of {} turns served, {} within 1 s of their new tokens' prefill time\n",
                     format_share(service.at("served_share")), get_number(service, "/count"),
                     format_share(service.at("timely_share")));
}

std::string format_sessions(const json::value& figures) {
  const json::value& sessions = figures.at("sessions");
  if (get_number(sessions, "/conversation_count") == 0) return "";
  std::string text =
      fmt::format("\nConversations   {}; {}", get_number(sessions, "/conversation_count"),
                  format_service(sessions.at("service")));
  if (get_number(figures, "/unsent") > 0) {
    text += fmt::format(
        "warning: {} turns were not sent, because their conversations fell behind by "
        "more than max_overrun_ms\n",
        get_number(figures, "/unsent"));
  }
  if (sessions.at("episodes").as_array().empty()) return text;
  if (sessions.at("baseline").is_null()) {
    return text + fmt::format("Affected turns  {}; pass --paired for their session goodput\n",
                              get_number(sessions, "/affected/count"));
  }
  const json::value& void_reason = sessions.at("void_reason");
  text +=
      fmt::format("Without faults  {}Session goodput {}, with {} false verdicts\n",
                  format_service(sessions.at("baseline")),
                  void_reason.is_null() ? format_share(sessions.at("goodput"))
                                        : fmt::format("void ({})", void_reason.as_string().c_str()),
                  get_number(figures, "/false_verdict_count"));
  text += "Turns that are correct with a paired wait of at most 1 s, and their paired wait:\n" +
          format_turn_group("affected", sessions.at("affected")) +
          format_turn_group("  with long histories", sessions.at("long_histories")) +
          format_turn_group("others near a fault", sessions.at("others")) +
          format_turn_group("others at other times", sessions.at("background"));
  const json::object& kinds = sessions.at("kinds").as_object();
  if (kinds.size() < 2) return text;
  for (const auto& kind : kinds) {
    text += fmt::format(" {}\n{}{}", std::string(kind.key()),
                        format_turn_group("affected", kind.value().at("affected")),
                        format_turn_group("others", kind.value().at("others")));
  }
  return text;
}

std::string format_phases(const json::value& figures) {
  std::string text;
  for (const auto& group : figures.at("ttft_phases").as_object()) {
    if (get_number(group.value(), "/count") == 0) continue;
    text += fmt::format("\n{:<28}{:>8}{:>12}\n",
                        fmt::format("TTFT of {} turns, ms", std::string(group.key())), "median",
                        "slowest 1%");
    for (const auto& phase : group.value().at("phases_ms").as_object()) {
      text += fmt::format("  {:<26}{:>8.0f}{:>12.0f}\n", std::string(phase.key()),
                          get_number(phase.value(), "/p50"), get_number(phase.value(), "/slowest"));
    }
  }
  for (const auto& role : figures.at("devices").as_object()) {
    const json::value& busy = role.value().at("busy_share");
    text += fmt::format("Busy {:<11}{} on average, from {} to {} over {} devices\n",
                        std::string(role.key()), format_share(busy.at("mean")),
                        format_share(busy.at("min")), format_share(busy.at("max")),
                        get_number(role.value(), "/count"));
  }
  return text;
}

}  // namespace

std::string format_summary(const Report& report) {
  const json::value figures = report.figures;
  const auto get_figure = [&](std::string_view pointer) { return get_number(figures, pointer); };
  std::string text = fmt::format(
      "Requests        {}: {} succeeded, {} refused, {} failed, {} rejected, {} cancelled\n"
      "Outputs         {} wrong; {} fell back\n"
      "Goodput         {:.1f} of {:.1f} turns/s offered; {} open streams at the peak\n"
      "TTFT            {}\nInter-token     {}\nFalse verdicts  {}\n",
      get_figure("/request_count"), get_figure("/succeeded"), get_figure("/refused"),
      get_figure("/failed"), get_figure("/rejected"), get_figure("/cancelled"),
      get_figure("/wrong_output"), get_figure("/fallback_count"), get_figure("/goodput"),
      get_figure("/offered_per_second"), get_figure("/peak_open_streams"),
      format_percentiles(figures, "/ttft_ms"), format_percentiles(figures, "/inter_token_ms"),
      report.check_result ? fmt::to_string(get_figure("/false_verdict_count")) : "not checked");
  if (get_figure("/send_lag_ms/p99") > kSendLagWarningMs) {
    text += fmt::format("warning: requests were sent late ({}), and latencies include that lag\n",
                        format_percentiles(figures, "/send_lag_ms"));
  }
  text += format_work(figures);
  for (const auto& kind : figures.at("fault_kinds").as_object()) {
    text += format_fault_kind(kind.key(), kind.value());
  }
  text += format_sessions(figures);
  // Other traffic has these figures only in the reports.
  if (get_figure("/sessions/conversation_count") > 0) text += format_phases(figures);
  return text + "\n" +
         (report.check_result ? check::format_result(*report.check_result)
                              : "The record has no node events, so only outputs were checked. Add "
                                "them with `kvhandoff report --events`.\n");
}

}  // namespace kvhandoff::bench
