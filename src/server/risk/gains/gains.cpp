#include "risk/gains/gains.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace comove::risk {
namespace {

constexpr Version kLive = Version::max();
constexpr std::chrono::seconds kDay = 24h;

/// A stretch of steps ends once it has this many returns. Each step counts as a few more.
constexpr std::size_t kStretchReturns = 4 << 20;
constexpr std::size_t kStepWeight = 256;
/// A pass that is far behind reads trades this far ahead.
constexpr std::chrono::seconds kTradesAhead = 30min;
/// A pass that is further behind holds up no other.
constexpr std::chrono::seconds kNear = 1min;
/// Of the passes that are far behind or about the past.
constexpr std::ptrdiff_t kMostUnderWay = 3;

constexpr Duration kTidyPeriod = 10s;
constexpr Duration kRetryPause = 200ms;
/// How long an account is kept after its last use: a day's, another live one, and any other.
constexpr Duration kDailyLife = 4 * kDay;
constexpr Duration kLiveLife = 10min;
constexpr Duration kShortLife = 1min;

/// Some time zone has its midnight then.
bool may_start_a_day(Version from) { return from.time_since_epoch() % 15min == 0s; }

/// What the ledger is told between two steps.
struct Booking {
  NewValue trade;
  AccountPtr account;
  /// If it is set, the account opens with it, and the trade has only its version.
  RevisionPtr opening;
};

void add_up(GainLedger& ledger, std::span<const wire::Step> steps, std::vector<Booking>& bookings) {
  std::ranges::stable_sort(bookings, {}, [](const Booking& it) { return it.trade.after; });
  auto next = bookings.begin();
  const auto book_before = [&](Version version) {
    for (; next != bookings.end() && next->trade.after < version; ++next) {
      next->opening ? ledger.open(next->account, next->opening->positions)
                    : ledger.trade(*next->account, next->trade.key, next->trade.value);
    }
  };
  for (const wire::Step& step : steps) {
    book_before(to_version(step.version()));
    ledger.take(step);
  }
  book_before(Version::max());
}

}  // namespace

Gains::Gains(Env& env, const Cluster& cluster, const std::string& name, CatalogClient& catalog,
             Books& books, std::function<Version()> newest, std::function<void()> on_news)
    : env_(env),
      catalog_(catalog),
      books_(books),
      newest_(std::move(newest)),
      on_news_(std::move(on_news)),
      archive_(env, cluster, name),
      timer_(env.every(kTidyPeriod, [this] { tidy_up(); })),
      lane_(env.make_lane("gains")) {}

Gains::Status Gains::ask(const Question& question, Reader read, std::function<void()> done) {
  notice_rewinds();
  const Version to = question.is_live ? kLive : question.to;
  if (question.is_live) wanted_ = std::max(wanted_, question.to);
  wake();

  const auto rows = std::make_shared<std::vector<Row>>();
  const bool has_no_pass_left = !question.is_live && passes_.size() >= kMostPasses;
  Pass* pass = nullptr;
  bool is_coming = false;
  for (const auto& [head, from, held] : question.books) {
    Row& row = rows->emplace_back(Row{head, from});
    if (from >= question.to) {
      const Books::Found found = books_.at(head, held != 0 ? kLive : to);
      row.unopened = found.revision;
      is_coming |= found.is_coming;
      continue;
    }
    const Key key{to,   std::string{head->id()}, created_in(head->entry, head->book),
                  from, question.period,         held};
    auto known = entries_.find(key);
    if (known == entries_.end() && (has_no_pass_left || positions_ > kMostPositions))
      return Status::kFull;
    Entry& entry = known != entries_.end() ? known->second : entry_for(key, head);
    entry.used_at = env_.now();
    if (entry.state == Entry::State::kStepsGone) return Status::kStepsGone;
    if (entry.state == Entry::State::kLost) continue;
    is_coming |= entry.pass->at < question.to || (pass != nullptr && pass != entry.pass);
    pass = entry.pass;
    row.account = entry.account;
  }
  if (is_coming) return Status::kComing;

  const auto ledger = pass != nullptr ? pass->ledger : std::make_shared<GainLedger>();
  const Version at = pass != nullptr ? pass->at.value_or(question.to) : question.to;
  lane_->post([=, read = std::move(read)] { read(*ledger, *rows, at); }, std::move(done));
  return Status::kReady;
}

