#include "http/json_body.h"

#include <gmock/gmock.h>

#include <boost/json/serialize.hpp>

#include "http/request_fields.h"
#include "http/simd_json.h"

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

void expect_same_simd_result(const std::string& text) {
  JsonBody actual;
  if (!try_parse_with_simd(text, 0, actual)) return;
  ASSERT_EQ(json::serialize(actual.fields),
            describe_result([&] { return parse_json_object(text); }))
      << text;
  // It gives a short text to the general parser.
  const JsonBody expected = parse_json_body(text);
  ASSERT_EQ(actual.members.size(), expected.members.size()) << text;
  for (std::size_t index = 0; index < actual.members.size(); ++index) {
    EXPECT_EQ(actual.members[index].key, expected.members[index].key) << text;
    EXPECT_EQ(actual.members[index].text, expected.members[index].text) << text;
  }
}

void expect_same_result(const std::string& text) {
  expect_same_simd_result(text);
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

TEST(JsonBody, SimdParserAgreesWithTheGeneralOneAfterAnyEditOfOneCharacter) {
  for (
      const std::string text :
      {R"( {"a" : [{"b":"x\n\u00e9\ud83d\ude00é{,","c":null},[],{}] , "\u0064,":-1.5e3,"a":false} )",
       R"({"n":[0,-0,18446744073709551615,1e400,true],"prompt":"\"\\","o":{"p":1,"p0":2}})"}) {
    JsonBody body;
    EXPECT_TRUE(try_parse_with_simd(text, 0, body)) << text;
    expect_same_result_after_each_edit(text);
  }
  for (const char* text : {R"({"a":"\udc00"})", R"({"a":"\ud800\u0041"})", R"({"a":"\u0000"})",
                           "\xEF\xBB\xBF{}", "{\"a\":\"\xED\xA0\x80\"}", "{}{}", R"({"a":1}})",
                           R"({"a":1"b":2})", R"({"a":1 "b":2})", R"({"a":"b":2})"}) {
    expect_same_result(text);
  }
}

TEST(JsonBody, LongBodyHasTheSameResultAndErrors) {
  const std::string prefix = R"({"messages":[{"content":")" + std::string(100'000, 'a');
  for (const char* suffix :
       {R"("}]})", R"("}],"prompt":[1,2]})", R"(","content":1}]})", R"("}])", R"("}],"n":01})",
        R"(\n\u00e9\ud83d\ude00\"","b":"c"}]})", R"(\x"}]})", "\xFF\"}]}"}) {
    expect_same_result(prefix + suffix);
  }
}

TEST(JsonBody, FormatsTokenIdsOfEveryLength) {
  std::vector<std::uint32_t> token_ids{UINT32_MAX};
  for (std::uint32_t power = 1; power <= 100'000'000; power *= 10) {
    token_ids.insert(token_ids.end(), {power - 1, power, power * 10});
  }
  for (std::uint32_t digits = 0; digits < 10'000; ++digits) token_ids.push_back(digits * 10'001);
  for (const std::span ids : {std::span(token_ids), std::span(token_ids).first(0)}) {
    std::string text = "a";
    append_token_ids(ids, text);
    EXPECT_EQ(text, 'a' + json::serialize(json::array(ids.begin(), ids.end())));
  }
}

TEST(JsonBody, RemovesTokenIdsButNoTextThatResemblesThem) {
  EXPECT_EQ(remove_token_ids(R"({"prompt_token_ids":[1,2],"a":"\"token_ids\":[3]",)"
                             R"("b":[{"token_ids":[4]},{"token_ids":null},{"token_ids":[05]}]})"),
            R"({"prompt_token_ids":[],"a":"\"token_ids\":[3]",)"
            R"("b":[{"token_ids":[]},{"token_ids":null},{"token_ids":[05]}]})");
}

TEST(JsonBody, CreatesNoValueForATokenId) {
  const JsonBody body = parse_json_body(R"({"prompt":[3,4]})");
  EXPECT_THAT(body.prompt_token_ids, testing::ElementsAre(3, 4));
  EXPECT_TRUE(body.fields.at("prompt").as_array().empty());
}

}  // namespace
}  // namespace kvhandoff::http
