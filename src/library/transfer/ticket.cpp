#include "kvhandoff/ticket.h"

#include <fmt/format.h>
#include <google/protobuf/util/json_util.h>
#include <sodium.h>

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <cstring>
#include <stdexcept>

#include "kvhandoff/transfer.pb.h"
#include "library/transfer/validation.h"

namespace kvhandoff {
namespace {

/// Neither JSON nor a Protocol Buffers string can hold other bytes.
void validate_utf8(std::string_view name, std::string_view text) {
  namespace utf = boost::locale::utf;
  for (const auto* position = text.begin(); position != text.end();) {
    if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(position, text.end()))) {
      throw std::invalid_argument(fmt::format("{} is not valid UTF-8", name));
    }
  }
}

using transfer::validate_content_digest;
using transfer::validate_fingerprint;

proto::Ticket encode_ticket(const Ticket& ticket) {
  proto::Ticket message;
  message.set_request_id(ticket.request_id);
  message.set_attempt(ticket.attempt);
  message.set_host(ticket.domain.host);
  message.set_pod(ticket.domain.pod);
  message.set_block_bytes(ticket.layout.block_bytes);
  message.set_total_bytes(ticket.layout.total_bytes);
  message.set_fingerprint(ticket.fingerprint);
  message.set_content_digest(ticket.content_digest);
  for (const TicketStripe& stripe : ticket.stripes) {
    proto::Ticket::Stripe& encoded = *message.add_stripes();
    encoded.set_address(stripe.address.to_string());
    encoded.set_rank(stripe.rank);
    encoded.set_incarnation(stripe.incarnation);
    encoded.set_instance_id(stripe.instance_id);
    encoded.set_capability(stripe.capability.data(), stripe.capability.size());
  }
  return message;
}

Ticket decode_ticket(const proto::Ticket& message) {
  Ticket ticket{
      .request_id = message.request_id(),
      .attempt = message.attempt(),
      .domain = {.host = message.host(), .pod = message.pod()},
      .layout = {.block_bytes = message.block_bytes(), .total_bytes = message.total_bytes()},
      .fingerprint = message.fingerprint(),
      .content_digest = message.content_digest()};
  for (const proto::Ticket::Stripe& encoded : message.stripes()) {
    TicketStripe stripe{.address = Address::parse(encoded.address()),
                        .rank = encoded.rank(),
                        .incarnation = encoded.incarnation(),
                        .instance_id = encoded.instance_id()};
    if (encoded.capability().size() != stripe.capability.size()) {
      throw std::invalid_argument(fmt::format("ticket capability has {} bytes, expected {}",
                                              encoded.capability().size(),
                                              stripe.capability.size()));
    }
    std::memcpy(stripe.capability.data(), encoded.capability().data(), stripe.capability.size());
    ticket.stripes.push_back(std::move(stripe));
  }
  ticket.validate();
  return ticket;
}

Capability create_capability(const Ticket& ticket, const SourceEndpoint& endpoint,
                             std::string_view key) {
  if (sodium_init() < 0) throw std::runtime_error("libsodium failed to initialize");
  Capability capability{};
  if (key.empty()) {
    randombytes_buf(capability.data(), capability.size());
    return capability;
  }
  // The lengths make the encoding unambiguous. BLAKE2b is a MAC when the key is a prefix.
  const std::string input =
      fmt::format("kvhandoff capability {}:{} {}:{} {} {}:{} {} {}", key.size(), key,
                  ticket.request_id.size(), ticket.request_id, ticket.attempt,
                  ticket.domain.pod.size(), ticket.domain.pod, endpoint.rank, endpoint.instance_id);
  crypto_generichash(reinterpret_cast<unsigned char*>(capability.data()), capability.size(),
                     reinterpret_cast<const unsigned char*>(input.data()), input.size(), nullptr,
                     0);
  return capability;
}

