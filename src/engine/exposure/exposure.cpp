#include "exposure/exposure.hpp"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <numeric>
#include <utility>

#include "figures/recent_move.hpp"
#include "view/digest.hpp"
#include "view/fit.hpp"
#include "wire/members.hpp"
#include "wire/sides.hpp"

namespace comove::risk {
namespace {

/// What a fit leaves of a series is rounding if its square is below this share of the series'.
constexpr double kRounding = 1e-20;

/// The last `length` sums of `horizon` steps in a row, less their mean.
std::vector<double> centred_periods(std::span<const double> steps, std::size_t length,
                                    std::size_t horizon) {
  std::vector<double> periods(length);
  for (std::size_t t = 0; t < length; ++t) {
    const auto until = steps.first(steps.size() - length + t + 1);
    const auto period = until.last(std::min(horizon, until.size()));
    periods[t] = std::reduce(period.begin(), period.end());
  }
  const double mean = std::reduce(periods.begin(), periods.end()) / static_cast<double>(length);
  for (double& x : periods) x -= mean;
  return periods;
}

void remove_fit(std::vector<double>& series, const std::vector<double>& market) {
  const double squares = dot(market, market);
  const double beta = squares > 0 ? dot(series, market) / squares : 0;
  for (std::size_t t = 0; t < series.size(); ++t) series[t] -= beta * market[t];
}

/// The deviation that the periods would have at the time of day of the last. Empty if the market is
/// closed then, or was in nearly all.
std::optional<double> deviation_now(std::span<const double> periods,
                                    std::span<const std::uint32_t> scales, std::size_t horizon) {
  double squares = 0;
  double usual = 0;
  std::size_t open = 0;
  for (std::size_t t = 0; t < periods.size(); ++t) {
    const auto until = scales.first(scales.size() - periods.size() + t + 1);
    usual = 0;
    for (const double scale : until.last(std::min(horizon, until.size()))) usual += scale * scale;
    if (usual == 0) continue;
    squares += periods[t] * periods[t] / usual;
    ++open;
  }
  if (usual == 0 || open < kPeriodsForAMove) return std::nullopt;
  return std::sqrt(usual * squares / static_cast<double>(open - 1));
}

/// The members of a falling side count as shorts.
PositionsPtr unit_of_each(const wire::Group& group) {
  Positions members;
  for (const std::string_view name : wire::members_of(group)) {
    members.push_back({symbol_key(name), wire::is_falling(group, members.size()) ? -1.0 : 1.0});
  }
  std::ranges::sort(members, {}, &Position::key);
  return std::make_shared<const Positions>(std::move(members));
}

}  // namespace

Stake total_of(const Positions& positions) {
  Stake total;
  for (const Position& position : positions) total.add(position);
  return total;
}

void GroupRisks::move_to(const wire::Result& result, HistoryPtr history, Factors factors) {
  result_ = &result;
  history_ = std::move(history);
  ranks_.clear();
  factors_ = factors ? std::move(factors) : std::make_shared<Factors::element_type>();
  factors_->resize(result.groups_size());
  absl::erase_if(series_, [&](const auto& each) {
    return std::ranges::count(result.groups(), each.first, &wire::Group::id) == 0;
  });
}

std::optional<std::size_t> GroupRisks::rank_of(std::uint64_t key) {
  if (ranks_.empty()) {
    for (std::size_t rank = 0; const wire::Group& group : result_->groups()) {
      for (const std::string_view name : wire::members_of(group)) ranks_[symbol_key(name)] = rank;
      ++rank;
    }
  }
  const auto found = ranks_.find(key);
  return found != ranks_.end() ? std::optional{found->second} : std::nullopt;
}

std::vector<Stake> GroupRisks::stakes(const Positions& positions) {
  std::vector<Stake> stakes(factors_->size());
  for (const Position& position : positions) {
    if (const auto rank = rank_of(position.key)) stakes[*rank].add(position);
  }
  stakes.push_back(total_of(positions));
  return stakes;
}

double GroupRisks::gain_per_sd(std::size_t rank, std::span<const double> gains) {
  return dot(factor(rank).weights, gains);
}

const GroupRisks::Factor& GroupRisks::factor(std::size_t rank) {
  std::optional<Factor>& known = (*factors_)[rank];
  if (known) return *known;
  Factor& factor = known.emplace(Factor{.weights = std::vector<double>(history_->length())});
  const wire::Group& group = result_->groups(static_cast<int>(rank));
  const std::size_t length = std::min<std::size_t>(result_->window(), history_->length());
  const std::size_t horizon = result_->horizon();
  std::vector<double> series =
      centred_periods(series_[group.id()].follow(history_, unit_of_each(group)), length, horizon);
  const double before = dot(series, series);
  if (result_->market_neutral()) {
    remove_fit(series, centred_periods(history_->market(), length, horizon));
  }
  const double squares = dot(series, series);
  if (squares <= kRounding * before) return factor;

  const auto freedom = static_cast<double>(length - 1);
  const double of_window = std::sqrt(squares / freedom);
  const std::optional<double> now =
      result_->move_days() > 0 ? deviation_now(series, history_->scales(), horizon) : std::nullopt;
  const double unit = kReturnUnit / wire::size_of(group);
  factor.deviation = {unit * now.value_or(of_window), unit * of_window,
                      now ? result_->move_days() : 0};
  // The beta to the group's series times its deviation, step by step.
  const double scale = kReturnUnit * now.value_or(of_window) / squares;
  for (std::size_t t = 0; t < length; ++t) {
    const auto until = std::span(factor.weights).first(history_->length() - length + t + 1);
    for (double& weight : until.last(std::min(horizon, until.size()))) weight += scale * series[t];
  }
  return factor;
}

}  // namespace comove::risk
