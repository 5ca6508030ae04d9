// The directory of a run record. A command replaces only files that `bench` or `report` wrote, and
// only once their successors are complete.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "os/file_descriptor.h"

namespace kvhandoff::bench {

inline constexpr std::string_view kClusterDirectoryName = "cluster";
inline constexpr std::string_view kBaselineDirectoryName = "no-faults";

/// Frees the disk space that `bench` reserved in `record_directory` and did not use.
void release_reserved_space(const std::filesystem::path& record_directory);

/// Holds the directory's lock.
class OutputDirectory {
 public:
  /// Creates the directory. Throws std::runtime_error if another command holds its lock.
  explicit OutputDirectory(std::filesystem::path path);

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  /// Returns the path of the record's file `file_name`. Throws std::runtime_error if a file that is
  /// not part of a record has that path.
  [[nodiscard]] std::filesystem::path get_replaceable_path(std::string_view file_name) const;

 private:
  std::filesystem::path path_;
  os::FileDescriptor lock_;
};

/// What a new record has besides its own files. It replaces only these parts of the earlier one.
struct RecordParts {
  bool has_cluster = false;
  /// A further record with a cluster.
  bool has_baseline = false;
};

/// A new record, which is written into a subdirectory while the earlier one stays readable.
class StagedRecord {
 public:
  /// Throws std::runtime_error if `commit` would overwrite a file that no run wrote.
  explicit StagedRecord(const OutputDirectory& directory, RecordParts parts = {});
  /// Discards the new record unless `commit` or `keep_files` was called.
  ~StagedRecord();
  StagedRecord(const StagedRecord&) = delete;
  StagedRecord& operator=(const StagedRecord&) = delete;

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  void keep_files() { is_kept_ = true; }
  /// Calls `finish_record`, which writes the remaining files and returns whether the new record is
  /// complete. Then replaces all parts of the earlier record, and returns true. An incomplete
  /// record stays in `get_path()` if there is an earlier one. On any error both records stay, and
  /// it throws std::runtime_error. Signals wait until it returns.
  bool commit(const std::function<bool()>& finish_record);

 private:
  /// The existing files of `parts_`, relative to `root`, with its run.json last. Throws if a
  /// launcher runs there.
  [[nodiscard]] std::vector<std::filesystem::path> list_files(
      const std::filesystem::path& root) const;
  void require_replaceable_files();
  void exchange_files() const;

  const OutputDirectory& directory_;
  RecordParts parts_;
  /// Holds the lock of the earlier baseline.
  std::optional<OutputDirectory> baseline_directory_;
  std::filesystem::path path_;
  bool is_kept_ = false;
};

}  // namespace kvhandoff::bench
