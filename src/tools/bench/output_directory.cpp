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

namespace kvhandoff::bench {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kStagingPrefix = "new-record-";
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

/// Frees the disk space that `bench` reserved in `record_directory` and did not use.
void release_reserved_space(const fs::path& record_directory) {
  for (const fs::directory_entry& entry : fs::directory_iterator(record_directory)) {
    if (entry.is_symlink() || !entry.is_regular_file()) continue;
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

}  // namespace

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

StagedRecord::StagedRecord(const OutputDirectory& directory) : directory_(directory) {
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
  if (!is_complete_) fs::remove_all(path_, ignored);
}

void StagedRecord::require_replaceable_files() const {
  for (const RecordFile& file : get_record_files()) {
    std::ignore = directory_.get_replaceable_path(file.name);
  }
}

void StagedRecord::commit(const std::function<void(const fs::path&)>& write_events) {
  // Between the first and the last rename, the directory has neither record.
  const os::ScopedSignalMask signal_mask(os::get_asynchronous_signals());
  is_complete_ = true;
  try {
    os::replace_file(path_ / "events.jsonl", "");
    release_reserved_space(path_);
    os::write_replacement(path_ / "events.jsonl", write_events);
    for (const fs::directory_entry& entry : fs::directory_iterator(path_)) os::sync_file(entry);
    require_replaceable_files();
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("{}. This run's record is in {}", error.what(), path_.string()));
  }
  fs::remove(directory_.get_path() / get_record_files().back().name);
  for (const RecordFile& file : get_record_files()) {
    if (fs::exists(path_ / file.name)) {
      fs::rename(path_ / file.name, directory_.get_path() / file.name);
    } else {
      fs::remove(directory_.get_path() / file.name);
    }
  }
  fs::remove(path_);
}

}  // namespace kvhandoff::bench
