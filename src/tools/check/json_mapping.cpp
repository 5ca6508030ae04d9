#include "tools/check/json_mapping.h"

#include <zlib.h>

#include <array>
#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>
#include <cerrno>
#include <istream>
#include <memory>
#include <set>
#include <system_error>
#include <vector>

namespace kvhandoff::check {
namespace {

/// Reads a file, and decompresses it if it has the gzip format, as a rotated one may.
class InputFileBuffer final : public std::streambuf {
 public:
  explicit InputFileBuffer(const std::filesystem::path& path)
      : file_(::gzopen(path.c_str(), "rbe"), &::gzclose) {
    if (!file_)
      throw std::system_error(errno, std::generic_category(), "cannot read " + path.string());
    // zlib would pass these formats through as text.
    const std::set<std::filesystem::path> extensions{".bz2", ".lz4", ".xz", ".zst"};
    if (extensions.contains(path.extension())) {
      throw std::runtime_error(
          fmt::format("cannot read {}: gzip is the only supported compression; decompress it first",
                      path.string()));
    }
  }

 private:
  int_type underflow() override {
    const int byte_count = ::gzread(file_.get(), buffer_.data(), kBufferBytes);
    if (byte_count > 0) {
      setg(buffer_.data(), buffer_.data(), buffer_.data() + byte_count);
      return traits_type::to_int_type(buffer_.front());
    }
    int error = Z_OK;
    const char* message = ::gzerror(file_.get(), &error);
    // The message starts with the path.
    if (error != Z_OK) throw std::runtime_error(fmt::format("cannot read {}", message));
    return traits_type::eof();
  }

  static constexpr unsigned kBufferBytes = 65536;
  std::unique_ptr<gzFile_s, decltype(&::gzclose)> file_;
  std::vector<char> buffer_ = std::vector<char>(kBufferBytes);
};

/// Returns false if `text` is not JSON.
bool parse_object(std::string_view text, const ObjectCallback& on_object) {
  std::array<unsigned char, 4096> buffer;
  boost::json::monotonic_resource memory(buffer.data(), buffer.size());
  boost::json::error_code error;
  const boost::json::value value = boost::json::parse(text, error, &memory);
  if (error) return false;
  if (!value.is_object()) throw std::invalid_argument("expected a JSON object");
  on_object(value.get_object());
  return true;
}

}  // namespace

void read_json_file(const std::filesystem::path& path, const ObjectCallback& on_object) {
  InputFileBuffer buffer(path);
  const std::string text(std::istreambuf_iterator<char>(&buffer), {});
  try {
    if (!parse_object(text, on_object)) throw std::invalid_argument("not valid JSON");
  } catch (const std::invalid_argument& error) {
    throw std::runtime_error(fmt::format("{}: {}", path.string(), error.what()));
  }
}

void read_json_lines(const std::filesystem::path& path, Record& record,
                     const ObjectCallback& on_object, bool skips_invalid_json) {
  InputFileBuffer buffer(path);
  std::istream file(&buffer);
  file.exceptions(std::ios::badbit);
  std::string line;
  for (std::size_t line_number = 1; std::getline(file, line); ++line_number) {
    try {
      if (line.empty() || parse_object(line, on_object)) continue;
      // A restarted node appends its first line to whatever its predecessor left.
      const std::size_t restart_offset = line.rfind('{');
      const bool has_restart = line.find("\"node_start\"", restart_offset) != std::string::npos;
      const bool is_cut = (file.eof() && line.starts_with('{')) ||
                          (has_restart && parse_object(line.substr(restart_offset), on_object));
      if (!is_cut && !skips_invalid_json) throw std::invalid_argument("not valid JSON");
      record.warnings.push_back(
          fmt::format("{}: line {} is {} and was left out", path.string(), line_number,
                      is_cut ? "cut short, as by a full disk," : "not valid JSON,"));
    } catch (const std::invalid_argument& error) {
      throw std::runtime_error(
          fmt::format("{}: line {}: {}", path.string(), line_number, error.what()));
    }
  }
}

void require_fields(const boost::json::object& object,
                    std::initializer_list<std::string_view> keys) {
  for (const std::string_view key : keys) {
    const boost::json::value* value = object.if_contains(key);
    if (value == nullptr || value->is_null()) {
      throw std::invalid_argument(fmt::format("field {} is missing", key));
    }
  }
}

}  // namespace kvhandoff::check
