#include "risk/checking/trading_hours.hpp"

#include <algorithm>
#include <memory>
#include <utility>

#include "risk/checking/closes.hpp"
#include "wire/versions.hpp"

namespace comove::risk {
namespace {

using std::chrono::days;
using std::chrono::seconds;

constexpr Duration kKeptTime = 3min;
constexpr int kStepsOfADay = 6;

}  // namespace

TradingHours::TradingHours(Env& env, const Cluster& cluster, std::string_view name)
    : env_(env), archive_(env, cluster, name, Closes::kPatience) {}

Archive::Done TradingHours::count_down(Probe& probe) {
  return [&probe](const std::optional<Error>& error) {
    probe.has_failed |= error.has_value();
    --probe.unanswered;
  };
}

std::optional<TradingHours::Finding> TradingHours::at(Version time, Version newest, seconds step) {
  std::erase_if(probes_,
                [&](const auto& it) { return env_.now() > it.second.asked_at + kKeptTime; });
  time = wire::floor_version(time, kGrain) + kGrain;
  const auto [place, is_new] = probes_.try_emplace(time, Probe{env_.now()});
  Probe& probe = place->second;
  if (is_new) {
    const auto take = [&probe](const wire::Step& each) { probe.usual = each.usual(); };
    const auto read = [=, this, &probe](const std::optional<Error>& error) {
      if (!error) read_days(time, step, probe);
      count_down(probe)(error);
    };
    probe.queries.push_back(archive_.first_step(newest, take, read));
  }
  if (probe.unanswered > 0 && env_.now() < probe.asked_at + Closes::kPatience) return std::nullopt;
  const auto known = std::ranges::count_if(probe.days, &Day::is_known);
  const auto trading = std::ranges::count_if(probe.days, &Day::has_traded);
  if (probe.unanswered > 0 || probe.has_failed || known == 0) return Finding{};
  Version next = to_version(probe.usual.day());
  while (next <= time || is_weekend(next)) next += days{1};
  return Finding{2 * trading >= known ? Usually::kOpen : Usually::kClosed, next};
}

void TradingHours::read_days(Version time, seconds step, Probe& probe) {
  if (probe.usual.day() == 0) return;
  for (const EarlierDay& earlier : days_before(time, probe.usual)) {
    const Version then = earlier.then;
    if (then <= Version{} || is_weekend(then) != is_weekend(time)) continue;
    Day& day = probe.days.emplace_back();
    const auto note_start = [&day, then](const wire::Step& first) {
      day.is_known = first.previous() != 0 && to_version(first.previous()) < then;
    };
    const auto count_all = [=, this, &day, &probe](const std::optional<Error>& error) {
      if (error || !day.is_known) return count_down(probe)(error);
      read_day(then, step, day, probe);
    };
    ++probe.unanswered;
    probe.queries.push_back(archive_.first_step(then, note_start, count_all));
  }
}

/// Prices may all come together, between which nothing moves. Such a day must have traded both
/// before and after that time, or an opening would be seen early and a close late.
void TradingHours::read_day(Version then, seconds step, Day& day, Probe& probe) {
  const Version end = then + kStepsOfADay * step;
  const auto look_back = [=, this, &day, &probe](Sample later) {
    if (!later.is_trading()) return count_down(probe)({});
    read_sample(then - kLongestStillness, then, probe, [&day, &probe](Sample earlier) {
      day.has_traded = earlier.is_trading();
      count_down(probe)({});
    });
  };
  read_sample(then, end, probe, [=, this, &day, &probe](Sample own) {
    day.has_traded = own.is_trading();
    if (own.open + own.with_few_moves > 0 || end >= then + kLongestStillness) {
      return count_down(probe)({});
    }
    read_sample(end, then + kLongestStillness, probe, look_back);
  });
}

void TradingHours::read_sample(Version from, Version end, Probe& probe,
                               std::function<void(Sample)> take) {
  const auto sample = std::make_shared<Sample>();
  const auto count = [sample](const wire::Step& each) {
    sample->open += each.usual().size() != 0 ? 1 : 0;
    sample->with_few_moves += each.after_hours() ? 1 : 0;
  };
  const auto done = [sample, &probe, take = std::move(take)](const std::optional<Error>& error) {
    error ? count_down(probe)(error) : take(*sample);
  };
  probe.queries.push_back(archive_.steps(from, end - 1s, count, done, false));
}

}  // namespace comove::risk
