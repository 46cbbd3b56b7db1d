#include "risk/checking/closes.hpp"

#include <algorithm>
#include <array>

#include "usual/clock.hpp"
#include "wire/settings.hpp"

namespace comove::risk {
namespace {

using std::chrono::days;
using std::chrono::seconds;

constexpr std::array kDaysAgo{1, 2, 3, 4, 5, 6, 7, 14};
constexpr seconds kShortestClose = 20min;
/// A longer step has no time of day to speak of.
constexpr seconds kLongestStep = 15min;

/// How many of the newest steps are searched for the last move.
constexpr std::int64_t kMostStillSteps = 32;

bool has_moves(const wire::Step& step) { return !step.has_usual() || step.usual().size() != 0; }

/// How much later in UTC the market's hours are today than they were at that time. A time before
/// the days that `usual` names goes with the oldest of them.
seconds change_since(Version time, const wire::Usual& usual) {
  const auto& past = usual.past_days();
  const auto own = std::ranges::upper_bound(past, count(time - 16h));
  return seconds{own != past.end() ? usual::change_of_clocks(*own, usual.day()) : 0};
}

}  // namespace

bool is_weekend(Version time) {
  constexpr auto kIntoSession = 3h;
  const std::chrono::sys_days day{
      std::chrono::floor<days>((time + kIntoSession).time_since_epoch())};
  return std::chrono::weekday{day}.iso_encoding() > 5;
}

std::vector<EarlierDay> days_before(Version stop, const wire::Usual& usual) {
  std::vector<EarlierDay> earlier;
  for (const int each : kDaysAgo) {
    const days ago{each};
    earlier.push_back({ago, stop - ago - change_since(to_version(usual.day()) - ago, usual)});
  }
  return earlier;
}

std::optional<Version> usual_opening(Version stop, std::span<const EarlierDay> earlier,
                                     const wire::Usual& usual, seconds step) {
  if (step > kLongestStep) return std::nullopt;
  std::vector<seconds> daily;
  std::vector<seconds> weekly;
  std::size_t trading = 0;
  std::size_t later = 0;
  bool trades_at_weekends = false;
  for (const EarlierDay& day : earlier) {
    const seconds length = day.next + change_since(day.next, usual) - (stop - day.ago);
    if (day.went_on) {
      ++trading;
    } else if (day.was_open && length >= kShortestClose) {
      daily.push_back(length % days{1});
      later += day.outlasted ? 1 : 0;
      if (day.ago % days{7} == days{0}) weekly.push_back(length);
      trades_at_weekends |= is_weekend(day.next);
    }
  }
  // A feed that dies just before the close is earlier than nearly every close.
  if (4 * later >= 3 * daily.size()) return std::nullopt;
  if (weekly.size() == 2) return stop + std::ranges::min(weekly);
  if (daily.size() <= trading) return std::nullopt;
  std::ranges::sort(daily);
  Version opens = stop + daily[(daily.size() - 1) / 2];
  while (!trades_at_weekends && is_weekend(opens)) opens += days{1};
  return opens;
}

std::optional<Closes::Finding> Closes::latest(const wire::Settings& settings, Version newest) {
  const Duration age = asked_at_ ? env_.now() - *asked_at_ : Duration::max();
  if (!finding_ && age < kLifetime) {
    return age < kPatience ? std::nullopt : std::optional{Finding{}};
  }
  // Its caller asks again after a while, by when a market that trades has gone on.
  if (age < kPatience || (age < kLifetime && newest == newest_)) return finding_;
  queries_.clear();
  asked_at_ = env_.now();
  newest_ = newest;
  stop_ = newest;
  usual_.Clear();
  finding_.reset();
  const seconds step = wire::step_of(settings);
  // While a producer runs, steps go on for this long after its last quote.
  const seconds tail = (settings.max_gap() + 1) * step;
  const auto take = [this](const wire::Step& each) {
    if (has_moves(each)) stop_ = to_version(each.version());
    usual_ = each.usual();
  };
  const auto read_days = [this, step, tail](const std::optional<Error>& error) {
    if (error || stop_.time_since_epoch() <= days{kDaysAgo.back() + 1}) {
      finding_.emplace();
      return;
    }
    days_ = days_before(stop_, usual_);
    unanswered_ = 0;
    for (EarlierDay& day : days_) read_day(day, step, tail);
  };
  const Version from = newest - std::min(tail, kMostStillSteps * step);
  queries_.push_back(archive_.steps(from, newest, take, read_days, false));
  return std::nullopt;
}

void Closes::read_day(EarlierDay& day, seconds step, seconds tail) {
  const Version then = day.then;
  const Version limit = then + leeway(step);
  const auto read = [&](Version from, std::function<void(Version, bool)> take) {
    ++unanswered_;
    const auto each = [take = std::move(take)](const wire::Step& first) {
      take(to_version(first.version()), has_moves(first));
    };
    queries_.push_back(archive_.first_step(from, each, count_down(step)));
  };
  read(then - kLongestOverrun, [&day, limit](Version at, bool) { day.was_open = at <= limit; });
  read(then + 1s, [&day, limit](Version at, bool moves) { day.outlasted = moves && at <= limit; });
  read(limit + 1s,
       [&day, then](Version at, bool moves) { day.went_on = moves && at < then + kShortestClose; });
  read(limit + tail + 1s, [&day](Version at, bool) { day.next = at; });
}

Archive::Done Closes::count_down(seconds step) {
  return [this, step](const std::optional<Error>& error) {
    if (error) {
      finding_.emplace();
    } else if (--unanswered_ == 0) {
      finding_ = {stop_, usual_opening(stop_, days_, usual_, step)};
    }
  };
}

}  // namespace comove::risk
