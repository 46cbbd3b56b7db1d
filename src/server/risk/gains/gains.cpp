#include "risk/gains/gains.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace comove::risk {
namespace {

/// A stretch of steps ends once it has this many returns. Each step counts as a few more.
constexpr std::size_t kStretchReturns = 4 << 20;
constexpr std::size_t kStepWeight = 256;
/// A pass that is far behind reads trades this far ahead.
constexpr std::chrono::seconds kTradesAhead = 30min;
/// A pass that is further behind holds up no other.
constexpr std::chrono::seconds kNear = 1min;
/// Of the passes that have far to go: how many of one length are begun, and how many of all are at
/// a stretch.
constexpr std::ptrdiff_t kMostUnderWay = 3;
constexpr std::ptrdiff_t kMostStretches = 4;

constexpr Duration kTidyPeriod = 10s;
constexpr Duration kRetryPause = 200ms;
/// A user's next answer waits while the lane has answers of theirs about so many bytes of accounts.
/// One of that size also waits while it has so many users' such.
constexpr std::size_t kHeavyWriting = 2 << 20;
constexpr std::ptrdiff_t kMostHeavyWriters = 4;
/// Work goes on unasked for so many times as long as its question has waited, within these bounds.
/// So it outlasts an answer of "ask again", but not a caller who hangs up at once.
constexpr int kCredit = 4;
constexpr Duration kLeastCredit = 2s;
constexpr Duration kMostCredit = 1min;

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

Gains::Status Gains::ask(Question& question, Reader read, std::function<void()> done) {
  notice_rewinds();
  const Instant now = env_.now();
  const std::string& user = question.who.name;
  if (!question.since) question.since = now;
  if (question.is_live) wanted_ = std::max(wanted_, question.to);
  wake();
  const Instant wanted_until =
      now + std::clamp(kCredit * (now - *question.since), kLeastCredit, kMostCredit);
  if (writing_.of(user) >= kHeavyWriting || !open_accounts(question, wanted_until)) {
    return Status::kComing;
  }

  const auto rows = std::make_shared<std::vector<Row>>();
  std::vector<Entry*> used;
  Pass* pass = nullptr;
  bool is_coming = false;
  std::size_t bytes = 0;
  for (const Wanted& book : question.books) {
    Row& row = rows->emplace_back(Row{book.head, book.from});
    bytes += Account::bytes(book.head->book.size(), 0);
    if (book.from >= question.to) {
      const Version to = question.is_live || book.held != 0 ? kLive : question.to;
      const Books::Found found = books_.shown_to(question.who, book.head, to);
      row.unopened = found.revision;
      is_coming |= found.is_coming;
      continue;
    }
    Entry& entry = *used.emplace_back(&entries_.at(key_of(question, book)));
    if (entry.state == Entry::State::kStepsGone) return Status::kStepsGone;
    if (entry.state == Entry::State::kLost) continue;
    is_coming |= entry.pass->at < question.to || (pass != nullptr && pass != entry.pass);
    pass = entry.pass;
    pass->wanted_until = std::max(pass->wanted_until, wanted_until);
    row.account = entry.account;
  }
  const auto is_heavy = [](const auto& each) { return each.second >= kHeavyWriting; };
  if (is_coming || (bytes >= kHeavyWriting &&
                    std::ranges::count_if(writing_.by_user(), is_heavy) >= kMostHeavyWriters)) {
    return Status::kComing;
  }

  for (Entry* entry : used) entry->wanted_until = now;
  if (pass != nullptr && question.is_live) pass->keeps_up = true;
  const auto ledger = pass != nullptr ? pass->ledger : std::make_shared<GainLedger>();
  const Version at = pass != nullptr ? pass->at.value_or(question.to) : question.to;
  writing_.add(user, bytes);
  lane_->post([=, read = std::move(read)] { read(*ledger, *rows, at); },
              [this, user, bytes, done = std::move(done)] {
                writing_.remove(user, bytes);
                done();
                on_news_();
              });
  return Status::kReady;
}

void Gains::notice_rewinds() {
  const std::uint64_t rewinds = catalog_.rewinds() + archive_.changes_of_history();
  if (std::exchange(rewinds_, rewinds) == rewinds) return;
  drop([](const auto&) { return true; });
  confirming_.reset();
  wanted_ = goal_ = {};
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
  begin_passes();
  give_turns();
  for (const PassPtr& pass : passes_) {
    if (!pass->at || pass->reading) continue;
    if (!pass->until && *pass->at < target_of(*pass) && !needs_turns(*pass) &&
        (pass->keeps_up || env_.now() < pass->wanted_until)) {
      read_stretch(*pass, target_of(*pass));
    } else if (pass->until && !pass->is_on_lane) {
      bool is_whole = true;
      for (auto* entry : pass->entries) is_whole &= gather(entry->first, entry->second, *pass);
      if (is_whole) hand_over(pass);
    }
  }
}

Version Gains::target_of(const Pass& pass) const { return pass.to == kLive ? goal_ : pass.to; }

bool Gains::needs_turns(const Pass& pass) const {
  return pass.at && !pass.keeps_up && env_.now() < pass.wanted_until &&
         target_of(pass) - *pass.at > (pass.to == kLive ? kNear : 0s);
}

void Gains::begin_passes() {
  for (const PassPtr& pass : passes_) {
    if (pass->at || (!pass->keeps_up && env_.now() >= pass->wanted_until)) continue;
    std::ptrdiff_t alike = 0;
    for (const PassPtr& other : passes_) {
      if (other->length != pass->length || !needs_turns(*other)) continue;
      alike += other->user == pass->user ? kMostUnderWay : 1;
    }
    if (alike >= kMostUnderWay) continue;
    pass->at = Version::max();
    for (const auto* entry : pass->entries) pass->at = std::min(*pass->at, entry->first.from);
  }
}

void Gains::give_turns() {
  std::vector<Pass*> waiting;
  std::ptrdiff_t busy = 0;
  for (const PassPtr& pass : passes_) {
    if (!needs_turns(*pass)) continue;
    if (pass->until || pass->reading) {
      ++busy;
    } else {
      waiting.push_back(pass.get());
    }
  }
  std::erase_if(turns_, [&](const std::string& user) { return kept_.of(user) == 0; });
  for (; busy < kMostStretches && !waiting.empty(); ++busy) {
    const auto next = std::ranges::min_element(waiting, {}, [&](const Pass* pass) {
      const auto place = std::ranges::find(turns_, pass->user);
      return std::pair{place == turns_.end() ? -1 : place - turns_.begin(), pass->length};
    });
    Pass& pass = **next;
    waiting.erase(next);
    std::erase(turns_, pass.user);
    turns_.push_back(pass.user);
    read_stretch(pass, target_of(pass));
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
    (*larger)->keeps_up |= (*pass)->keeps_up;
    (*larger)->wanted_until = std::max((*larger)->wanted_until, (*pass)->wanted_until);
    (*pass)->reading.reset();
    kept_.remove((*pass)->user, kPassBytes);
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

}  // namespace comove::risk
