// Offers 64 MiB, prints the ticket, and publishes each block as it is computed.
// Run it as: source_example | loader_example
#include <kvhandoff/event_loop.h>
#include <kvhandoff/source.h>

#include <algorithm>
#include <future>
#include <iostream>
#include <vector>

int main() {
  const kvhandoff::BlockLayout layout{.block_bytes = 2 << 20, .total_bytes = 64 << 20};
  std::vector<std::byte> cache(layout.total_bytes);
  std::promise<bool> released;

  const auto runtime = kvhandoff::start_event_loop();
  kvhandoff::SourceOptions options;
  options.domain = {.host = "host/0", .pod = "pod/0"};
  kvhandoff::Source source(*runtime, options);
  {
    kvhandoff::Offer offer = source.create_offer(
        "request-1", /*attempt=*/0, layout,
        {.on_released = [&](bool delivered) { released.set_value(delivered); }});
    offer.attach(kvhandoff::BlockList(cache, layout.block_bytes));
    // The ticket goes out first, so that the transfer overlaps the computation.
    std::cout << offer.get_ticket().to_json() << std::endl;

    for (std::size_t index = 0; index < layout.get_block_count(); ++index) {
      std::ranges::fill(offer.get_blocks().get_block(index), static_cast<std::byte>(index));
      offer.publish((index + 1) * layout.block_bytes);
    }
  }  // A fully published offer stays readable without its handle.

  // Only now may `cache` be reused.
  const bool delivered = released.get_future().get();
  std::cerr << (delivered ? "delivered" : "not delivered") << '\n';
  return delivered ? 0 : 1;
}
