#include "gateway/openai/generation_report.h"

#include <boost/describe/class.hpp>
#include <boost/json/parse.hpp>
#include <boost/json/value_to.hpp>

namespace kvhandoff::gateway {

namespace json = boost::json;

BOOST_DESCRIBE_STRUCT(GenerationReport, (),
                      (prompt_token_count, max_tokens, model_digest, is_repeatable, is_resumable,
                       resumed_token_count, has_side_effects, prompt_digest))

std::optional<GenerationReport> parse_report(std::string_view text) {
  json::error_code error;
  json::value document = json::parse(text, error);
  if (json::object* fields = document.if_object()) {
    fields->emplace("has_side_effects", false);
    fields->emplace("prompt_digest", "");
  }
  auto report = json::try_value_to<GenerationReport>(document);
  return report ? std::optional(std::move(*report)) : std::nullopt;
}

}  // namespace kvhandoff::gateway