/// Throws std::invalid_argument unless `tickets` are parts of one handoff, in the order of ranks.
void validate_parts(std::span<const Ticket> tickets) {
  if (tickets.empty()) throw std::invalid_argument("tickets is empty");
  const auto get_shared_fields = [](const Ticket& ticket) {
    return std::tie(ticket.request_id, ticket.attempt, ticket.domain, ticket.fingerprint,
                    ticket.content_digest);
  };
  for (std::size_t index = 0; index < tickets.size(); ++index) {
    if (tickets[index].stripes.size() != 1 ||
        get_shared_fields(tickets[index]) != get_shared_fields(tickets.front())) {
      throw std::invalid_argument(
          fmt::format("tickets[{}] must have one stripe and the request_id, attempt, domain, "
                      "fingerprint and content_digest of tickets[0]",
                      index));
    }
  }
  // Sorting would be wrong for a caller that gave out the stripes in the order of `tickets`.
  const auto get_rank = [](const Ticket& ticket) { return ticket.stripes.front().rank; };
  if (const auto pair = std::ranges::adjacent_find(tickets, std::greater_equal{}, get_rank);
      pair != tickets.end()) {
    throw std::invalid_argument(
        fmt::format("tickets has rank {} before rank {}, expected increasing ranks",
                    get_rank(pair[0]), get_rank(pair[1])));
  }
}

}  // namespace

Ticket Ticket::create(const SourceEndpoint& endpoint, std::string request_id, std::uint32_t attempt,
                      BlockLayout layout, std::string content_digest, std::string_view key) {
  Ticket ticket{.request_id = std::move(request_id),
                .attempt = attempt,
                .domain = endpoint.domain,
                .layout = layout,
                .fingerprint = endpoint.fingerprint,
                .content_digest = std::move(content_digest)};
  ticket.stripes.push_back({.address = endpoint.address,
                            .rank = endpoint.rank,
                            .capability = create_capability(ticket, endpoint, key),
                            .instance_id = endpoint.instance_id});
  ticket.validate();
  return ticket;
}

void Ticket::validate() const {
  layout.validate();
  if (request_id.size() > kMaxRequestIdBytes) {
    throw std::invalid_argument(fmt::format("request_id has {} bytes; the limit is {}",
                                            request_id.size(), kMaxRequestIdBytes));
  }
  validate_utf8("request_id", request_id);
  validate_utf8("domain.host", domain.host);
  validate_utf8("domain.pod", domain.pod);
  for (const TicketStripe& stripe : stripes) validate_utf8("address", stripe.address.host);
  validate_fingerprint(fingerprint);
  validate_content_digest(content_digest);
  const std::size_t max_stripe_count = std::min(kMaxRankCount, layout.get_block_count());
  if (stripes.empty() || stripes.size() > max_stripe_count) {
    throw std::invalid_argument(
        fmt::format("ticket has {} stripes, expected 1 to {}", stripes.size(), max_stripe_count));
  }
}

Ticket Ticket::merge(std::span<const Ticket> tickets) {
  validate_parts(tickets);
  Ticket merged = tickets.front();
  for (const Ticket& ticket : tickets.subspan(1)) {
    merged.stripes.push_back(ticket.stripes.front());
    merged.layout.total_bytes += ticket.layout.total_bytes;
  }
  merged.validate();
  for (std::size_t index = 0; index < tickets.size(); ++index) {
    const BlockLayout& layout = tickets[index].layout;
    const BlockLayout expected = merged.layout.get_stripe(index, tickets.size());
    if (layout != expected) {
      throw std::invalid_argument(
          fmt::format("rank {} offers {} bytes in blocks of {}, expected {} in blocks of {}",
                      merged.stripes[index].rank, layout.total_bytes, layout.block_bytes,
                      expected.total_bytes, expected.block_bytes));
    }
  }
  return merged;
}

Ticket Ticket::from_json(std::string_view json) {
  proto::Ticket message;
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = true;
  const auto status =
      google::protobuf::util::JsonStringToMessage(std::string(json), &message, options);
  if (!status.ok()) {
    // The lines after the first quote the input, which may include a capability.
    const std::string problem(status.message());
    throw std::invalid_argument("ticket JSON is invalid: " + problem.substr(0, problem.find('\n')));
  }
  return decode_ticket(message);
}

std::string Ticket::to_json() const {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  std::string json;
  const auto status =
      google::protobuf::util::MessageToJsonString(encode_ticket(*this), &json, options);
  if (!status.ok()) {
    throw std::invalid_argument("ticket has no JSON form: " + std::string(status.message()));
  }
  return json;
}

Ticket Ticket::from_bytes(std::string_view bytes) {
  proto::Ticket message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw std::invalid_argument("bytes do not hold a ticket");
  }
  return decode_ticket(message);
}

std::string Ticket::to_bytes() const {
  return encode_ticket(*this).SerializeAsString();
}

}  // namespace kvhandoff
