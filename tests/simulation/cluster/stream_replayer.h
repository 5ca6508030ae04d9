#pragma once

#include <optional>
#include <string>
#include <vector>

#include "backends/fake/fake_model.h"
#include "http/message.h"

namespace kvhandoff::simulation {

/// Records and replays one stream of a fake engine, as the plugin in vLLM's API server does. A
/// record is the end of a token's event, from its choices on. The engine skips the replayed tokens,
/// so unlike vLLM it takes no time for them.
class StreamReplayer {
 public:
  /// Returns nothing unless a gateway asks for records. Makes `request` skip the replayed tokens.
  [[nodiscard]] static std::optional<StreamReplayer> create(const model::ModelOptions& model,
                                                            http::Request& request);

  /// Takes whole events. It adds their records, and puts the replayed events before the first.
  void edit_events(std::string& events);
  /// Empty if nothing is replayed.
  [[nodiscard]] std::string_view get_last_record() const {
    return records_.empty() ? std::string_view() : records_.back();
  }

 private:
  /// The start of every event of the previous attempt, for an engine that sends no further token.
  std::string old_prefix_;
  std::vector<std::string> records_;
  bool has_started_ = false;
};

}  // namespace kvhandoff::simulation
