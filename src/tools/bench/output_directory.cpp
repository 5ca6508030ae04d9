#include "tools/bench/output_directory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <fstream>
#include <stdexcept>
#include <vector>

#include "os/files.h"
#include "os/signal_mask.h"
#include "tools/bench/progress.h"
#include "tools/bench/token_gaps.h"
#include "tools/cluster/run_directory.h"

namespace kvhandoff::bench {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kStagingPrefix = "new-record-";
/// Within the staging directory, during a commit.
constexpr std::string_view kEarlierDirectoryName = "earlier-record";
constexpr std::size_t kInspectedBytes = std::size_t{1} << 20;

/// The content tells a record's file from a user's file of the same name.
struct RecordFile {
  std::string_view name;
  /// Every version has written all of them. One field name alone can also be a user's.
  std::vector<std::string_view> required_texts;
  /// Occurs in every valid input that users commonly give this name.
  std::string_view forbidden_text{};
};

/// A directory without run.json is no record, so `commit` replaces that file last.
const std::vector<RecordFile>& get_record_files() {
  static const std::vector<RecordFile> files{
      {"report.json", {R"("promise_violation_count")"}},
      {"report.html", {"<title>kvhandoff run report</title>"}},
      {"requests.jsonl",
       {R"("request_id")", R"("sent_ms")", R"("send_lag_ms")", R"("deadline_ms")",
        R"("sequence_error_count")", R"("wrong_output")"},
       R"("timestamp")"},
      {"events.jsonl",
       {R"("time_ms")", R"("node")", R"("event")", R"("node_start")"},
       R"("clock_id":)"},
      {"faults.jsonl",
       {R"("action")", R"("target")", R"("start_ms")", R"("applied_ms")", R"("end_ms")",
        R"("pods")"},
       R"("at_unix_ms")"},
      {"samples.jsonl",
       {R"("time_ms")", R"("node")", R"("pid")", R"("cpu_seconds")", R"("rss_bytes")",
        R"("descriptor_count")"}},
      {"final_state.json", {R"("time_ms")", R"("nodes")", R"("pods")"}},
      {kTokenGapFileName, {R"("time_ms")", R"("path")", R"("buckets")"}},
      {"run.json",
       {R"("settings")", R"("zero_monotonic_ms")", R"("request_count")", R"("traffic_end_ms")"}},
  };
  return files;
}

bool is_replaceable(const fs::path& path, const RecordFile& file) {
  if (!fs::exists(path)) return true;
  if (!fs::is_regular_file(path)) return false;
  if (fs::is_empty(path)) return true;
  std::string text(std::min<std::size_t>(fs::file_size(path), kInspectedBytes), '\0');
  std::ifstream(path, std::ios::binary)
      .read(text.data(), static_cast<std::streamsize>(text.size()));
  const auto contains_text = [&](std::string_view part) {
    return text.find(part) != std::string::npos;
  };
  return std::ranges::all_of(file.required_texts, contains_text) &&
         (file.forbidden_text.empty() || !contains_text(file.forbidden_text));
}

/// A subdirectory of the record may be a mount point or a link to another file system. `source` is
/// then removed only after its copy is on disk.
void move_file(const fs::path& source, const fs::path& target) {
  std::error_code error;
  fs::rename(source, target, error);
  if (!error) return;
  if (error != std::errc::cross_device_link) {
    throw fs::filesystem_error("cannot rename", source, target, error);
  }
  // The control socket of a killed launcher has no content.
  if (!fs::is_socket(source)) {
    os::write_replacement(target, [&](const fs::path& copy_path) {
      fs::copy_file(source, copy_path, fs::copy_options::overwrite_existing);
      os::sync_file(copy_path);
    });
  }
  fs::remove(source);
}

}  // namespace

void release_reserved_space(const fs::path& record_directory) {
  for (const fs::directory_entry& entry : fs::directory_iterator(record_directory)) {
    if (entry.is_symlink()) continue;
    if (entry.is_directory() && entry.path().filename() == kBaselineDirectoryName) {
      release_reserved_space(entry);
    }
    if (!entry.is_regular_file()) continue;
    const std::string stem = entry.path().stem();
    if (os::is_replacement_path(entry) &&
        std::ranges::count(get_record_files(), stem, &RecordFile::name) > 0) {
      fs::remove(entry);
    } else if (entry.path().filename() == kTokenGapFileName ||
               entry.path().filename() == "samples.jsonl") {
      fs::resize_file(entry, entry.file_size());
    }
  }
}

