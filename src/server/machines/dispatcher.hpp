#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/archive.hpp"
#include "client/catalog_client.hpp"
#include "machines/reassign.hpp"
#include "monitoring/survey.hpp"

namespace comove::machines {

/// Watches the nodes and changes the assignment, while a gateway on its host leads the main log.
/// Each change has the last one for its condition, so two that think they may do no harm.
class Dispatcher {
 public:
  /// The references outlive this. `catalog` follows kPrefix.
  Dispatcher(Env& env, const Cluster& file, std::string host, CatalogClient& catalog);

 private:
  /// Since when a node has been silent, or ready, in every round.
  struct Streak {
    bool answered = false;
    bool ready = false;
    std::optional<Instant> since;
  };

  void start_round();
  void take(const std::vector<NodeReport>& reports);
  Findings weigh(const std::vector<NodeReport>& reports, const Assignment& assignment);
  void measure_market();

  Env& env_;
  /// With the log's settings, once the market has been measured.
  Cluster file_;
  std::string host_;
  CatalogClient& catalog_;
  bool leads_ = false;
  std::map<std::string, Streak> streaks_;
  std::optional<Instant> started_at_;
  /// The assignment at the start of the last round, in bytes.
  std::string followed_;
  /// The nodes that this round asks.
  Cluster asked_;
  std::unique_ptr<Survey> survey_;
  bool is_asking_ = false;
  std::uint32_t instruments_ = 0;
  std::optional<Instant> measured_at_;
  std::optional<Archive> archive_;
  Handle summary_;
  Handle step_;
  Handle change_;
  Handle timer_;
};

}  // namespace comove::machines
