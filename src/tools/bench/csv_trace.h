// Reads the CSV files of Azure's LLM inference traces and of BurstGPT.
#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

namespace kvhandoff::bench {

struct CsvTraceRow {
  /// Counted from 1, with the header.
  std::size_t line = 0;
  /// From an origin that is the same for all rows of a file.
  double time_ms = 0;
  /// Either length is 0 for some requests that failed.
  std::uint64_t input_length = 0;
  std::uint64_t output_length = 0;
};

/// Calls `on_row` with each row after the header, until it returns false. `number_unit_ms` is the
/// unit of BurstGPT's numeric timestamps. Throws std::invalid_argument that names the line and the
/// column.
void visit_csv_trace(std::string_view text, double number_unit_ms,
                     const std::function<bool(const CsvTraceRow&)>& on_row);

}  // namespace kvhandoff::bench
