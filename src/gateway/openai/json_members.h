#pragma once

#include <boost/json/value.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "http/json_body.h"
#include "http/message.h"

namespace kvhandoff::gateway {

/// The members of a JSON object, each with its original text. Editing some of them leaves the
/// others byte for byte, whereas parsing and serializing would round numbers, for example those of
/// a tool's schema, which is part of the prompt.
class JsonMembers {
 public:
  /// `text` is a valid JSON object. It must outlive this object and its copies.
  explicit JsonMembers(std::string_view text) : JsonMembers(http::parse_json_body(text)) {}
  explicit JsonMembers(const http::JsonBody& body);

  /// Removes every member called `key`, however that name is escaped.
  void remove_member(std::string_view key);
  void set_member(std::string_view key, const boost::json::value& value);
  [[nodiscard]] std::string serialize() const;
  /// Serializes into the empty body of `request`, which refers to the long original members
  /// instead of copying them. `owner` keeps the parsed text valid.
  void write_body(const std::shared_ptr<const void>& owner, http::Request& request) const;

 private:
  struct Member {
    std::string key;
    /// The name, colon and value.
    std::string_view original_text{};
    /// Stands in for `original_text` if `set_member` added the member.
    std::string new_text{};
  };

  std::vector<Member> members_;
};

}  // namespace kvhandoff::gateway
