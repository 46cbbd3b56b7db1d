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

FileExtents extents_of(const Store& store) {
  FileExtents files{.base = store.base().index};
  if (!store.history().empty()) files.history = store.history().extent();
  const Shelf::Stock& shelved = store.shelf().segments();
  if (!shelved.empty()) files.first_shelved = shelved.front().first();
  return files;
}

}  // namespace

wire::LogHoldings load_start_record(const Folder& folder) {
  wire::LogHoldings record;
  return folder.load(kFile, record) ? record : wire::LogHoldings{};
}

void save_start_record(const Folder& folder, const wire::LogHoldings& record) {
  folder.save(kFile, record);
}

Index first_owed(const wire::LogHoldings& then, const FileExtents& files, const Membership& members,
                 const Retention& retention) {
  if (then.first_owed() != 0) return then.first_owed();
  const Index first = files.base + 1;
  if (members.seats() == 1) {
    // Releases before 0.6.0 deleted a segment first, and recorded that afterwards.
    const bool may_lag = members.is_of_earlier_release() && has_limits(then);
    return then.first() == 0 || may_lag ? first : then.first();
  }
  const bool was_thinned = files.history && files.history->last >= files.base;
  const bool had_limits = then.has_all() ? has_limits(then) : !retention.keeps_all();
  if (members.lineage().damaged_through() == 0) {
    // Only limits leave every voter without the same entries, or make one start afresh.
    const Index first_marked = files.history ? std::min(first, files.history->first) : first;
    const bool all_lack_them = then.first_kept() == first_marked || files.first_shelved;
    return was_thinned || had_limits || all_lack_them ? first : kOrigin.index + 1;
  }
  // A hole is the reason for the shelf, which no limit has reached yet.
  const Index kept = std::min(first, files.first_shelved.value_or(first));
  return was_thinned || had_limits ? kept : kOrigin.index + 1;
}

StartRecord::StartRecord(Env& env, const Config& config, Store& store)
    : env_(env), config_(config), store_(store) {
  store.sealed_segments().on_drop = [this] { save(); };
  const wire::LogHoldings now = describe_holdings(store, config);
  const wire::LogHoldings then = load_start_record(store.folder());
  stored_ = {then.first_owed(), then.first(), then.first_marked(), then.first_kept()};
  for (const auto& gap : then.gaps()) stored_.gaps.insert({gap.first(), gap.last()});
  store.history().set_gaps(stored_.gaps);
  store.sealed_segments().set_first_owed(
      first_owed(then, extents_of(store), store.members(), config.retention));
  store.halt_if_lost();
  const bool had_limits = has_limits(then);
  // Under looser limits, what was deleted is wanted back.
  if (is_no_tighter(then.all(), now.all())) {
    if (stored_.marked != 0) {
      store.history().note_dropped(std::min(stored_.marked, now.first_marked()) - 1);
    }
    if (had_limits && is_no_tighter(then.unmarked(), now.unmarked()) &&
        stored_.whole == now.first()) {
      store.sealed_segments().note_start_by_retention();
    }
  }
  if (stored_.denied == now.first_marked()) store.history().note_denied_before(stored_.denied);
}

bool StartRecord::has_lost_start() const {
  return store_.members().seats() == 1 && store_.sealed_segments().lacks_start();
}

StartRecord::Starts StartRecord::present() const {
  const SealedSegments& sealed = store_.sealed_segments();
  const HistoryFiles& history = store_.history();
  return {.owed = sealed.first_owed(),
          .whole = sealed.starts_by_retention() ? sealed.base().index + 1 : 0,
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
      store_.sealed_segments().upkeep_lane(),
      [&folder = store_.folder(), record] { save_start_record(folder, record); },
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
