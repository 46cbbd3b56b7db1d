#pragma once

#include <bitset>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "roles/gateway/lists/judge_watch.hpp"
#include "roles/gateway/state/ledger.hpp"
#include "runtime/env.hpp"

namespace comove {

/// Keeps the catalog's judges and places up to date, for one leadership. A place is only advice on
/// who should work: the log takes a result from any judge, so a wrong one costs time and never an
/// answer. It weighs all views only when the judges or the settings change.
class Placer {
 public:
  /// Loads are evened out this often, and this long after a seal, when the results are out.
  static constexpr Duration kRound = 1s;
  static constexpr Duration kRoundAfterSeal = 400ms;
  /// A round looks at so many views in turn, and gives so many of them to judges that lack them.
  static constexpr std::size_t kViewsInRound = 512;
  static constexpr int kMovesInRound = 64;

  Placer(const Catalog& catalog, Instant now);

  /// Takes a message with a pulse.
  void take(const wire::ListMessage& message, Instant now);
  /// Takes a proposal that is being logged. It looks into it only later, when no screen waits.
  void take(std::string_view judge, const wire::ListResult& proposal, Instant now);

  /// Call it often. Returns the change that is due, if any.
  std::optional<wire::CatalogChange> poll(const Ledger& ledger, Instant now);

 private:
  struct View : placement::View {
    lists::Definition list;
    double estimate_us = 0;
    int measurements = 0;
    Instant defined_at;
    /// That, or when it got its judges.
    Instant changed_at;
  };
  using Views = std::map<std::string, View>;

  /// Since the last round.
  struct Tally {
    int seals = 0;
    int results = 0;
    int late = 0;
  };

  struct Win {
    InlineName view;
    InlineName judge;
    Instant sealed_at;               ///< Of the newest version then.
    std::optional<Duration> waited;  ///< Empty for history.
  };

  void tally_wins();
  void note_seal(Version version, Instant now);
  void count(const View& view, int sign);
  void estimate(View& view, const wire::Settings& settings);
  void end_round();
  void follow_judges(const Catalog& catalog, Instant now, wire::CatalogChange& change);
  void follow_views(const Ledger& ledger, Instant now);
  void mend(const std::vector<Views::iterator>& views, Instant now);
  void even_out(Instant now);
  void write_places(const Catalog& catalog, wire::CatalogChange& change);

  JudgeWatch watch_;
  /// Of the judges in `loads_`, sorted.
  std::vector<std::string> names_;
  placement::Loads loads_;
  Views views_;
  NameMap<View*> hashed_views_;  ///< The same, for each proposal.
  /// Those whose place the catalog may lack, and the last that a round has looked at.
  std::set<std::string> unwritten_;
  std::string looked_at_;
  std::optional<std::uint64_t> revision_;
  std::string settings_;

  /// The sums over the views that have been measured.
  double measured_us_ = 0;
  double estimated_us_ = 0;
  std::uint32_t cost_percent_ = 100;

  std::vector<Win> wins_;
  Tally tally_;
  std::bitset<8> late_rounds_;
  bool is_overloaded_ = false;
  Version sealed_;
  Instant sealed_at_;
  Instant began_at_;
  Instant next_round_;
};

}  // namespace comove
