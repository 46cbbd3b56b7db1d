// The part of Gains that decides which accounts are kept.
#include <algorithm>
#include <bit>
#include <utility>

#include "risk/gains/gains.hpp"

namespace comove::risk {
namespace {

constexpr std::chrono::seconds kDay = 24h;
constexpr std::size_t kMarksOfADay = kDay / 1min;

/// How long an account is kept after its last use: a day's, another live one, and any other.
constexpr Duration kDailyLife = 4 * kDay;
constexpr Duration kLiveLife = 10min;
constexpr Duration kShortLife = 1min;

/// Some time zone has its midnight then.
bool may_start_a_day(Version from) { return from.time_since_epoch() % 15min == 0s; }

}  // namespace

Gains::Key Gains::key_of(const Question& question, const Wanted& book) {
  return {question.is_live ? kLive : question.to,
          std::string{book.head->id()},
          created_in(book.head->entry, book.head->book),
          book.from,
          question.period,
          book.held};
}

bool Gains::open_accounts(const Question& question, Instant wanted_until) {
  const std::string& user = question.who.name;
  const Instant now = env_.now();
  std::vector<std::pair<Key, Entry>> lacking;
  std::size_t bytes = kPassBytes;
  Version from = question.to;
  for (const Wanted& book : question.books) {
    if (book.from >= question.to) continue;
    Key key = key_of(question, book);
    if (const auto known = entries_.find(key); known != entries_.end()) {
      known->second.used_at = now;
      known->second.wanted_until = std::max(known->second.wanted_until, wanted_until);
      continue;
    }
    std::size_t marks = key.period > 0s ? (question.to - book.from) / key.period : 0;
    if (question.is_live && key.period > 0s) marks = std::max(marks, kMarksOfADay);
    const std::size_t own = Account::bytes(book.head->book.size(), marks);
    lacking.emplace_back(std::move(key), Entry{.head = book.head,
                                               .user = user,
                                               .bytes = own,
                                               .used_at = now,
                                               .wanted_until = wanted_until});
    bytes += own;
    from = std::min(from, book.from);
  }
  if (lacking.empty()) return true;
  const std::size_t kept = entries_.size();
  if (!make_room(user, bytes)) return false;
  // What this question shares with a far heavier user may have gone too.
  const auto is_there = [&](const Wanted& book) {
    return book.from >= question.to || entries_.contains(key_of(question, book));
  };
  const bool has_dropped = entries_.size() < kept;
  const auto minutes = static_cast<std::uint64_t>((question.to - from) / 1min);
  const int length = 1 + static_cast<int>(std::bit_width(minutes));
  Pass& pass = unbegun_pass(lacking.front().first.to, length, user);
  for (auto& [key, entry] : lacking) add_entry(key, std::move(entry), pass);
  return !has_dropped || std::ranges::all_of(question.books, is_there);
}

Gains::Pass& Gains::unbegun_pass(Version to, int length, const std::string& user) {
  const auto pass = std::ranges::find_if(
      passes_, [&](const PassPtr& it) { return it->to == to && it->length == length && !it->at; });
  if (pass != passes_.end()) return **pass;
  kept_.add(user, kPassBytes);
  return *passes_.emplace_back(std::make_shared<Pass>(Pass{to, user, length}));
}

void Gains::add_entry(const Key& key, Entry entry, Pass& pass) {
  entry.account = std::make_shared<Account>(key.period);
  entry.pass = &pass;
  kept_.add(entry.user, entry.bytes);
  const auto [made, is_new] = entries_.emplace(key, std::move(entry));
  invariant(is_new, "a book has one account for a range");
  pass.entries.push_back(&*made);
}

bool Gains::make_room(const std::string& user, std::size_t bytes) {
  const Books::Count all = books_.count_of_all();
  const std::size_t day =
      all.books * Account::bytes(0, kMarksOfADay) + Account::bytes(all.positions, 0);
  const std::size_t most_of_one = std::max(2 * day + room_.of_one, bytes);
  const std::size_t most = std::max(2 * day + room_.of_all, bytes);
  shrink(user, most_of_one - bytes, true);
  if (kept_.of(user) + bytes > most_of_one) return false;

  // Those who have most give first, and what they wait for only to one who has far less.
  for (const bool spares_wanted : {true, false}) {
    if (kept_.of_all() + bytes <= most) break;
    std::vector<std::pair<std::size_t, std::string>> holders;
    for (const auto& [name, held] : kept_.by_user()) holders.emplace_back(held, name);
    std::ranges::sort(holders, std::greater{});
    for (const auto& [held, name] : holders) {
      if (kept_.of_all() + bytes <= most) break;
      if (!spares_wanted && held <= 2 * (kept_.of(user) + bytes)) break;
      shrink(name, held - std::min(held, kept_.of_all() + bytes - most), spares_wanted);
    }
  }
  return kept_.of_all() + bytes <= most;
}

void Gains::shrink(const std::string& user, std::size_t most, bool spares_wanted) {
  if (kept_.of(user) <= most) return;
  // One question's accounts were used at once, and go together. So does their pass, which may be
  // most of what they take.
  std::map<Instant, std::size_t> by_use;
  const auto may_go = [&, now = env_.now()](const Entry& entry) {
    return entry.user == user && (!spares_wanted || entry.wanted_until <= now);
  };
  for (const PassPtr& pass : passes_) {
    std::optional<Instant> last;
    for (const auto* each : pass->entries) {
      const Entry& entry = each->second;
      if (may_go(entry)) by_use[entry.used_at] += entry.bytes;
      last = std::max(last.value_or(entry.used_at), may_go(entry) ? entry.used_at : Instant::max());
    }
    if (pass->user == user && last && *last != Instant::max()) by_use[*last] += kPassBytes;
  }
  if (by_use.empty()) return;
  auto last = by_use.begin();
  for (std::size_t freed = last->second;
       freed < kept_.of(user) - most && std::next(last) != by_use.end();) {
    freed += (++last)->second;
  }
  drop([&](const auto& each) { return may_go(each.second) && each.second.used_at <= last->first; });
}

void Gains::tidy_up() {
  notice_rewinds();
  if (entries_.empty()) return;
  const Version newest = newest_();
  const auto is_daily = [&](const Key& key) {
    return key.to == kLive && key.held == 0 && key.period == 1min && may_start_a_day(key.from);
  };
  std::vector<std::pair<Key, Entry>> tomorrows;
  drop([&](const Entries::value_type& each) {
    const auto& [key, entry] = each;
    const bool is_sound = entry.state == Entry::State::kNew || entry.state == Entry::State::kOpen;
    const Duration life = !entry.pass->keeps_up ? kShortLife
                          : is_daily(key)       ? kDailyLife
                                                : kLiveLife;
    const bool is_going_on = env_.now() < entry.wanted_until + kShortLife;
    const HeadPtr present = books_.head_of(key.book);
    if (!is_sound || (env_.now() - entry.used_at > life && !is_going_on) || !present ||
        created_in(present->entry, present->book) != key.created_in) {
      return true;
    }
    if (!is_daily(key) || newest <= key.from + kDay) return false;
    tomorrows.emplace_back(
        key,
        Entry{.head = present, .user = entry.user, .bytes = entry.bytes, .used_at = entry.used_at});
    return true;
  });
  for (auto& [key, entry] : tomorrows) {
    key.from += (newest - 1s - key.from) / kDay * kDay;
    if (entries_.contains(key)) continue;
    Pass& pass = unbegun_pass(kLive, 0, entry.user);
    pass.keeps_up = true;
    add_entry(key, std::move(entry), pass);
  }
  wake();
  if (confirming_ || newest <= wanted_) return;
  confirming_ = catalog_.confirm([this, newest](bool is_current) {
    const Handle own = std::move(confirming_);
    if (is_current) wanted_ = std::max(wanted_, newest);
    wake();
  });
}

void Gains::drop(const std::function<bool(const Entries::value_type&)>& is_dropped) {
  std::vector<Key> keys;
  std::vector<std::shared_ptr<GainLedger>> swept;
  for (const PassPtr& pass : passes_) {
    const std::size_t dropped = std::erase_if(pass->entries, [&](const auto* each) {
      if (!is_dropped(*each)) return false;
      keys.push_back(each->first);
      return true;
    });
    const auto is_own = [&](const auto* each) { return each->second.user == pass->user; };
    if (dropped > 0 && std::ranges::none_of(pass->entries, is_own)) {
      kept_.remove(pass->user, kPassBytes);
      if (pass->entries.empty()) {
        pass->reading.reset();
      } else {
        kept_.add(pass->user = pass->entries.front()->second.user, kPassBytes);
      }
    }
    if (dropped > 0) swept.push_back(pass->ledger);
  }
  std::erase_if(passes_, [](const PassPtr& pass) { return pass->entries.empty(); });
  for (const Key& key : keys) {
    const auto gone = entries_.extract(key);
    kept_.remove(gone.mapped().user, gone.mapped().bytes);
  }
  for (const auto& ledger : swept) lane_->post([ledger] { ledger->sweep(); }, [] {});
}

}  // namespace comove::risk
