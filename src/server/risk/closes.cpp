#include "risk/closes.hpp"

#include <algorithm>
#include <array>

#include "wire/settings.hpp"

namespace comove::risk {
namespace {

using std::chrono::days;
using std::chrono::seconds;

constexpr std::array kDaysAgo{1, 2, 3, 4, 5, 6, 7, 14};
/// A closing auction, or the last stragglers, may take this much longer than on another day.
constexpr seconds kLongestOverrun = 15min;
constexpr seconds kShortestClose = 20min;
/// A longer step has no time of day to speak of.
constexpr seconds kLongestStep = 15min;

Version last_move_in(const wire::Result& result, std::int64_t max_gap) {
  const std::int64_t step = result.step_s();
  if (!result.closed()) return to_version(result.version() - result.unmoved_steps() * step);
  // It repeats an earlier window. A few instruments may have gone on trading since.
  const std::int64_t open = result.before_night() != 0 ? result.before_night() : result.follows();
  if (result.version() - open <= (max_gap + 1) * step) return to_version(open);
  return to_version(result.version() - (result.no_quotes() ? max_gap * step : 0));
}

bool is_weekend(Version time) {
  const std::chrono::sys_days day{std::chrono::floor<days>(time.time_since_epoch())};
  return std::chrono::weekday{day}.iso_encoding() > 5;
}

}  // namespace

std::optional<Version> usual_opening(Version stop, std::span<const EarlierDay> earlier,
                                     seconds step) {
  // A session that opens late on a Sunday in UTC is a Monday's.
  constexpr auto kIntoSession = 3h;
  if (step > kLongestStep) return std::nullopt;
  std::vector<seconds> daily;
  std::vector<seconds> weekly;
  std::size_t trading = 0;
  bool trades_at_weekends = false;
  for (const EarlierDay& day : earlier) {
    const Version then = stop - day.ago;
    const seconds length = day.next - then;
    if (day.last_move > then + leeway(step)) {
      ++trading;
    } else if (day.last_move >= then - kLongestOverrun && length >= kShortestClose) {
      daily.push_back(length % days{1});
      if (day.ago % days{7} == days{0}) weekly.push_back(length);
      trades_at_weekends |= is_weekend(day.next + kIntoSession);
    }
  }
  if (weekly.size() == 2) return stop + std::ranges::min(weekly);
  if (daily.size() <= trading) return std::nullopt;
  std::ranges::sort(daily);
  Version opens = stop + daily[(daily.size() - 1) / 2];
  while (!trades_at_weekends && is_weekend(opens + kIntoSession)) opens += days{1};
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
  stop_ = {};
  finding_.reset();
  queries_.push_back(archive_.newest_result(
      settings.views(0).name(), newest,
      [this, max_gap = settings.max_gap()](const wire::Result& result) {
        stop_ = last_move_in(result, max_gap);
      },
      [this, settings](const std::optional<Error>& error) {
        if (error || stop_.time_since_epoch() < days{kDaysAgo.back()}) {
          finding_.emplace();
        } else {
          read_days(settings);
        }
      }));
  return std::nullopt;
}

void Closes::read_days(const wire::Settings& settings) {
  const seconds step = wire::step_of(settings);
  const std::string& view = settings.views(0).name();
  const std::int64_t max_gap = settings.max_gap();
  days_.assign(kDaysAgo.size(), {});
  unanswered_ = 2 * std::ssize(kDaysAgo);
  for (std::size_t at = 0; at < days_.size(); ++at) {
    EarlierDay& day = days_[at];
    day.ago = days{kDaysAgo.at(at)};
    // Results go on for max_gap steps after the last quote.
    const Version after = stop_ - day.ago + leeway(step) + (max_gap + 2) * step;
    queries_.push_back(archive_.newest_result(
        view, after,
        [&day, max_gap](const wire::Result& result) {
          day.last_move = last_move_in(result, max_gap);
        },
        count_down(step)));
    queries_.push_back(archive_.first_result(
        view, after + 1s,
        [&day](const wire::Result& result) { day.next = to_version(result.version()); },
        count_down(step)));
  }
}

Archive::Done Closes::count_down(seconds step) {
  return [this, step](const std::optional<Error>& error) {
    if (error) {
      finding_.emplace();
    } else if (--unanswered_ == 0) {
      finding_ = {stop_, usual_opening(stop_, days_, step)};
    }
  };
}

}  // namespace comove::risk
