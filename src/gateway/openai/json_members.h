#pragma once

#include <boost/json/value.hpp>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "http/json_body.h"
#include "http/message.h"

namespace kvhandoff::gateway {

/// A response can echo the request and nest what the model wrote, so the limit of requests is too
/// low. An engine in Python cannot exceed this one, its default recursion limit.
inline constexpr std::size_t kMaxOutputDepth = 1000;

/// The members of a JSON object, each with its original text. Editing some of them leaves the
/// others byte for byte, whereas parsing and serializing would round numbers, for example those of
/// a tool's schema, which is part of the prompt.
class JsonMembers {
 public:
  /// `text` is a valid JSON object of up to `kMaxOutputDepth` levels. It must outlive this object
  /// and its copies.
  explicit JsonMembers(std::string_view text)
      : JsonMembers(http::parse_json_body(text, {}, 0, kMaxOutputDepth), nullptr) {}
  /// `owner` keeps the parsed text valid.
  JsonMembers(const http::JsonBody& body, const std::shared_ptr<const void>& owner);

  /// Removes every member called `key`, however that name is escaped.
  void remove_member(std::string_view key);
  void set_member(std::string_view key, const boost::json::value& value);
  /// Copies the members' text, so that the parsed text can be freed. It keeps the last member for
  /// each of `editable_keys`, and merges the members with any other key, which can then no longer
  /// be removed or set.
  void merge_members(std::span<const std::string_view> editable_keys);

  /// The memory of the members, without their text.
  [[nodiscard]] std::size_t count_index_bytes() const;
  [[nodiscard]] std::size_t count_text_bytes() const;
  [[nodiscard]] std::string serialize() const;
  /// Appends the members and the closing brace to the body of `request`, which ends with the
  /// opening brace or a comma. `request` shares the long members instead of copying them.
  void append_members(http::Request& request) const;

 private:
  struct Member {
    std::string key;
    /// The name, colon and value.
    http::SharedText text;
  };

  std::vector<Member> members_;
};

}  // namespace kvhandoff::gateway
