#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace kvhandoff::serving {

using Labels = std::vector<std::pair<std::string, std::string>>;

struct Gauge {
  /// Without the "kvhandoff_" prefix.
  std::string_view name;
  std::string_view help;
  double value = 0;
  Labels labels{};
};

/// What a node's main function and its admin endpoints need from the role that it runs. Construct,
/// use and destroy a role on its runtime's thread.
class Role {
 public:
  virtual ~Role() = default;
  [[nodiscard]] virtual bool is_ready() const = 0;
  /// False while the role's engine is stalled, which a restart may repair.
  [[nodiscard]] virtual bool is_healthy() const { return true; }
  [[nodiscard]] virtual std::vector<Gauge> get_gauges() const = 0;
  /// Asks routers for no more work, and keeps serving what it has.
  virtual void start_drain() = 0;
  /// Whether the process can exit without harm to a request. Poll it after `start_drain`.
  [[nodiscard]] virtual bool is_drained() const = 0;
};

}  // namespace kvhandoff::serving
