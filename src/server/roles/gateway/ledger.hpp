#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "comove/archive.pb.h"
#include "comove/record.pb.h"
#include "events/omissions.hpp"
#include "roles/gateway/batch_quotes.hpp"
#include "roles/gateway/bookkeeper.hpp"
#include "roles/gateway/gap_book.hpp"
#include "roles/gateway/lines.hpp"
#include "roles/gateway/result_book.hpp"
#include "roles/gateway/sites/site_book.hpp"
#include "roles/gateway/twins/twin_book.hpp"

namespace comove {

/// The log's streams of marks, keyed by version.
inline const std::string kStepStream = "step";
/// A site's prices are keyed by their numbers instead.
inline const std::string kPriceStream = "prices";
inline std::string result_stream(const std::string& view) { return "result/" + view; }

/// All that the log's records add up to. It depends on nothing else, so every replica has the same.
/// Records are checked before they are logged, and applying one cannot fail.
class Ledger {
 public:
  Ledger() = default;
  /// Throws Error for a checkpoint in a newer format.
  explicit Ledger(std::string_view checkpoint);
  std::string checkpoint() const;

  /// From now on, apply() leaves booking quotes and checking seals to a lane. See Bookkeeper.
  void use_lane(Env& env) { keeper_.use_lane(env); }

  /// Throws Error for a record in a newer format. `unpacked` are its quotes, if they are at hand.
  /// Returns the record as wire::parse_outline() does.
  wire::Record apply_encoded(std::string_view payload, const std::optional<BatchQuotes>& unpacked);

  /// The same for any record but a seal. Both leave the record of an early result empty.
  void apply(wire::Record& record, const std::optional<BatchQuotes>& unpacked = {});

  /// For the leader, which has the quotes unpacked already.
  void apply(const wire::QuotesRecord& record, const BatchQuotes& quotes);

  /// For the leader: the two halves of a seal, as in PriceBook.
  void begin_seal(Version version, std::span<const std::string> missing_lines, UnixNanos sealed_at,
                  std::uint32_t slot_limit, wire::Step& step);
  void finish_seal(const wire::Step& step, wire::Trail& trail) {
    keeper_.stepper().book().finish_seal(step, trail);
  }

  /// For the leader, whose next record must list the symbol as new.
  SymbolId intern(std::string_view symbol) {
    return keeper_.stepper().book().symbols().intern(symbol);
  }

  /// False until the first record, which holds the settings. Until then there is no book.
  bool is_started() const { return settings_.has_value(); }
  /// It waits for the lane, if there is one. The next two never do.
  const PriceBook& book() const { return keeper_.stepper().book(); }
  const wire::Settings& settings() const { return *settings_; }
  Version sealed() const { return sealed_; }
  /// Whether one of the newest steps since the checkpoint has that `seal_id`.
  bool has_seal(std::uint64_t id) const;
  void note_seal_id(std::uint64_t id);
  std::uint64_t settings_serial() const { return settings_serial_; }
  wire::Head head() const;
  /// Adds those of each view.
  void list_omissions(google::protobuf::RepeatedPtrField<wire::Omissions>& listed) const;

  const Lines& lines() const { return lines_; }
  const wire::LineState* find_line(std::string_view name) const { return lines_.find(name); }
  /// How many records of runs it has applied since its checkpoint.
  std::uint64_t run_serial() const { return run_serial_; }

  const TwinBook& twins() const { return twins_; }
  /// The earliest time of a quote that could change the newest version's windows.
  UnixNanos affected_since() const;

  const ResultBook& results() const { return results_; }
  const GapBook& gaps() const { return gaps_; }
  /// Empty unless this is the log of a site.
  const SiteBook& site() const { return site_; }

 private:
  void start_run(const wire::RunRecord& record);
  void name_holes(wire::Step& step) const;
  void take_quotes(const wire::QuotesRecord& record, const BatchQuotes& quotes);
  void note_quotes(const wire::QuotesRecord& record, const BatchQuotes& quotes);
  void note_seal(wire::Step step);

  Bookkeeper keeper_;
  /// These two are as in the book.
  std::optional<wire::Settings> settings_;
  Version sealed_;
  std::deque<std::uint64_t> seal_ids_;
  Lines lines_;
  TwinBook twins_;
  ResultBook results_;
  GapBook gaps_;
  std::map<std::string, events::Omissions> omissions_;  ///< By view.
  SiteBook site_;
  /// How far back each of the newest committed steps reaches, for as long as they are `in_turn`.
  std::deque<std::int64_t> in_turn_reaches_;
  std::uint64_t settings_serial_ = 0;
  std::uint64_t run_serial_ = 0;
};

}  // namespace comove
