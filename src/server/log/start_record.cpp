#include "log/start_record.hpp"

#include <algorithm>
#include <string>

#include "log/raft/holdings.hpp"

namespace comove::log {
namespace {

constexpr const char* kFile = "retained";
constexpr Duration kRetryDelay = 1s;

bool has_limits(const wire::LogHoldings& holdings) {
  return !is_no_tighter(holdings.all(), {}) || !is_no_tighter(holdings.unmarked(), {});
}

}  // namespace

StartRecord::StartRecord(Env& env, const Config& config, Store& store)
    : env_(env), config_(config), store_(store) {
  store.archive().on_drop = [this] { save(); };
  const wire::LogHoldings now = describe_holdings(store, config);
  wire::LogHoldings then;
  if (!store.folder().load(kFile, then)) then.Clear();
  stored_ = {then.first_owed(), then.first(), then.first_marked(), then.first_kept()};
  for (const auto& gap : then.gaps()) stored_.gaps.insert({gap.first(), gap.last()});
  store.history().set_gaps(stored_.gaps);
  store.archive().set_first_owed(stored_.owed != 0 ? stored_.owed : infer_first_owed(then));
  store.halt_if_lost();
  const bool had_limits = has_limits(then);
  // Under looser limits, what was deleted is wanted back.
  if (is_no_tighter(then.all(), now.all())) {
    if (stored_.marked != 0) {
      store.history().note_dropped(std::min(stored_.marked, now.first_marked()) - 1);
    }
    if (had_limits && is_no_tighter(then.unmarked(), now.unmarked()) &&
        stored_.whole == now.first()) {
      store.archive().note_start_by_retention();
    }
  }
  if (stored_.denied == now.first_marked()) store.history().note_denied_before(stored_.denied);
}

/// For a folder of 0.6.0 or before, or one that has lost its record. `then` may be empty.
Index StartRecord::infer_first_owed(const wire::LogHoldings& then) const {
  const Index first = store_.base().index + 1;
  if (store_.members().seats() == 1) {
    // Releases before 0.6.0 deleted a segment first, and recorded that afterwards.
    const bool may_lag = store_.members().is_of_earlier_release() && has_limits(then);
    return then.first() == 0 || may_lag ? first : then.first();
  }
  const History& history = store_.history();
  const bool was_thinned = !history.empty() && history.extent().last >= store_.base().index;
  const bool had_limits = then.has_all() ? has_limits(then) : !config_.retention.keeps_all();
  if (store_.members().lineage().damaged_through() == 0) {
    // Only limits leave every voter without the same entries, or make one start afresh.
    const bool all_lack_them =
        then.first_kept() == store_.first_marked() || !store_.shelf().segments().empty();
    return was_thinned || had_limits || all_lack_them ? first : kOrigin.index + 1;
  }
  // A hole is the reason for the shelf, which no limit has reached yet.
  const Shelf::Stock& shelved = store_.shelf().segments();
  const Index kept = shelved.empty() ? first : std::min(first, shelved.front().first());
  return was_thinned || had_limits ? kept : kOrigin.index + 1;
}

bool StartRecord::has_lost_start() const {
  return store_.members().seats() == 1 && store_.archive().lacks_start();
}

StartRecord::Starts StartRecord::present() const {
  const Archive& archive = store_.archive();
  const History& history = store_.history();
  return {.owed = archive.first_owed(),
          .whole = archive.starts_by_retention() ? archive.base().index + 1 : 0,
          .marked = history.dropped() > kOrigin.index ? history.dropped() + 1 : 0,
          .denied = history.denied_before(),
          .gaps = history.gaps()};
}

void StartRecord::poll() {
  const bool is_due = present() != stored_ && saving_ == 0 && env_.now() >= retry_at_;
  if (is_due && !store_.is_blank()) save();
}

void StartRecord::save() {
  const Starts starts = present();
  wire::LogHoldings record = describe_holdings(store_, config_);
  record.clear_earlier();
  record.set_first(starts.whole);
  record.set_first_marked(starts.marked);
  record.set_first_kept(starts.denied);
  for (const Range range : starts.gaps) {
    wire::LogHoldings::Gap& gap = *record.add_gaps();
    gap.set_first(range.first);
    gap.set_last(range.last);
  }
  ++saving_;
  // Retention goes on if this fails, as it may be what makes room for it.
  attempt(
      store_.archive().upkeep_lane(),
      [&folder = store_.folder(), record] { folder.save(kFile, record); },
      [this, starts](const std::string& error) {
        --saving_;
        if (error.empty()) {
          stored_ = starts;
        } else {
          retry_at_ = env_.now() + kRetryDelay;
        }
      });
}

}  // namespace comove::log
