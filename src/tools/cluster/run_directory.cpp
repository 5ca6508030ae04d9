#include "tools/cluster/run_directory.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/json.hpp>
#include <regex>
#include <stdexcept>
#include <tuple>

#include "os/files.h"

namespace kvhandoff::cluster {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;

constexpr std::string_view kLockFileName = "launcher.lock";
constexpr std::string_view kUrlScheme = "http://";

std::string get_file_stem(const Target& node) {
  std::string name = node.to_string();
  std::replace(name.begin(), name.end(), '/', '-');
  return name;
}

/// The logs and event files that a launcher with any settings could have written. The run directory
/// may be any directory, so other files are the user's.
std::vector<fs::path> list_node_files(const fs::path& run_directory) {
  const std::regex node_file(R"(logs/(tracker|pod|decode|gateway)-\d+\.log|)"
                             R"(events/(tracker|pod-\d+-rank|decode|gateway)-\d+\.jsonl)");
  std::vector<fs::path> paths;
  for (const fs::path subdirectory : {"logs", "events"}) {
    if (!fs::exists(run_directory / subdirectory)) continue;
    for (const fs::directory_entry& entry : fs::directory_iterator(run_directory / subdirectory)) {
      if (std::regex_match((subdirectory / entry.path().filename()).string(), node_file)) {
        paths.push_back(entry.path());
      }
    }
  }
  return paths;
}

/// Whether the file has each of `required_texts`, and no comment line.
bool has_launcher_content(const fs::path& path,
                          std::initializer_list<std::string_view> required_texts) {
  if (!fs::is_regular_file(path)) return false;
  const std::string text = '\n' + os::read_file(path);
  const auto contains_text = [&](std::string_view part) {
    return text.find(part) != std::string::npos;
  };
  return std::ranges::all_of(required_texts, contains_text) && !contains_text("\n#");
}

/// Users give their own files the first two names too. Every version has written these fields.
bool is_launcher_file(const fs::path& path) {
  if (path.filename() == kClusterFileName) {
    return has_launcher_content(path, {R"({"gateways":[)", R"("processes":[)", R"("settings":{)"});
  }
  if (path.filename() == kSettingsFileName) {
    return has_launcher_content(
        path, {"\ngateways = ", "\nlisten_host = ", "\npods_per_host = ", "\ntrackers = "});
  }
  return path.filename() == kControlSocketFileName ? fs::is_socket(path)
                                                   : fs::is_regular_file(path);
}

[[noreturn]] void throw_directory_in_use(const fs::path& run_directory) {
  throw std::runtime_error(
      fmt::format("the run directory {} is in use by another cluster", run_directory.string()));
}

bool is_locked(const fs::path& run_directory) {
  if (!fs::exists(run_directory / kLockFileName)) return false;
  const os::FileDescriptor file = os::open_file(run_directory / kLockFileName, O_RDONLY);
  struct flock lock {
    .l_type = F_WRLCK
  };
  os::check_system_call(::fcntl(file.get(), F_OFD_GETLK, &lock), "cannot test the launcher's lock");
  return lock.l_type != F_UNLCK;
}

json::object format_process(const NodeInfo& node) {
  json::object process{{"target", node.target.to_string()},
                       {"name", node.name},
                       {"pid", node.pid.value_or(0)},
                       {"ready", node.is_ready},
                       {"log_file", node.log_file.string()}};
  if (node.admin_address) process["admin_url"] = format_url(*node.admin_address);
  if (node.service_address) process["address"] = node.service_address->to_string();
  if (node.api_address) process["api_address"] = node.api_address->to_string();
  if (node.data_address) process["data_address"] = node.data_address->to_string();
  if (!node.event_file.empty()) process["event_file"] = node.event_file.string();
  return process;
}

NodeInfo parse_process(const json::object& process) {
  const auto get_text = [&](std::string_view key) -> std::string_view {
    return process.contains(key) ? process.at(key).as_string() : std::string_view();
  };
  const auto get_address = [&](std::string_view key) -> std::optional<Address> {
    std::string_view text = get_text(key);
    if (text.starts_with(kUrlScheme)) text.remove_prefix(kUrlScheme.size());
    return text.empty() ? std::nullopt : std::optional(Address::parse(text));
  };
  return {.target = Target::parse(get_text("target")),
          .name = std::string(get_text("name")),
          .pid = process.at("pid").to_number<int>(),
          .is_ready = process.at("ready").as_bool(),
          .admin_address = get_address("admin_url"),
          .service_address = get_address("address"),
          .api_address = get_address("api_address"),
          .data_address = get_address("data_address"),
          .event_file = get_text("event_file"),
          .log_file = get_text("log_file")};
}

ClusterState parse_cluster_state(const json::value& document) {
  ClusterState state;
  apply_settings(state.settings, document.at("settings").as_object());
  for (const Target& target : list_nodes(state.settings)) state.nodes.push_back({.target = target});
  for (const json::value& process : document.at("processes").as_array()) {
    const NodeInfo node = parse_process(process.as_object());
    state.nodes.at(get_node_range(state.settings, node.target).begin) = node;
  }
  for (const json::value& pod : document.at("pods").as_array()) {
    const NodeRange range =
        get_node_range(state.settings, Target::parse(pod.at("target").as_string()));
    for (auto index = range.begin; index < range.end; ++index) {
      state.nodes[index].domain = {.host = json::value_to<std::string>(pod.at("host")),
                                   .pod = json::value_to<std::string>(pod.at("pod"))};
    }
  }
  for (const json::value& fault : document.at("faults").as_array()) {
    state.faults.push_back(Fault::from_json(fault.as_object()));
  }
  return state;
}

}  // namespace

