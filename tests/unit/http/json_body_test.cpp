#include "http/json_body.h"

#include <gmock/gmock.h>

#include <boost/json/serialize.hpp>

#include "http/request_fields.h"

namespace kvhandoff::http {
namespace {

namespace json = boost::json;

/// The serialized result of `parse_body`, or its error message.
std::string describe_result(const std::function<json::object()>& parse_body) {
  try {
    return json::serialize(parse_body());
  } catch (const RequestError& error) {
    return error.what();
  }
}

void expect_same_result(const std::string& text) {
  EXPECT_EQ(describe_result([&] {
              JsonBody body = parse_json_body(text);
              for (const std::uint32_t id : body.prompt_token_ids) {
                body.fields.at("prompt").as_array().emplace_back(id);
              }
              return body.fields;
            }),
            describe_result([&] { return parse_json_object(text); }))
      << text;
}

void expect_same_result_after_each_edit(const std::string& text) {
  for (std::size_t offset = 0; offset <= text.size(); ++offset) {
    expect_same_result(text.substr(0, offset));
    expect_same_result(std::string(text).erase(offset, 1));
    for (const char character : std::string_view("{}[],:\"\\-.e09/ \n\f\xAC\xB1")) {
      expect_same_result(std::string(text).insert(offset, 1, character));
      expect_same_result(std::string(text).replace(offset, 1, 1, character));
    }
  }
}

TEST(JsonBody, AgreesWithTheGeneralParserAfterAnyEditOfOneCharacter) {
  expect_same_result_after_each_edit(
      R"( {"n":1, "prompt" : [0,12, 4294967295] ,"a":{"b":[true]},"c":"}"} )");
}

TEST(JsonBody, AgreesWithTheGeneralParserAtEachOffsetOfABlock) {
  std::string ids = "0";
  for (std::size_t index = 0; index < 32; ++index) {
    ids.append(index % 3 == 0 ? ", " : ",").append("98765432", 1 + index % 8);
    const std::string text = R"({"prompt":[)" + ids + "]}";
    EXPECT_EQ(parse_json_body(text).prompt_token_ids.size(), index + 2);
    expect_same_result_after_each_edit(text);
  }
}

TEST(JsonBody, AgreesWithTheGeneralParserOnOtherPromptsAndOnDepth) {
  for (const char* text :
       {"{}", "{,}", R"({"a":1,})", "[1]", R"({"prompt":[]})", R"({"prompt":5})",
        R"({"prompt":[[1],[2]]})", R"({"prompt":[1,null]})", R"({"prompt":[""]})",
        R"({"prompt":[1,{}]})", R"({"prompt":[1],"prompt":"a"})",
        R"({"prompt":"a","pr\u006fmpt":[1]})"}) {
    expect_same_result(text);
  }
  for (const std::size_t depth : {kMaxJsonDepth - 1, kMaxJsonDepth}) {
    expect_same_result(R"({"a":)" + std::string(depth, '[') + std::string(depth, ']') + '}');
  }
}

TEST(JsonBody, CreatesNoValueForATokenId) {
  const JsonBody body = parse_json_body(R"({"prompt":[3,4]})");
  EXPECT_THAT(body.prompt_token_ids, testing::ElementsAre(3, 4));
  EXPECT_TRUE(body.fields.at("prompt").as_array().empty());
}

}  // namespace
}  // namespace kvhandoff::http
