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
  wire::LogHoldings then;
  if (!store.folder().load(kFile, then)) return;
  stored_ = {then.first(), then.first_marked(), then.first_kept()};
  const wire::LogHoldings now = describe_holdings(store, config);
  const bool had_limits = !is_no_tighter(then.all(), {}) || !is_no_tighter(then.unmarked(), {});
  if (keeps_only_copy() && had_limits) {
    stored_.whole = 0;  // So that the record is made anew, without them.
  } else if (keeps_only_copy() && stored_.whole != 0 && stored_.whole < now.first()) {
    store.note_segment(store.base().index, true);
  }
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

bool StartRecord::keeps_only_copy() const {
  return store_.members().seats() == 1 && config_.retention.keeps_all() &&
         store_.archive().last() != kOrigin;
}

Index StartRecord::first_whole() const {
  const Index first = store_.base().index + 1;
  if (keeps_only_copy()) return stored_.whole == 0 ? first : std::min(stored_.whole, first);
  return store_.archive().starts_by_retention() ? first : 0;
}

StartRecord::Starts StartRecord::present() const {
  const History& history = store_.history();
  return {.whole = first_whole(),
          .marked = history.dropped() > kOrigin.index ? history.dropped() + 1 : 0,
          .denied = history.denied_before()};
}

void StartRecord::poll() {
  const Starts starts = present();
  if (starts == stored_ || is_saving_ || env_.now() < retry_at_) return;
  wire::LogHoldings record = describe_holdings(store_, config_);
  record.set_first(starts.whole);
  record.set_first_marked(starts.marked);
  record.set_first_kept(starts.denied);
  is_saving_ = true;
  // Retention does not wait for this, as it may be what makes room for it.
  attempt(
      store_.archive().upkeep_lane(),
      [&folder = store_.folder(), record] { folder.save(kFile, record); },
      [this, starts](const std::string& error) {
        is_saving_ = false;
        if (error.empty()) {
          stored_ = starts;
        } else {
          retry_at_ = env_.now() + kRetryDelay;
        }
      });
}

}  // namespace comove::log
