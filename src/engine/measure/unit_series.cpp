#include "measure/unit_series.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <numeric>
#include <utility>

namespace comove {
namespace {

/// A residual in floats has passed through at most this many roundings, of 2^-24 each, of series
/// that are no longer than the slot's returns.
constexpr double kFloatError = 16 * 0x1p-24;
/// Returns that are longer than their residual by more than this factor are left unrounded.
constexpr double kMostCancellation = 32;

constexpr std::size_t kTaskSlots = 512;
/// The mean of this many of a set's series points the same way as that of all.
constexpr std::size_t kMeanSample = 128;

std::size_t count_tasks(std::size_t slots) { return (slots + kTaskSlots - 1) / kTaskSlots; }

/// Makes `series` row `row` of `packed`.
void pack_row(const std::int16_t* series, std::size_t row, auto& packed) {
  for (std::size_t t = 0; t < packed.size(); ++t) {
    std::memcpy(&packed[t][row], series + 2 * t, sizeof packed[t][row]);
  }
}

}  // namespace

void UnitSeries::move_to(WindowPtr window, Crew& crew) {
  const Vertex slots = window->instruments();
  if (slots < forms_.size()) *this = {};
  const std::size_t most_steps = window->length();
  series_.move_to(std::move(window), most_steps, crew);
  series_.keep_last_steps(0);
  units_.grow(series_.tiles() * kTile * series_.stride() * sizeof(std::int16_t));
  forms_.resize(slots);
  std::swap(leaving_, oldest_);
  leaving_.resize(leaving_.empty() ? 0 : slots);
  entering_.resize(slots);
  oldest_.resize(slots);

  // In the order of the ring, and 0 in its padding.
  std::vector<float> constant(series_.stride());
  std::vector<float> direction(series_.stride());
  const std::vector<double> market = market_direction(series_.window());
  for (std::size_t t = 0; t < market.size(); ++t) {
    constant[t] = static_cast<float>(1 / std::sqrt(static_cast<double>(market.size())));
    direction[series_.index(t)] = static_cast<float>(market[t]);
  }
  const std::size_t first_place = series_.index(0);
  const std::size_t last_place = series_.index(market.size() - 1);
  std::vector<float> errors(count_tasks(slots) + 1);
  crew.for_each(count_tasks(slots), [&](std::size_t task) {
    float error = 0;
    for (Vertex v = task * kTaskSlots; v < std::min<std::size_t>(slots, (task + 1) * kTaskSlots);
         ++v) {
      error = std::max(error,
                       round_slot(v, {.constant = constant.data(), .direction = direction.data()}));
      oldest_[v] = of(v)[first_place];
      entering_[v] = of(v)[last_place];
    }
    errors[task] = error;
  });

  // Each rounded series is the true one plus one of length `error` at most. By the Cauchy-Schwarz
  // inequality, this bounds what those add to a product.
  const double error = std::ranges::max(errors);
  const double doubt = 2 * kLength * error + error * error + 2;
  const double bar = kLength * kLength * series_.window().threshold_e4() / 1e4;
  low_ = static_cast<std::int32_t>(bar - doubt);
  high_ = static_cast<std::int32_t>(bar + doubt);
}

/// Returns a bound on the length of the difference from the slot's true series.
float UnitSeries::round_slot(Vertex v, kernel::Fit fit) {
  std::int16_t* const out = units_.as<std::int16_t>() + v * series_.stride();
  const Loading& x = series_.loading(v);
  const double returns = std::sqrt(x.mean * x.mean + x.market * x.market + x.spread * x.spread);
  const bool eligible = (series_.eligible(v / kTile) >> v % kTile & 1) != 0;
  forms_[v] = !eligible                                ? Form::kIneligible
              : returns > kMostCancellation * x.spread ? Form::kUnrounded
                                                       : Form::kRounded;
  if (forms_[v] != Form::kRounded) {
    std::fill_n(out, series_.stride(), 0);
    return 0;
  }
  const double scale = kLength / x.spread;
  fit.mean = static_cast<float>(x.mean);
  fit.market = static_cast<float>(x.market);
  fit.scale = static_cast<float>(scale);
  const float squares = kernel::round_residual(series_.of(v), fit, series_.stride(), out);
  // The spare thousandth covers the rounding of that sum.
  return 1.001F * std::sqrt(squares) + static_cast<float>(kFloatError * returns * scale);
}

UnitSeries::Block UnitSeries::pack(std::span<const Vertex> slots) const {
  Block block{.packed = std::vector<Line<std::int32_t>>(packed_length())};
  for (std::size_t i = 0; i < slots.size(); ++i) {
    block.slots[i] = slots[i];
    block.rounded |= std::uint64_t{forms_[slots[i]] == Form::kRounded} << i;
    block.unrounded |= std::uint64_t{forms_[slots[i]] == Form::kUnrounded} << i;
    pack_row(of(slots[i]), i, block.packed);
  }
  return block;
}

void UnitSeries::link(const Block& block, std::span<const Vertex> columns,
                      std::uint64_t* words) const {
  thread_local std::vector<std::uint64_t> room;
  room.resize(std::max(room.size(), columns.size()));
  std::uint64_t* const doubtful = room.data();
  kernel::compare_products(block.packed, shelf(), columns, low_, high_, words, doubtful);
  for (std::size_t c = 0; c < columns.size(); ++c) {
    const Form form = forms_[columns[c]];
    const std::uint64_t rounded = form == Form::kRounded ? block.rounded : 0;
    const std::uint64_t eligible = form == Form::kIneligible ? 0 : block.rounded | block.unrounded;
    words[c] &= rounded;
    for (auto rest = (doubtful[c] & rounded) | (eligible & ~rounded); rest != 0; rest &= rest - 1) {
      const int i = std::countr_zero(rest);
      words[c] |= std::uint64_t{series_.are_linked(block.slots[i], columns[c])} << i;
    }
  }
}

std::vector<std::int16_t> UnitSeries::mean_series(std::span<const Vertex> slots) const {
  const std::size_t sample = std::min(slots.size(), kMeanSample);
  std::vector<std::int32_t> sums(series_.stride());
  for (std::size_t i = 0; i < sample; ++i) {
    const std::int16_t* const series = of(slots[i * slots.size() / sample]);
    for (std::size_t t = 0; t < sums.size(); ++t) sums[t] += series[t];
  }
  const auto count = static_cast<std::int32_t>(std::max<std::size_t>(sample, 1));
  std::vector<std::int16_t> mean(sums.size());
  std::ranges::transform(sums, mean.begin(), [=](std::int32_t sum) { return sum / count; });
  return mean;
}

std::vector<Vertex> UnitSeries::loosest_first(std::span<const Vertex> members) const {
  std::vector<kernel::Few> packed(packed_length());
  pack_row(mean_series(members).data(), 0, packed);
  std::vector<kernel::Few> products(members.size());
  kernel::few_products(packed, shelf(), members, products.data());
  std::vector<std::pair<std::int32_t, Vertex>> scored(members.size());
  for (std::size_t i = 0; i < members.size(); ++i) scored[i] = {products[i][0], members[i]};
  std::ranges::sort(scored);
  std::vector<Vertex> sorted(members.size());
  for (std::size_t i = 0; i < members.size(); ++i) sorted[i] = scored[i].second;
  return sorted;
}

std::vector<UnitSeries::Scores> UnitSeries::closeness(std::span<const std::vector<Vertex>> sets,
                                                      Crew& crew) const {
  using kernel::Few, kernel::kFewRows;
  const std::size_t slots = forms_.size();
  std::vector<Scores> scores(sets.size());
  std::vector packed((sets.size() + kFewRows - 1) / kFewRows, std::vector<Few>(packed_length()));
  crew.for_each(sets.size(), [&](std::size_t i) {
    pack_row(mean_series(sets[i]).data(), i % kFewRows, packed[i / kFewRows]);
    scores[i].resize(slots);
  });
  crew.for_each(sets.empty() ? 0 : count_tasks(slots), [&](std::size_t task) {
    std::vector<Vertex> columns(std::min(kTaskSlots, slots - task * kTaskSlots));
    std::iota(columns.begin(), columns.end(), task * kTaskSlots);
    std::vector<Few> products(columns.size());
    for (std::size_t i = 0; i < sets.size(); ++i) {
      if (i % kFewRows == 0) {
        kernel::few_products(packed[i / kFewRows], shelf(), columns, products.data());
      }
      for (std::size_t c = 0; c < columns.size(); ++c) {
        scores[i][columns[c]] = products[c][i % kFewRows];
      }
    }
  });
  return scores;
}

}  // namespace comove
