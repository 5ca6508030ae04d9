#include "tools/cli/bench_transfer_command.h"

#include <iostream>
#include <map>

#include "kvhandoff/ticket.h"
#include "tools/cluster/credentials.h"
#include "tools/transfer_bench/remote_pair.h"
#include "tools/transfer_bench/transfer_bench.h"

namespace kvhandoff::cli {
namespace {

using transfer_bench::MemoryMode;
using transfer_bench::Settings;

constexpr std::size_t kMaxHandoffBytes = std::size_t{1} << 40;

void add_count_option(CLI::App& command, const std::string& name, std::size_t& value,
                      std::size_t minimum, std::size_t maximum, const std::string& description) {
  command.add_option(name, value, description)
      ->check(CLI::Range(minimum, maximum))
      ->capture_default_str();
}

template <typename Enum>
void add_enum_option(CLI::App& command, const std::string& name, Enum& value,
                     const std::map<std::string, Enum>& choices, const std::string& description) {
  command
      .add_option_function<std::string>(
          name, [&value, choices](const std::string& choice) { value = choices.at(choice); },
          description)
      ->check(CLI::IsMember(choices));
}

void add_workload_options(CLI::App& command, Settings& settings) {
  add_count_option(command, "--pairs", settings.pair_count, 1, 256, "Source and loader pairs");
  add_count_option(command, "--ranks", settings.rank_count, 1, kMaxRankCount,
                   "Source processes in each pair; handoffs are striped over them");
  add_count_option(command, "--block-bytes", settings.block_bytes, 1, kMaxBlockBytes, "Block size");
  add_count_option(command, "--handoff-bytes", settings.handoff_bytes, 1, kMaxHandoffBytes,
                   "Handoff size");
  add_count_option(command, "--handoffs-per-round", settings.handoffs_per_round, 1, 4096,
                   "Handoffs of each pair in a round; together they should exceed the CPU cache");
  add_count_option(command, "--rounds", settings.round_count, 1, 10'000,
                   "Timed rounds, after one warm-up round");
  command.add_flag("--sequential", settings.is_sequential,
                   "Load one handoff at a time, to measure latency");
  add_count_option(command, "--background", settings.background_count, 0, 64,
                   "Uncounted handoffs that share each connection during the rounds");
  add_count_option(command, "--background-bytes", settings.background_bytes, 1, kMaxHandoffBytes,
                   "Size of each background handoff");
}

void add_data_path_options(CLI::App& command, Settings& settings) {
  add_enum_option(command, "--transport", settings.event_loop.transport,
                  {{"tcp", Transport::kTcp}, {"rdma", Transport::kRdma}}, "Default: tcp");
  command.add_option("--rdma-device", settings.event_loop.rdma.device,
                     "NAME[:PORT[:GID_INDEX]]. Default: the nearest active port");
  command.add_option("--rdma-traffic-class", settings.event_loop.rdma.traffic_class,
                     "Traffic class of RoCE packets");
  add_enum_option(command, "--memory", settings.memory_mode,
                  {{"pool", MemoryMode::kPool}, {"caller", MemoryMode::kCaller}},
                  "The library's pool (default), or the caller's memory");
  command.add_flag("--scatter", settings.is_scattered,
                   "Put the caller's blocks in random order, as in a paged KV cache");
  command.add_flag("--small-pages", settings.use_small_pages,
                   "Keep the caller's memory off huge pages");
  command.add_option(
      "--congestion-control", settings.event_loop.congestion_control,
      "Algorithm of the data sockets. Default: reno, as the connections use loopback");
  add_count_option(command, "--receive-threads", settings.receive_thread_count, 1, kMaxRankCount,
                   "I/O threads of each loader");
  add_count_option(command, "--window-bytes", settings.window_bytes, 0, kMaxBlockBytes,
                   "Unacknowledged payload on each connection; 0 keeps the library's default");
}

}  // namespace

void add_bench_transfer_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand(
      "bench-transfer", "Measure the verified throughput of the library between process pairs");
  const auto settings = std::make_shared<Settings>();
  add_workload_options(*command, *settings);
  add_data_path_options(*command, *settings);
  const CLI::Option* json_flag = command->add_flag("--json")->description("Print one JSON object");
  CLI::Option* serve = command->add_option("--serve")
                           ->type_name("HOST:PORT")
                           ->description(
                               "Be the source of a pair between two hosts, at this address; the "
                               "secret is $KVHANDOFF_SECRET");
  const CLI::Option* connect =
      command->add_option("--connect")
          ->type_name("HOST:PORT")
          ->excludes(serve)
          ->description("Be its loader. Both commands need the same address, sizes and counts");
  command->callback([settings, json_flag, serve, connect] {
    settings->is_remote = *serve || *connect;
    if (*serve) {
      return transfer_bench::serve_handoffs(*settings, Address::parse(serve->as<std::string>()),
                                            cluster::read_secret({}));
    }
    const transfer_bench::Result result =
        *connect
            ? transfer_bench::load_handoffs(*settings, Address::parse(connect->as<std::string>()),
                                            cluster::read_secret({}))
            : transfer_bench::run_benchmark(*settings);
    std::cout << (*json_flag ? format_json(*settings, result) : format_text(result)) << '\n';
  });
}

}  // namespace kvhandoff::cli
