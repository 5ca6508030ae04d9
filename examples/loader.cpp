// Loads the ticket on standard input into its own memory.
// Run it as: source_example | loader_example
#include <kvhandoff/event_loop.h>
#include <kvhandoff/loader.h>

#include <future>
#include <iostream>
#include <string>
#include <vector>

int main() {
  std::string json;
  std::getline(std::cin, json);
  const auto ticket = kvhandoff::Ticket::from_json(json);
  std::vector<std::byte> cache(ticket.layout.total_bytes);
  std::promise<kvhandoff::LoadResult> done;

  const auto runtime = kvhandoff::start_event_loop();
  kvhandoff::Loader loader(*runtime);
  loader.start_load(ticket, kvhandoff::BlockList(cache, ticket.layout.block_bytes), {},
                    [&](kvhandoff::LoadResult result) { done.set_value(std::move(result)); });

  if (const auto reason = done.get_future().get().fallback_reason) {
    // An engine would now prefill the request itself, and may reuse `cache` for that.
    std::cout << "fall back: " << kvhandoff::to_string(*reason) << '\n';
    return 1;
  }
  std::cout << "loaded " << cache.size() << " bytes, the last of which is "
            << static_cast<int>(cache.back()) << '\n';
}
