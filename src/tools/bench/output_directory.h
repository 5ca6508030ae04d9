// The directory of a run record. A command replaces only files that `bench` or `report` wrote, and
// only once their successors are complete.
#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

#include "os/file_descriptor.h"

namespace kvhandoff::bench {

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

/// A new record, which is written into a subdirectory while the earlier one stays readable.
class StagedRecord {
 public:
  /// Throws as `get_replaceable_path` does for any file of a record.
  explicit StagedRecord(const OutputDirectory& directory);
  /// Discards the new record unless `commit` was called.
  ~StagedRecord();
  StagedRecord(const StagedRecord&) = delete;
  StagedRecord& operator=(const StagedRecord&) = delete;

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  /// Calls `write_events` with the path of the new events.jsonl, and then replaces the earlier
  /// record and its reports. If that call throws, or a foreign file has appeared in the meantime,
  /// it keeps both records and throws std::runtime_error. Signals wait until it returns.
  void commit(const std::function<void(const std::filesystem::path&)>& write_events);

 private:
  void require_replaceable_files() const;

  const OutputDirectory& directory_;
  std::filesystem::path path_;
  bool is_complete_ = false;
};

}  // namespace kvhandoff::bench
