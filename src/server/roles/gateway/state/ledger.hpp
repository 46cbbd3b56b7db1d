#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.hpp"
#include "comove/archive.pb.h"
#include "comove/record.pb.h"
#include "roles/gateway/lists/list_table.hpp"
#include "roles/gateway/sites/site_table.hpp"
#include "roles/gateway/state/gap_table.hpp"
#include "roles/gateway/state/late_table.hpp"
#include "roles/gateway/state/lines.hpp"
#include "roles/gateway/state/price_keeper.hpp"
#include "roles/gateway/state/result_table.hpp"
#include "roles/gateway/state/turn_table.hpp"
#include "roles/gateway/twins/twin_table.hpp"
#include "usual/clock.hpp"

namespace comove {

/// The log's streams of marks, keyed by version.
inline const std::string kStepStream = "step";
/// A site's prices are keyed by their numbers instead.
inline const std::string kPriceStream = "prices";
/// Changes to the catalog are keyed by their revisions, and so are kept as long as history is.
inline const std::string kCatalogStream = "catalog";
inline std::string result_stream(const std::string& view) { return "result/" + view; }

/// All that the log's records add up to. It depends on nothing else, so every replica has the same.
/// Records are checked before they are logged, and applying one cannot fail.
class Ledger {
 public:
  Ledger() = default;
  /// Throws Error for a checkpoint in a newer format.
  explicit Ledger(std::string_view checkpoint);
  std::string checkpoint() const;
  /// False only while it has more than budget.hpp allows, which earlier formats could admit.
  bool fits_checkpoint() const;
  /// What it holds for the versions that are not sealed, each byte counted `weight` times.
  std::size_t open_bytes() const { return (book().open_bytes() + site_.bytes()) * weight_; }
  /// Lets a small market reach the bounds of budget.hpp. It is no part of the state.
  void set_weight(std::size_t weight) { weight_ = weight; }

  /// From now on, apply() leaves booking quotes and checking seals to a lane. See PriceKeeper.
  void use_lane(Env& env) { keeper_.use_lane(env); }

  /// Throws Error for a record in a newer format. `unpacked` are its quotes, if they are at hand.
  void apply(const wire::Record& record, std::optional<QuoteBatch> unpacked = {});

  /// The same for a record of quotes, which need not be packed yet.
  void apply(const wire::QuotesRecord& record, const QuoteBatch& quotes);

  /// The same for a record with a change to the catalog, whose effect has been worked out.
  void apply_decided(const wire::Record& record, Catalog::Effect effect);

  /// For the leader: seals a version, and returns the step for its record.
  wire::Step seal(Version version, std::span<const std::string> missing_lines, UnixNanos sealed_at,
                  std::uint32_t slot_limit = 0, wire::Trail* trail = nullptr, bool in_turn = false);

  /// For the leader, whose next record must list the symbol as new.
  SymbolId intern(std::string_view symbol) {
    return keeper_.stepper().book().symbols().intern(symbol);
  }

  /// False until the first record, which holds the settings. Until then there is no book.
  bool is_started() const { return settings_.has_value(); }
  /// It waits for the lane, if there is one, so it is not for what is done at every batch.
  const PriceTable& book() const { return keeper_.stepper().book(); }
  /// These tell exactly what the book would. A leader's wait for the lane only near the limit.
  const SymbolTable& symbols() const { return keeper_.symbols(); }
  std::optional<Version> first_open() const { return keeper_.open_at_most().first; }
  Version last_open() const { return keeper_.open_at_most().last; }
  bool has_open_prices_over(std::size_t limit) const;
  bool has_open_windows_over(std::size_t limit) const;
  bool has_open_bytes_over(std::size_t limit) const;
  bool is_crowded() const;

  const wire::Settings& settings() const { return *settings_; }
  Version sealed() const { return sealed_; }
  /// The log's active format: that of its newest record. Checkpoints and all rules go by it.
  std::uint32_t format() const { return format_; }
  std::uint64_t settings_serial() const { return settings_serial_; }
  /// The last index of the damage for which cursors have been cleared, or 0.
  std::uint64_t void_cursors() const { return void_cursors_; }
  wire::Head head() const;

  const Lines& lines() const { return lines_; }
  const wire::LineState* find_line(std::string_view name) const { return lines_.find(name); }
  /// How many records of runs it has applied since its checkpoint.
  std::uint64_t run_serial() const { return run_serial_; }
  /// The same for records that have a cursor.
  std::uint64_t cursors() const { return cursors_; }

  const TwinTable& twins() const { return twins_; }
  /// The earliest time of a quote that could change the newest version's windows.
  UnixNanos affected_since() const;

  const Catalog& catalog() const { return catalog_; }
  /// The effect of the last change to it that was applied.
  const Catalog::Effect& catalog_update() const { return catalog_update_; }

  const ListTable& lists() const { return lists_; }
  const ResultTable& results() const { return results_; }
  const TurnTable& turns() const { return turns_; }
  const GapTable& gaps() const { return gaps_; }
  /// Empty unless this is the log of a site.
  const SiteTable& site() const { return site_; }
  /// What each other log has last claimed, by the line that stands for it. At a site there is only
  /// the main log's, under empty text.
  const std::map<std::string, wire::LineClaims>& claims() const { return claims_; }
  /// How many records of claims it has applied since its checkpoint.
  std::uint64_t claims_serial() const { return claims_serial_; }

 private:
  void start_run(const wire::RunRecord& record);
  void name_holes(wire::Step& step) const;
  void note_seal(wire::Step step, std::uint32_t format);
  void note_gaps(const wire::Step& step);
  void note_misses(wire::Step& step);

  std::uint32_t format_ = wire::kFirstActiveFormat;
  PriceKeeper keeper_;
  /// These two are as in the book.
  std::optional<wire::Settings> settings_;
  Version sealed_;
  Lines lines_;
  TwinTable twins_;
  ResultTable results_;
  TurnTable turns_;
  GapTable gaps_;
  LateTable late_;
  usual::Clock clock_;
  SiteTable site_;
  std::map<std::string, wire::LineClaims> claims_;
  Catalog catalog_;
  Catalog::Effect catalog_update_;
  ListTable lists_;
  std::size_t weight_ = 1;
  /// How far back each of the newest committed steps reaches, for as long as they are `in_turn`.
  std::deque<std::int64_t> in_turn_reaches_;
  std::uint64_t settings_serial_ = 0;
  std::uint64_t void_cursors_ = 0;
  std::uint64_t run_serial_ = 0;
  std::uint64_t cursors_ = 0;
  std::uint64_t claims_serial_ = 0;
};

}  // namespace comove