OutputDirectory::OutputDirectory(fs::path path) : path_(std::move(path)) {
  fs::create_directories(path_);
  lock_ = os::open_file(path_, O_RDONLY | O_DIRECTORY);
  const int result = ::flock(lock_.get(), LOCK_EX | LOCK_NB);
  if (result < 0 && errno == EWOULDBLOCK) {
    throw std::runtime_error(
        fmt::format("the output directory {} is in use by another command", path_.string()));
  }
  os::check_system_call(result, "cannot lock " + path_.string());
}

fs::path OutputDirectory::get_replaceable_path(std::string_view file_name) const {
  fs::path path = path_ / file_name;
  const auto file = std::ranges::find(get_record_files(), file_name, &RecordFile::name);
  if (file == get_record_files().end() || !is_replaceable(path, *file)) {
    throw std::runtime_error(fmt::format(
        "{} is not a file of a run record, and would be overwritten; move it out of that directory",
        path.string()));
  }
  return path;
}

StagedRecord::StagedRecord(const OutputDirectory& directory, RecordParts parts)
    : directory_(directory), parts_(parts) {
  require_replaceable_files();
  for (const fs::directory_entry& entry : fs::directory_iterator(directory_.get_path())) {
    if (!entry.is_symlink() && entry.is_directory() &&
        entry.path().filename().string().starts_with(kStagingPrefix)) {
      try {
        release_reserved_space(OutputDirectory(entry).get_path());
      } catch (const std::runtime_error& error) {
        // It belongs to another user, or `report` has its lock.
        print_progress(fmt::format("warning: {}", error.what()));
      }
    }
  }
  path_ = os::create_unique_directory(directory_.get_path() / kStagingPrefix);
}

StagedRecord::~StagedRecord() {
  std::error_code ignored;
  if (!is_kept_) fs::remove_all(path_, ignored);
}

std::vector<fs::path> StagedRecord::list_files(const fs::path& root) const {
  std::vector<fs::path> paths;
  const auto add_record = [&](const fs::path& record_directory) {
    if (parts_.has_cluster) {
      for (const fs::path& path :
           cluster::list_launcher_files(record_directory / kClusterDirectoryName)) {
        paths.push_back(path.lexically_relative(root));
      }
    }
    for (const RecordFile& file : get_record_files()) {
      const fs::path path = record_directory / file.name;
      if (fs::exists(path)) paths.push_back(path.lexically_relative(root));
    }
  };
  if (parts_.has_baseline) add_record(root / kBaselineDirectoryName);
  add_record(root);
  return paths;
}

void StagedRecord::require_replaceable_files() {
  const fs::path baseline_path = directory_.get_path() / kBaselineDirectoryName;
  if (parts_.has_baseline && !baseline_directory_ && fs::exists(baseline_path)) {
    baseline_directory_.emplace(baseline_path);
  }
  for (const RecordFile& file : get_record_files()) {
    std::ignore = directory_.get_replaceable_path(file.name);
    if (baseline_directory_) std::ignore = baseline_directory_->get_replaceable_path(file.name);
  }
  std::ignore = list_files(directory_.get_path());
}

// The directory may have a user's files too, so each file moves by itself. Nothing is deleted until
// all have moved, and the directory has no run.json in between.
void StagedRecord::exchange_files() const {
  const fs::path& root = directory_.get_path();
  std::vector<std::pair<fs::path, fs::path>> moves;
  for (const fs::path& name : list_files(root)) {
    moves.emplace_back(root / name, path_ / kEarlierDirectoryName / name);
  }
  std::ranges::reverse(moves);
  for (const fs::path& name : list_files(path_)) {
    if (fs::is_regular_file(path_ / name)) os::sync_file(path_ / name);
    moves.emplace_back(path_ / name, root / name);
  }
  for (const auto& [source, target] : moves) fs::create_directories(target.parent_path());
  for (std::size_t index = 0; index < moves.size(); ++index) {
    try {
      move_file(moves[index].first, moves[index].second);
    } catch (const std::system_error&) {
      while (index-- > 0) {
        const auto& [source, target] = moves[index];
        if (fs::exists(fs::symlink_status(target))) move_file(target, source);
      }
      throw;
    }
  }
}

bool StagedRecord::commit(const std::function<bool()>& finish_record) {
  const os::ScopedSignalMask signal_mask(os::get_asynchronous_signals());
  keep_files();
  try {
    release_reserved_space(path_);
    const bool is_complete = finish_record();
    require_replaceable_files();
    if (!is_complete && fs::exists(directory_.get_path() / get_record_files().back().name)) {
      return false;
    }
    exchange_files();
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("{}. This run's record is in {}", error.what(), path_.string()));
  }
  fs::remove_all(path_);
  return true;
}

}  // namespace kvhandoff::bench
