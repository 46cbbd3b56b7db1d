#include "log/start_record.hpp"

#include <algorithm>
#include <string>

#include "log/raft/holdings.hpp"

namespace comove::log {
namespace {

constexpr const char* kFile = "retained";
constexpr Duration kRetryDelay = 1s;

}  // namespace

StartRecord::StartRecord(Env& env, const Config& config, Store& store)
    : env_(env), config_(config), store_(store) {
  store.archive().on_drop = [this] {
    if (store_.members().seats() == 1) save();
  };
  wire::LogHoldings then;
  if (!store.folder().load(kFile, then)) return;
  stored_ = {then.first(), then.first_marked(), then.first_kept()};
  const wire::LogHoldings now = describe_holdings(store, config);
  const bool had_limits = !is_no_tighter(then.all(), {}) || !is_no_tighter(then.unmarked(), {});
  // Earlier releases deleted a segment first, and recorded that afterwards.
  if (store.members().seats() == 1 && store.members().is_of_earlier_release() && had_limits) {
    stored_.whole = 0;
  }
  if (has_lost_start()) store.note_lost(store.base().index);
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

bool StartRecord::has_lost_start() const {
  return store_.members().seats() == 1 && first_whole() <= store_.base().index;
}

Index StartRecord::first_whole() const {
  const Index first = store_.base().index + 1;
  if (store_.archive().starts_by_retention()) return first;
  if (store_.members().seats() > 1) return 0;
  return stored_.whole == 0 ? first : std::min(stored_.whole, first);
}

StartRecord::Starts StartRecord::present() const {
  const History& history = store_.history();
  return {.whole = first_whole(),
          .marked = history.dropped() > kOrigin.index ? history.dropped() + 1 : 0,
          .denied = history.denied_before()};
}

void StartRecord::poll() {
  const bool is_due = present() != stored_ && saving_ == 0 && env_.now() >= retry_at_;
  if (is_due && !store_.is_blank()) save();
}

void StartRecord::save() {
  const Starts starts = present();
  wire::LogHoldings record = describe_holdings(store_, config_);
  record.set_first(starts.whole);
  record.set_first_marked(starts.marked);
  record.set_first_kept(starts.denied);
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