std::string format_url(const Address& address) {
  return std::string(kUrlScheme) + address.to_string();
}

fs::path get_event_file(const fs::path& run_directory, const Target& node) {
  if (node.kind == Target::Kind::kSupervisor) return {};
  return run_directory / "events" / (get_file_stem(node) + ".jsonl");
}

fs::path get_log_file(const fs::path& run_directory, const Target& node) {
  return run_directory / "logs" / (get_file_stem(node.widen_to_pod()) + ".log");
}

std::vector<fs::path> list_launcher_files(const fs::path& run_directory) {
  if (is_locked(run_directory)) throw_directory_in_use(run_directory);
  std::vector<fs::path> paths = list_node_files(run_directory);
  for (const std::string_view name : {kClusterFileName, kSettingsFileName, kFaultTableFileName,
                                      kControlSocketFileName, kLockFileName}) {
    if (fs::exists(run_directory / name)) paths.push_back(run_directory / name);
  }
  // Without a lock file no launcher has run in the directory, so every file in it is the user's.
  const bool has_lock_file = fs::exists(run_directory / kLockFileName);
  for (const fs::path& path : paths) {
    if (has_lock_file && is_launcher_file(path)) continue;
    throw std::runtime_error(fmt::format(
        "{} is not from an earlier cluster, and would be overwritten; move it out of the run "
        "directory",
        path.string()));
  }
  return paths;
}

os::FileDescriptor claim_run_directory(const fs::path& run_directory) {
  fs::create_directories(run_directory);
  std::ignore = list_launcher_files(run_directory);
  os::FileDescriptor file = os::open_file(run_directory / kLockFileName, O_RDWR | O_CREAT);
  struct flock lock {
    .l_type = F_WRLCK
  };
  const int result = ::fcntl(file.get(), F_OFD_SETLK, &lock);
  if (result < 0 && errno == EAGAIN) throw_directory_in_use(run_directory);
  os::check_system_call(result, "cannot lock the run directory");
  fs::remove(run_directory / kClusterFileName);
  return file;
}

void remove_node_files(const fs::path& run_directory) {
  fs::create_directories(run_directory / "events");
  fs::create_directories(run_directory / "logs");
  for (const fs::path& path : list_node_files(run_directory)) fs::remove(path);
}

void write_cluster_state(const fs::path& run_directory, const ClusterState& state) {
  json::array gateways;
  json::array processes;
  json::array pods;
  json::array faults;
  for (const NodeInfo& node : state.nodes) {
    if (node.target.kind == Target::Kind::kGateway && node.service_address) {
      gateways.emplace_back(format_url(*node.service_address));
    }
    if (node.target.kind == Target::Kind::kSupervisor) {
      pods.emplace_back(json::object{{"target", node.target.widen_to_pod().to_string()},
                                     {"pod", node.domain.pod},
                                     {"host", node.domain.host}});
    }
    if (node.pid) processes.emplace_back(format_process(node));
  }
  for (const Fault& fault : state.faults) faults.emplace_back(fault.to_json());
  const json::object document{{"gateways", std::move(gateways)},
                              {"processes", std::move(processes)},
                              {"pods", std::move(pods)},
                              {"faults", std::move(faults)},
                              {"settings", to_json(state.settings)}};
  os::replace_file(run_directory / kClusterFileName, json::serialize(document) + '\n');
}

ClusterState read_cluster_state(const fs::path& run_directory) {
  if (!is_locked(run_directory)) {
    throw std::runtime_error(fmt::format("no cluster is running in {}", run_directory.string()));
  }
  if (!fs::exists(run_directory / kClusterFileName)) {
    throw std::runtime_error(
        fmt::format("the cluster in {} is starting or stopping", run_directory.string()));
  }
  return parse_cluster_state(json::parse(os::read_file(run_directory / kClusterFileName)));
}

}  // namespace kvhandoff::cluster