void Gains::notice_rewinds() {
  const std::uint64_t rewinds = catalog_.rewinds() + archive_.changes_of_history();
  if (std::exchange(rewinds_, rewinds) == rewinds) return;
  drop([](const auto&) { return true; });
  confirming_.reset();
  wanted_ = goal_ = {};
}

Gains::Entry& Gains::entry_for(const Key& key, const HeadPtr& head) {
  const auto is_unbegun = [&](const PassPtr& it) { return it->to == key.to && !it->at; };
  auto pass = std::ranges::find_if(passes_, is_unbegun);
  if (pass == passes_.end()) pass = passes_.insert(pass, std::make_shared<Pass>(Pass{key.to}));
  auto& made = *entries_
                    .emplace(key, Entry{head, std::make_shared<Account>(key.period), pass->get(),
                                        env_.now()})
                    .first;
  (*pass)->entries.push_back(&made);
  positions_ += head->book.size();
  return made.second;
}

void Gains::wake() {
  if (waking_) return;
  waking_ = env_.after(0s, [this] {
    const Handle own = std::move(waking_);
    work();
  });
}

void Gains::work() {
  join_passes();
  const auto nears_goal = [&](const PassPtr& it) {
    return it->to == kLive && it->until == goal_ && goal_ - *it->at <= kNear;
  };
  if (std::ranges::none_of(passes_, nears_goal)) goal_ = wanted_;
  const auto target_of = [&](const Pass& pass) { return pass.to == kLive ? goal_ : pass.to; };
  // The first of the live ones only keeps up.
  auto under_way = std::ranges::count_if(
      passes_, [&](const PassPtr& it) { return it->at && (it->to == kLive || it->at < it->to); });
  for (const PassPtr& pass : passes_) {
    if (!pass->at && under_way++ <= kMostUnderWay) {
      pass->at = Version::max();
      for (const auto* entry : pass->entries) pass->at = std::min(*pass->at, entry->first.from);
    }
    if (!pass->at || pass->reading) continue;
    if (!pass->until && *pass->at < target_of(*pass)) {
      read_stretch(*pass, target_of(*pass));
    } else if (pass->until && !pass->is_on_lane) {
      bool is_whole = true;
      for (auto* entry : pass->entries) is_whole &= gather(entry->first, entry->second, *pass);
      if (is_whole) hand_over(pass);
    }
  }
}

void Gains::join_passes() {
  for (auto pass = passes_.begin(); pass != passes_.end();) {
    const auto meets = [&](const PassPtr& it) {
      return it != *pass && it->to == (*pass)->to && it->at && it->at == (*pass)->at &&
             it->entries.size() >= (*pass)->entries.size();
    };
    const auto larger = std::ranges::find_if(passes_, meets);
    if (larger == passes_.end()) {
      ++pass;
      continue;
    }
    for (auto* entry : (*pass)->entries) {
      entry->second.pass = larger->get();
      (*larger)->entries.push_back(entry);
    }
    lane_->post([into = (*larger)->ledger, from = (*pass)->ledger] { into->absorb(*from); },
                on_news_);
    (*pass)->reading.reset();
    pass = passes_.erase(pass);
  }
}

void Gains::read_stretch(Pass& pass, Version target) {
  pass.until = target;
  const auto finish = [this, &pass](Version until) {
    const Handle own = std::move(pass.reading);
    pass.until = until;
    wake();
  };
  const auto take = [=, &pass, returns = std::size_t{0}](wire::Step& step) mutable {
    const Version version = to_version(step.version());
    const Version known = pass.steps.empty() ? *pass.at : to_version(pass.steps.back().version());
    if (const Version previous = to_version(step.previous()); previous > known) {
      // Only the first step of a new query is sure to name all its slots.
      if (known != pass.at || std::exchange(pass.last_step, {}) != Version{}) return finish(known);
      pass.gone_until = previous;
    }
    if (version > target) return finish(target);
    returns += kStepWeight + step.returns_size() + step.unslotted_returns_size();
    pass.steps.push_back(std::move(step));
    if (version == target || returns >= kStretchReturns) finish(version);
  };
  // The gateway has failed, or has yet to learn of the target.
  const auto cut_short = [=, this, &pass](const std::optional<Error>&) {
    if (!pass.steps.empty()) return finish(to_version(pass.steps.back().version()));
    pass.reading = env_.after(kRetryPause, [this, &pass] {
      const Handle own = std::move(pass.reading);
      pass.until.reset();
      wake();
    });
  };
  pass.reading =
      archive_.steps(*pass.at + 1s, Version::max(), take, cut_short, pass.last_step == Version{});
}

