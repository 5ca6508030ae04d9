#include "kvhandoff/ticket.h"

#include <gmock/gmock.h>
#include <google/protobuf/stubs/logging.h>
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <cstdlib>
#include <functional>

namespace kvhandoff {
namespace {

/// Seeds the properties. Set RC_PARAMS to explore other inputs.
[[maybe_unused]] const int kSeedResult = ::setenv("RC_PARAMS", "seed=1", /*replace=*/0);

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

Ticket create_ticket() {
  return {.request_id = "request",
          .attempt = 1,
          .domain = {"host/0", "pod/0"},
          .layout = {.block_bytes = 10, .total_bytes = 45},
          .stripes = {{.address = {.port = 1}, .incarnation = 7}}};
}

std::string generate_name() {
  return *rc::gen::nonEmpty(rc::gen::container<std::string>(rc::gen::inRange<char>(' ', 127)));
}

Ticket generate_ticket() {
  Ticket ticket{.request_id = generate_name(),
                .attempt = *rc::gen::arbitrary<std::uint32_t>(),
                .domain = {generate_name(), generate_name()},
                .layout = {.block_bytes = *rc::gen::inRange<std::size_t>(1, kMaxBlockBytes + 1)}};
  const auto stripe_count = *rc::gen::inRange<std::uint32_t>(1, 9);
  ticket.layout.total_bytes =
      ticket.layout.block_bytes * *rc::gen::inRange<std::size_t>(stripe_count, 1000) -
      *rc::gen::inRange<std::size_t>(0, ticket.layout.block_bytes);
  for (std::uint32_t rank = 0; rank < stripe_count; ++rank) {
    TicketStripe& stripe = ticket.stripes.emplace_back(TicketStripe{
        .address = {*rc::gen::element<std::string>("127.0.0.1", "::1", "prefill-3.example"),
                    *rc::gen::nonZero<std::uint16_t>()},
        .rank = rank,
        .incarnation = *rc::gen::arbitrary<Incarnation>()});
    for (std::byte& byte : stripe.capability) byte = std::byte{*rc::gen::arbitrary<std::uint8_t>()};
  }
  return ticket;
}

TEST(Ticket, SurvivesBothEncodings) {
  EXPECT_TRUE(rc::check([] {
    const Ticket ticket = generate_ticket();
    RC_ASSERT(Ticket::from_bytes(ticket.to_bytes()) == ticket);
    RC_ASSERT(Ticket::from_json(ticket.to_json()) == ticket);
  }));
}

TEST(Ticket, MergeInvertsStriping) {
  EXPECT_TRUE(rc::check([] {
    const Ticket ticket = generate_ticket();
    std::vector<Ticket> parts(ticket.stripes.size(), ticket);
    for (std::size_t index = 0; index < parts.size(); ++index) {
      parts[index].layout = ticket.layout.get_stripe(index, parts.size());
      parts[index].stripes = {ticket.stripes[index]};
    }
    RC_ASSERT(Ticket::merge(parts) == ticket);
  }));
}

TEST(Ticket, DamagedEncodingIsRejectedOrValid) {
  const google::protobuf::LogSilencer silencer;
  EXPECT_TRUE(rc::check([] {
    const bool is_json = *rc::gen::arbitrary<bool>();
    std::string encoding = is_json ? generate_ticket().to_json() : generate_ticket().to_bytes();
    encoding[*rc::gen::inRange<std::size_t>(0, encoding.size())] = *rc::gen::arbitrary<char>();
    Ticket ticket;
    try {
      ticket = is_json ? Ticket::from_json(encoding) : Ticket::from_bytes(encoding);
    } catch (const std::invalid_argument&) {
      return;
    }
    ticket.validate();
  }));
}

TEST(Ticket, SyntaxErrorDoesNotQuoteTheCapability) {
  std::string json = create_ticket().to_json();
  const std::string key = R"("capability":")";
  const std::size_t end = json.find('"', json.find(key) + key.size());
  const std::string capability_suffix = json.substr(end - 12, 12);
  json.insert(end + 1, "x");
  EXPECT_THAT([&] { return Ticket::from_json(json); },
              ThrowsMessage<std::invalid_argument>(testing::Not(HasSubstr(capability_suffix))));
}

TEST(Ticket, ValidationNamesTheField) {
  const std::vector<std::pair<std::string, std::function<void(Ticket&)>>> cases{
      {"request_id", [](Ticket& ticket) { ticket.request_id.resize(kMaxRequestIdBytes + 1, 'x'); }},
      {"block_bytes", [](Ticket& ticket) { ticket.layout.block_bytes = 0; }},
      {"request_id", [](Ticket& ticket) { ticket.request_id = "id-\xe4\xb8"; }},
      {"domain.pod", [](Ticket& ticket) { ticket.domain.pod = "\xff"; }},
      {"total_bytes", [](Ticket& ticket) { ticket.layout.total_bytes = 0; }},
      {"stripes", [](Ticket& ticket) { ticket.stripes.clear(); }},
      {"stripes", [](Ticket& ticket) { ticket.stripes.resize(6, ticket.stripes.front()); }},
  };
  for (const auto& [field, damage_ticket] : cases) {
    Ticket ticket = create_ticket();
    damage_ticket(ticket);
    EXPECT_THAT([&] { ticket.validate(); }, ThrowsMessage<std::invalid_argument>(HasSubstr(field)));
  }
}

TEST(Ticket, MergeRejectsPartsThatDoNotBelongTogether) {
  const std::vector<std::function<void(Ticket&)>> cases{
      [](Ticket& ticket) { ticket.request_id = "other"; },
      [](Ticket& ticket) { ++ticket.attempt; },
      [](Ticket& ticket) { ticket.domain.pod = "pod/1"; },
      [](Ticket& ticket) { ticket.layout.block_bytes = 20; },
      [](Ticket& ticket) { ticket.layout.total_bytes = 10; },
  };
  std::vector<Ticket> parts(2, create_ticket());
  parts[1].layout.total_bytes = 40;
  parts[1].stripes[0].rank = 1;
  ASSERT_EQ(Ticket::merge(parts).layout.total_bytes, 85);
  for (const auto& damage_ticket : cases) {
    std::vector<Ticket> damaged_parts = parts;
    damage_ticket(damaged_parts[1]);
    EXPECT_THROW(Ticket::merge(damaged_parts), std::invalid_argument);
  }
  EXPECT_THROW(Ticket::merge({}), std::invalid_argument);
}

TEST(Address, ParsesWhatItPrintsAndNothingMalformed) {
  for (const std::string text : {"127.0.0.1:80", "[::1]:65535", "tracker-0.example:1"}) {
    EXPECT_EQ(Address::parse(text).to_string(), text);
  }
  for (const char* text : {"", "host", "host:", ":80", "host:65536", "host:-1", "host:80x",
                           "[::1:80", "::1:80", "[a:1]:80", " host:80"}) {
    EXPECT_THROW(Address::parse(text), std::invalid_argument) << text;
  }
}

}  // namespace
}  // namespace kvhandoff
