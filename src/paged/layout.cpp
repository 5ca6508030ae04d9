#include "kvhandoff/paged/layout.h"

#include <fmt/format.h>
#include <google/protobuf/text_format.h>

#include <algorithm>
#include <stdexcept>

#include "kvhandoff/paged.pb.h"
#include "paged/transfers.h"

namespace kvhandoff::paged {
namespace {

/// A smaller part leaves less to send after the last step, but each one costs messages and events.
constexpr std::size_t kPartTokens = 512;
/// For each group.
constexpr std::size_t kMaxPartCount = 64;
/// Over all groups and sections. It bounds the work that a peer's description can cause.
constexpr std::size_t kMaxShardCount = 4096;
constexpr std::size_t kMaxTokenCount = std::size_t{1} << 32;

std::size_t divide_rounding_up(std::size_t dividend, std::size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

void validate_count(std::string_view name, std::size_t count, std::size_t max_count) {
  if (count == 0 || count > max_count) {
    throw std::invalid_argument(fmt::format("{} is {}, expected 1 to {}", name, count, max_count));
  }
}

/// The leading tokens whose pages the engine does not need to compute token `token_count`.
std::size_t count_dropped_tokens(const Group& group, std::size_t token_count) {
  switch (group.retention) {
    case Retention::kAll:
      return 0;
    case Retention::kWindow:
      return token_count - std::min(token_count, group.retention_tokens);
    case Retention::kChunk:
      return token_count - token_count % group.retention_tokens;
    case Retention::kState:
      break;
  }
  return std::max<std::size_t>(token_count, 1) - 1;
}

}  // namespace

void Layout::validate() const {
  validate_count("rank_count", rank_count, kMaxRankCount);
  validate_count("max_decode_ranks", max_decode_ranks, kMaxRankCount);
  std::size_t shard_count = 0;
  for (const Group& group : groups) {
    validate_count("page_tokens", group.page_tokens, kMaxTokenCount);
    validate_count("the number of sections", group.sections.size(), kMaxShardCount);
    if (group.retention > Retention::kState) throw std::invalid_argument("retention is unknown");
    if (group.retention == Retention::kWindow || group.retention == Retention::kChunk) {
      validate_count("retention_tokens", group.retention_tokens, kMaxTokenCount);
    }
    for (const Section& section : group.sections) {
      validate_count("head_count", section.head_count, kMaxBlockCount);
      validate_count("head_bytes", section.head_bytes, kMaxBlockBytes);
      validate_count("segment_count", section.segment_count, kMaxBlockCount);
      if (section.head_count % rank_count != 0 && rank_count % section.head_count != 0) {
        throw std::invalid_argument(fmt::format("rank_count {} cannot divide head_count {}",
                                                rank_count, section.head_count));
      }
      shard_count += count_shards(*this, section);
    }
  }
  validate_count("the number of shards", shard_count, kMaxShardCount);
}

std::string Layout::to_description() const {
  proto::PagedLayout message;
  message.set_rank_count(rank_count);
  message.set_max_decode_ranks(max_decode_ranks);
  for (const Group& group : groups) {
    proto::PagedLayout::Group& group_entry = *message.add_groups();
    group_entry.set_page_tokens(group.page_tokens);
    group_entry.set_retention(static_cast<std::uint32_t>(group.retention));
    group_entry.set_retention_tokens(group.retention_tokens);
    for (const Section& section : group.sections) {
      proto::PagedLayout::Section& entry = *group_entry.add_sections();
      entry.set_head_count(section.head_count);
      entry.set_head_bytes(section.head_bytes);
      entry.set_segment_count(section.segment_count);
    }
  }
  google::protobuf::TextFormat::Printer printer;
  printer.SetSingleLineMode(true);
  std::string description;
  std::ignore = printer.PrintToString(message, &description);
  return description;
}

Layout Layout::from_description(const std::string& description) {
  proto::PagedLayout message;
  if (!google::protobuf::TextFormat::ParseFromString(description, &message)) {
    throw std::invalid_argument("the layout description is malformed");
  }
  Layout layout{message.rank_count(), message.max_decode_ranks()};
  for (const proto::PagedLayout::Group& group_entry : message.groups()) {
    const auto retention = std::min<std::uint32_t>(group_entry.retention(), UINT8_MAX);
    Group group{group_entry.page_tokens(), static_cast<Retention>(retention),
                group_entry.retention_tokens()};
    for (const proto::PagedLayout::Section& entry : group_entry.sections()) {
      group.sections.push_back({entry.head_count(), entry.head_bytes(), entry.segment_count()});
    }
    layout.groups.push_back(std::move(group));
  }
  layout.validate();
  return layout;
}

std::string Layout::describe_state() const {
  Layout state{0, 0, groups};
  for (Group& group : state.groups) {
    // It only says how often the engine keeps a copy of the state for its prefix cache.
    if (group.retention == Retention::kState) group.page_tokens = 0;
  }
  return state.to_description();
}

std::vector<Part> Layout::split_prompt(std::size_t token_count, std::size_t cached_tokens,
                                       std::size_t first_token) const {
  std::vector<Part> parts;
  for (std::size_t group_index = 0; group_index < groups.size(); ++group_index) {
    const Group& group = groups[group_index];
    const std::size_t dropped_tokens =
        std::max(count_dropped_tokens(group, token_count), first_token);
    if (dropped_tokens >= token_count) continue;
    const std::size_t first_page = dropped_tokens / group.page_tokens;
    const std::size_t end_page = divide_rounding_up(token_count, group.page_tokens);
    const std::size_t part_pages =
        std::max(divide_rounding_up(kPartTokens, group.page_tokens),
                 divide_rounding_up(end_page - first_page, kMaxPartCount));
    for (std::size_t begin = first_page; begin < end_page; begin += part_pages) {
      const std::size_t end = std::min(begin + part_pages, end_page);
      parts.push_back(
          {group_index, std::clamp(cached_tokens / group.page_tokens, begin, end), end});
    }
  }
  return parts;
}

std::size_t Layout::count_pages(std::size_t token_count, std::size_t cached_tokens) const {
  std::size_t page_count = 0;
  for (const Part& part : split_prompt(token_count, cached_tokens)) {
    page_count += part.count_pages();
  }
  return page_count;
}

std::vector<std::size_t> Layout::count_peak_pages(std::size_t token_count) const {
  std::vector<std::size_t> page_counts;
  for (const Group& group : groups) {
    // The engine allocates the next page before it drops the oldest one.
    const std::size_t max_tokens =
        group.retention == Retention::kAll
            ? token_count
            : std::max<std::size_t>(group.retention_tokens, 1) + group.page_tokens;
    page_counts.push_back(divide_rounding_up(std::min(token_count, max_tokens), group.page_tokens));
  }
  return page_counts;
}

}  // namespace kvhandoff::paged
