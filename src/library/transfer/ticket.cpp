#include "kvhandoff/ticket.h"

#include <fmt/format.h>
#include <google/protobuf/util/json_util.h>

#include <cstring>
#include <stdexcept>

#include "kvhandoff/transfer.pb.h"

namespace kvhandoff {
namespace {

proto::Ticket encode_ticket(const Ticket& ticket) {
  proto::Ticket message;
  message.set_request_id(ticket.request_id);
  message.set_attempt(ticket.attempt);
  message.set_host(ticket.domain.host);
  message.set_pod(ticket.domain.pod);
  message.set_block_bytes(ticket.layout.block_bytes);
  message.set_total_bytes(ticket.layout.total_bytes);
  for (const TicketStripe& stripe : ticket.stripes) {
    proto::Ticket::Stripe& encoded = *message.add_stripes();
    encoded.set_address(stripe.address.to_string());
    encoded.set_rank(stripe.rank);
    encoded.set_incarnation(stripe.incarnation);
    encoded.set_capability(stripe.capability.data(), stripe.capability.size());
  }
  return message;
}

Ticket decode_ticket(const proto::Ticket& message) {
  Ticket ticket{
      .request_id = message.request_id(),
      .attempt = message.attempt(),
      .domain = {.host = message.host(), .pod = message.pod()},
      .layout = {.block_bytes = message.block_bytes(), .total_bytes = message.total_bytes()}};
  for (const proto::Ticket::Stripe& encoded : message.stripes()) {
    TicketStripe stripe{.address = Address::parse(encoded.address()),
                        .rank = encoded.rank(),
                        .incarnation = encoded.incarnation()};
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

}  // namespace

void Ticket::validate() const {
  layout.validate();
  if (request_id.size() > kMaxRequestIdBytes) {
    throw std::invalid_argument(fmt::format("request_id has {} bytes; the limit is {}",
                                            request_id.size(), kMaxRequestIdBytes));
  }
  const std::size_t max_stripe_count = std::min(kMaxRankCount, layout.get_block_count());
  if (stripes.empty() || stripes.size() > max_stripe_count) {
    throw std::invalid_argument(
        fmt::format("ticket has {} stripes, expected 1 to {}", stripes.size(), max_stripe_count));
  }
}

Ticket Ticket::merge(std::span<const Ticket> tickets) {
  if (tickets.empty()) throw std::invalid_argument("tickets is empty");
  Ticket merged = tickets.front();
  merged.stripes.clear();
  merged.layout.total_bytes = 0;
  for (const Ticket& ticket : tickets) {
    if (ticket.stripes.size() != 1 || ticket.request_id != merged.request_id ||
        ticket.attempt != merged.attempt || ticket.domain != merged.domain) {
      throw std::invalid_argument(fmt::format(
          "tickets[{}] must have one stripe and the request_id, attempt and domain of tickets[0]",
          merged.stripes.size()));
    }
    merged.stripes.push_back(ticket.stripes.front());
    merged.layout.total_bytes += ticket.layout.total_bytes;
  }
  merged.validate();
  for (std::size_t index = 0; index < tickets.size(); ++index) {
    const BlockLayout expected = merged.layout.get_stripe(index, tickets.size());
    if (tickets[index].layout != expected) {
      throw std::invalid_argument(
          fmt::format("tickets[{}] offers {} bytes in blocks of {}, expected {} in blocks of {}",
                      index, tickets[index].layout.total_bytes, tickets[index].layout.block_bytes,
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
