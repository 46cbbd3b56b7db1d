#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "roles/gateway/state/ledger.hpp"
#include "runtime/env.hpp"

namespace comove {

/// The leader's watch over the judges of list views, for one leadership. It keeps the catalog's
/// judges and places up to date with their pulses. A place is only advice on who should work: the
/// log takes a result from any judge, so a wrong one costs time and never an answer.
class Placer {
 public:
  /// A judge that is silent for this long is lost.
  static constexpr Duration kSilence = 600ms;
  /// One that is behind for this long loses its views to others that have room.
  static constexpr Duration kSlowness = 2s;
  /// Loads are evened out this often, by so many moves.
  static constexpr Duration kRound = 1s;
  static constexpr int kMovesInRound = 64;

  Placer(const Catalog& catalog, Instant now);

  void take(const wire::ListPulse& pulse, const ListTable& book, Instant now);

  /// Call it often. Returns the change that is due, if any. It must be applied before the next
  /// call.
  std::optional<wire::CatalogChange> poll(const Ledger& ledger, Instant now);

 private:
  struct Judge {
    wire::ListJudge machine;
    Instant heard_at;
    Instant kept_up_at;
    bool is_far = false;
  };

  void note_losses(Instant now);
  void write_judges(const Catalog& catalog, wire::CatalogChange& change) const;
  void write_places(const Ledger& ledger, Instant now, int max_moves,
                    wire::CatalogChange& change) const;

  std::map<std::string, Judge> judges_;
  /// Smoothed, by view.
  std::map<std::string, double> measured_us_;
  bool has_news_ = true;
  std::uint64_t revision_ = 0;
  Instant polled_at_;
  Instant next_round_;
};

}  // namespace comove
