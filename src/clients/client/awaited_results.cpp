#include "client/awaited_results.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "client/blocking.hpp"
#include "client/lacking_results.hpp"
#include "client/result_watch.hpp"
#include "market/prices.hpp"
#include "market/quote_codec.hpp"
#include "system/system_env.hpp"

namespace comove {
namespace {

/// History that comes after its versions were sealed gives them no result.
void require_quotes_in(const Cluster& cluster, Version version) {
  SystemEnv env{cluster.credentials};
  Archive archive{env, cluster, "feed"};
  const auto check = [&](const wire::Step& next) {
    if (next.previous() >= count(version) || next.version() == count(version)) return;
    throw Error(
        "the quotes are stored, but some came after their versions were sealed, so version {} "
        "has no result",
        count(version));
  };
  await_query(
      env, [&](Archive::Done done) { return archive.first_step(version, check, std::move(done)); });
}

}  // namespace

void AwaitedResults::note(std::span<const Quote> quotes, std::chrono::seconds step) {
  for (const Quote& quote : quotes) unplaced_.emplace_back(quote.time, is_live_);
  if (step == 0s) return;
  const UnixNanos open_from = first_version(std::chrono::system_clock::now(), {}, step) - step;
  for (const auto& [time, is_live] : unplaced_) {
    if (time < kEarliestStamp || time >= open_from) continue;
    oldest_ = std::min(oldest_, time);
    newest_ = std::max(newest_, time);
    if (is_live) continue;
    history_until_ = newest_;
    if (time >= noted_ || time < noted_ - step) {
      noted_ = first_version(time, {}, step);
      note_in_history(noted_);
    }
  }
  unplaced_.clear();
}

void AwaitedResults::note_in_history(Version version) {
  if (!history_.empty() && version < *history_.rbegin()) {
    behind_.insert(version);
    return;
  }
  // Strays from before the history, as any line may have, are only late quotes.
  if (behind_.size() == 1 && *behind_.begin() < *history_.begin()) behind_.clear();
  history_.merge(behind_);
  behind_.clear();
  history_.insert(history_.end(), version);
}

void AwaitedResults::wait(const Cluster& cluster, std::chrono::seconds step, bool has_late_quotes) {
  note({}, step);
  if (oldest_ > newest_ || !ResultWatch::is_allowed(cluster)) return;
  const Version first = first_version(oldest_, {}, step);
  const Version last = first_version(newest_, {}, step);
  const Version last_of_history = first_version(history_until_, {}, step);
  ResultWatch results(cluster);
  results.wait_for(first, last);
  history_.merge(behind_);
  if (has_late_quotes && !history_.empty()) {
    require_quotes_in(cluster, *history_.begin());
    require_quotes_in(cluster, last_of_history);
  }
  const auto check_gap = [&](Version after, Version until) {
    const auto own = history_.upper_bound(after);
    if (has_late_quotes && own != history_.end() && *own <= until) require_quotes_in(cluster, *own);
  };
  require_no_jump(cluster, results.views_at(last), first, last_of_history, check_gap);
  if (const auto jump = results.list_jump(first, last_of_history)) throw Error(*jump);
}

}  // namespace comove
