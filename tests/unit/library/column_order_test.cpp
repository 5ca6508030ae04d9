// Offers whose blocks become final column by column.
#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr std::size_t kRowCount = 5;
constexpr std::size_t kColumnCount = 4;
constexpr std::size_t kColumnBytes = kRowCount * kBlockBytes;
constexpr BlockLayout kTableLayout{kBlockBytes, kColumnCount* kColumnBytes};

class Columns : public Testbed {
 protected:
  Columns() : Testbed({.max_delay = 1ms, .split_probability = 0.3}) {
    offer_.offer = rank_.source->create_offer(
        ticket_, {.on_released = [this](bool delivered) { offer_.releases.push_back(delivered); }},
        std::nullopt, order_);
    offer_.offer->attach({memory_, kBlockBytes});
  }

  /// Each column gets its bytes only now, so a block that is sent too early is wrong.
  void publish_column(std::size_t position) {
    for (std::size_t row = 0; row < kRowCount; ++row) {
      const std::size_t index = row * kColumnCount + order_.at(position);
      fill_blocks({offer_.offer->get_blocks().get_block(index), kBlockBytes}, index + 1);
    }
    offer_.offer->publish((position + 1) * kColumnBytes);
    world_.run_for(100ms);
  }

  TestLoad& start_load(ColumnOrder order, std::size_t first_row = 0) {
    return consumer_.start_load(
        ticket_, {.first_block_index = first_row * kColumnCount,
                  .column_order = std::move(order),
                  .on_columns = [this](std::size_t count) { column_counts_.push_back(count); }});
  }

  void expect_delivery(const TestLoad& load, std::size_t first_row = 0) {
    EXPECT_TRUE(load.has_succeeded());
    const std::string content = copy_bytes({memory_, kBlockBytes});
    EXPECT_TRUE(load.content == content.substr(first_row * kColumnCount * kBlockBytes));
    offer_.offer.reset();
    world_.run_for(10ms);
    EXPECT_THAT(offer_.releases, ElementsAre(true));
  }

  Rank& rank_ = start_rank();
  Consumer& consumer_ = start_consumer();
  const ColumnOrder order_{2, 0, 3, 1};
  std::vector<std::byte> memory_{kTableLayout.total_bytes};
  Ticket ticket_ = Ticket::create(rank_.source->get_endpoint(), "request", 1, kTableLayout);
  TestOffer& offer_ = rank_.offers.emplace_back();
  std::vector<std::size_t> column_counts_;
};

class ColumnsFromRow : public Columns, public testing::WithParamInterface<std::size_t> {};

TEST_P(ColumnsFromRow, EachColumnArrivesWhenItIsPublished) {
  const TestLoad& load = start_load(order_, GetParam());
  for (std::size_t position = 0; position < kColumnCount; ++position) {
    EXPECT_EQ(column_counts_.size(), position);
    publish_column(position);
  }
  EXPECT_THAT(column_counts_, ElementsAre(1, 2, 3));
  expect_delivery(load, GetParam());
}

TEST_P(ColumnsFromRow, LoadWithoutAnOrderWaitsForAllColumns) {
  const TestLoad& load = start_load({}, GetParam());
  for (std::size_t position = 0; position < kColumnCount; ++position) {
    EXPECT_EQ(consumer_.loader->get_progress(load.id).value().received_bytes, 0);
    publish_column(position);
  }
  expect_delivery(load, GetParam());
}

INSTANTIATE_TEST_SUITE_P(Columns, ColumnsFromRow, testing::Values(0, 2, kRowCount - 1));

TEST_F(Columns, LoadWithAnotherOrderWaitsForAllColumns) {
  const TestLoad& load = start_load({2, 0, 1, 3});
  for (std::size_t position = 0; position < kColumnCount; ++position) publish_column(position);
  EXPECT_THAT(column_counts_, IsEmpty());
  expect_delivery(load);
}

TEST_F(Columns, OfferWithoutAnOrderArrivesByRow) {
  const TestOffer& offer = rank_.publish_offer(kTableLayout);
  ticket_ = offer.ticket;
  const TestLoad& load = start_load(order_);
  wait_for_load(load);
  EXPECT_TRUE(load.has_succeeded() && load.content == offer.content);
  EXPECT_THAT(column_counts_, IsEmpty());
}

TEST_F(Columns, PartOfAColumnIsNotSent) {
  const TestLoad& load = start_load(order_);
  offer_.offer->publish(kColumnBytes - 1);
  world_.run_for(100ms);
  EXPECT_EQ(consumer_.loader->get_progress(load.id).value().received_bytes, 0);
}

TEST_F(Columns, EachColumnRestartsTheStallTimeout) {
  const TestLoad& load = start_load(order_);
  rank_.report_progress_for(1min);
  for (std::size_t position = 0; position < kColumnCount; ++position) {
    world_.run_for(position == 0 ? 5s : 1500ms);
    publish_column(position);
  }
  expect_delivery(load);
}

TEST_F(Columns, ProgressOnOtherWorkDoesNotKeepALoadThatHasAColumn) {
  const TestLoad& load = start_load(order_);
  rank_.report_progress_for(1min);
  publish_column(0);
  EXPECT_LE(wait_for_load(load), 1900ms);
  EXPECT_EQ(load.fallback_reason, FallbackReason::kStalled);
}

TEST_F(Columns, EngineThatHangsBetweenColumnsIsAStall) {
  const TestLoad& load = start_load(order_);
  publish_column(0);
  EXPECT_LE(wait_for_load(load), 1900ms);
  EXPECT_EQ(load.fallback_reason, FallbackReason::kStalled);
}

TEST_F(Columns, BlockThatChangesAfterItsPublicationIsNotReported) {
  publish_column(0);
  memory_[order_[0] * kBlockBytes] ^= std::byte{1};
  const TestLoad& load = start_load(order_);
  wait_for_load(load);
  EXPECT_EQ(load.fallback_reason, FallbackReason::kChecksumMismatch);
  EXPECT_THAT(column_counts_, IsEmpty());
}

TEST_F(Columns, InvalidOrdersAreRefused) {
  const Ticket ticket = Ticket::create(rank_.source->get_endpoint(), "other", 1, kTableLayout);
  const auto create_offer = [&](const ColumnOrder& order) {
    return rank_.source->create_offer(ticket, {}, std::nullopt, order);
  };
  const auto start_invalid_load = [&](const ColumnOrder& order, std::size_t first_block_index) {
    const std::span destination = std::span(memory_).subspan(first_block_index * kBlockBytes);
    consumer_.loader->start_load(ticket, {destination, kBlockBytes},
                                 {.first_block_index = first_block_index, .column_order = order},
                                 {});
  };
  for (const ColumnOrder& order : {ColumnOrder{0, 0}, {0, 2}, {0, 1, 2}}) {
    EXPECT_THROW(create_offer(order), std::invalid_argument);
    EXPECT_THROW(start_invalid_load(order, 0), std::invalid_argument);
  }
  EXPECT_THROW(start_invalid_load(order_, 1), std::invalid_argument);
  EXPECT_THROW(create_offer(order_).attach(rank_.pool.allocate(kTableLayout.total_bytes).value()),
               std::invalid_argument);
}

}  // namespace
}  // namespace kvhandoff::simulation