bool Gains::gather(const Key& key, Entry& entry, const Pass& pass) {
  using State = Entry::State;
  const Version until = pass.until.value();
  if (key.from < pass.gone_until) entry.state = State::kStepsGone;
  if (key.from >= until || entry.state == State::kLost || entry.state == State::kStepsGone)
    return true;
  if (entry.state == State::kNew && !entry.opening) {
    const auto [revision, is_coming] = books_.at(entry.head, key.held != 0 ? kLive : key.from + 1s);
    if (is_coming) return false;
    entry.opening = revision;
    entry.traded_until = key.held != 0 ? kLive : key.from + 1s;
    if (!revision) {
      entry.state = State::kLost;
      return true;
    }
  }
  if (entry.traded_until >= until) return true;
  const Version ahead = std::min(until + kTradesAhead, key.to == kLive ? goal_ : key.to);
  const Books::Changes found = books_.changes(entry.head, entry.traded_until, ahead);
  if (found.is_coming) return false;
  if (found.is_lost) entry.state = State::kLost;
  for (const Books::Change& it : found.changes)
    entry.trades.push_back({it.after, it.key, it.value});
  entry.traded_until = ahead;
  return true;
}

void Gains::hand_over(const PassPtr& pass) {
  const Version until = *std::exchange(pass->until, std::nullopt);
  const auto bookings = std::make_shared<std::vector<Booking>>();
  for (auto* each : pass->entries) {
    auto& [key, entry] = *each;
    if (entry.state == Entry::State::kNew && entry.opening) {
      bookings->push_back({{key.from}, entry.account, std::move(entry.opening)});
      entry.state = Entry::State::kOpen;
    }
    for (; entry.state == Entry::State::kOpen && !entry.trades.empty() &&
           entry.trades.front().after < until;
         entry.trades.pop_front()) {
      bookings->push_back({entry.trades.front(), entry.account});
    }
  }
  pass->at = until;
  pass->gone_until = {};
  if (!pass->steps.empty()) pass->last_step = to_version(pass->steps.back().version());
  pass->is_on_lane = true;
  const auto steps = std::make_shared<std::vector<wire::Step>>(std::exchange(pass->steps, {}));
  const auto is_sound = std::make_shared<bool>(true);
  lane_->post(
      [steps, bookings, is_sound, ledger = pass->ledger] {
        try {
          add_up(*ledger, *steps, *bookings);
        } catch (const Error& error) {
          spdlog::warn("gains are added up anew: {}", error.what());
          *is_sound = false;
        }
        // They are freed here, and not on the node's own thread.
        steps->clear();
        bookings->clear();
      },
      [this, pass, is_sound] {
        if (!*is_sound) drop([](const auto&) { return true; });
        pass->is_on_lane = false;
        wake();
      });
  wake();
  on_news_();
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
    const Duration life = key.to != kLive || positions_ > kRoom ? kShortLife
                          : is_daily(key)                       ? kDailyLife
                                                                : kLiveLife;
    const HeadPtr present = books_.head_of(key.book);
    if (!is_sound || env_.now() - entry.used_at > life || !present ||
        created_in(present->entry, present->book) != key.created_in) {
      return true;
    }
    if (!is_daily(key) || newest <= key.from + kDay) return false;
    tomorrows.emplace_back(key, Entry{.head = present, .used_at = entry.used_at});
    return true;
  });
  for (auto& [key, entry] : tomorrows) {
    key.from += (newest - 1s - key.from) / kDay * kDay;
    if (!entries_.contains(key)) entry_for(key, entry.head).used_at = entry.used_at;
  }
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
    if (pass->entries.empty()) pass->reading.reset();
    if (dropped > 0) swept.push_back(pass->ledger);
  }
  std::erase_if(passes_, [](const PassPtr& pass) { return pass->entries.empty(); });
  for (const Key& key : keys) positions_ -= entries_.extract(key).mapped().head->book.size();
  for (const auto& ledger : swept) lane_->post([ledger] { ledger->sweep(); }, [] {});
}

}  // namespace comove::risk
