#include "library/transfer/receiver_group.h"

#include "unit/library/testbed.h"

namespace kvhandoff::simulation {
namespace {

class ReceiverGroupTest : public Testbed {
 protected:
  static Ticket create_ticket(std::uint8_t index) {
    Ticket ticket{.domain = {"host", "pod"}, .stripes = {{}}};
    ticket.stripes[0].capability.front() = static_cast<std::byte>(index);
    return ticket;
  }

  transfer::Receiver* find_receiver(std::uint8_t index) {
    transfer::Receiver* result = nullptr;
    group_.post_task(create_ticket(index), 0,
                     [&](transfer::Receiver& receiver, const Address&) { result = &receiver; });
    world_.run_for(1ms);
    return result;
  }

  transfer::Receiver* add_read(std::uint8_t index, std::size_t byte_count) {
    group_.add_read(create_ticket(index), 0, byte_count);
    return find_receiver(index);
  }

  Process& process_ = world_.start_process("consumer");
  transfer::ReceiverGroup group_{process_, {&process_, &process_}, 2, {}};
};

TEST_F(ReceiverGroupTest, ReadTakesTheConnectionWithTheFewestBytesAndKeepsIt) {
  const transfer::Receiver* first = add_read(1, 100);
  const transfer::Receiver* second = add_read(2, 60);
  EXPECT_NE(first, second);
  EXPECT_EQ(add_read(3, 60), second);
  EXPECT_EQ(add_read(4, 1), first);
  group_.remove_read(create_ticket(2), 0);
  EXPECT_EQ(add_read(5, 1), second);
  EXPECT_EQ(find_receiver(1), first);
  EXPECT_EQ(find_receiver(3), second);
}

TEST_F(ReceiverGroupTest, TwoReadsOfOneTicketShareAConnection) {
  add_read(1, 1);
  const transfer::Receiver* receiver = add_read(2, 100);
  EXPECT_EQ(add_read(2, 100), receiver);
  group_.remove_read(create_ticket(2), 0);
  EXPECT_EQ(find_receiver(2), receiver);
}

}  // namespace
}  // namespace kvhandoff::simulation
