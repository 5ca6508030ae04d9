// The libFuzzer entry point. Include it in the one source file that defines `fuzz_input`.
#pragma once

#include <cstdint>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

namespace kvhandoff::fuzz {

/// Any exception that leaves it is a finding.
void fuzz_input(std::string_view input);

inline void require_invariant(bool holds, const char* description) {
  if (!holds) throw std::logic_error(std::string("violated: ") + description);
}

/// Returns the result of `parse`, or nothing if it throws the documented `Error`.
template <typename Error = std::invalid_argument, typename Parser>
auto try_parse(const Parser& parse) -> std::optional<decltype(parse())> {
  try {
    return parse();
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace kvhandoff::fuzz

// NOLINTNEXTLINE(misc-definitions-in-headers): each fuzzer is one translation unit.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  kvhandoff::fuzz::fuzz_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
