#include "measure/close_calls.hpp"

#include <algorithm>
#include <atomic>
#include <bit>
#include <cmath>
#include <iterator>

namespace comove {
namespace {

/// Pairs whose correlation is less than this above the threshold are listed. In a window of 300, a
/// step uses up about a fifth of it, and the next ones less.
constexpr double kMargin = 0.05;
/// The list is given up beyond this many pairs for each slot, on average.
constexpr std::size_t kMostCallsPerSlot = 512;
/// With more than this share of the slots drifted, computing all pairs costs little more.
constexpr std::size_t kMostDriftedDivisor = 4;
constexpr std::size_t kStrayMisses = 256;
constexpr std::size_t kColumnsAtOnce = 64;
constexpr std::size_t kTaskSlots = 512;

}  // namespace

CloseCalls::CloseCalls(const UnitSeries& series, std::span<const Vertex> slots, Crew& crew)
    : stride_(series.shelf().stride),
      position_(series.window().position()),
      bar_(series.high_ +
           static_cast<std::int32_t>(kMargin * UnitSeries::kLength * UnitSeries::kLength)) {
  for (const Vertex v : slots) {
    if (series.forms_[v] != UnitSeries::Form::kRounded) continue;
    slots_.push_back(v);
    units_.insert(units_.end(), series.of(v), series.of(v) + stride_);
  }
  calls_.resize(count_tiles(slots_.size()));
  std::atomic<std::size_t> listed = 0;
  const std::size_t most = kMostCallsPerSlot * slots_.size();
  crew.for_each(calls_.size(), [&](std::size_t task) {
    const std::size_t block = calls_.size() - 1 - task;  // The longest first.
    if (listed <= most) listed += (calls_[block] = list_block(series, block)).size();
  });
  if (listed > most) calls_.clear();
}

std::vector<CloseCalls::Call> CloseCalls::list_block(const UnitSeries& series,
                                                     std::size_t block) const {
  const std::span<const Vertex> rows = piece(slots(), block, kTile);
  const UnitSeries::Block packed = series.pack(rows);
  const Vertex first_row = block * kTile;
  const std::span<const Vertex> before = slots().first(first_row + rows.size());
  std::vector<Call> calls;
  std::vector<Line<std::int32_t>> products(kColumnsAtOnce);
  std::vector<std::uint64_t> below(kColumnsAtOnce);
  for (std::size_t p = 0; p * kColumnsAtOnce < before.size(); ++p) {
    const std::span<const Vertex> columns = piece(before, p, kColumnsAtOnce);
    kernel::list_products(packed.packed, series.shelf(), columns, bar_, products.data(),
                          below.data());
    for (std::size_t c = 0; c < columns.size(); ++c) {
      const Vertex column = p * kColumnsAtOnce + c;
      for (auto rest = below[c] & packed.rounded; rest != 0; rest &= rest - 1) {
        const Vertex i = std::countr_zero(rest);
        if (first_row + i > column) calls.push_back({{first_row + i, column}, products[c][i]});
      }
    }
  }
  return calls;
}

/// For each place, a number such that no product has changed by more than the sum of its two
/// slots'.
///
/// Split a slot's old and new series in two: the places that later steps have filled, where they
/// are L and E, and the rest, where they differ by w. A product has then changed by
///
///     E(a).E(b) - L(a).L(b) + new(a).w(b) + w(a).new(b) - w(a).w(b)
///
/// By the Cauchy-Schwarz inequality, and since xy <= (xx + yy) / 2, each slot's share of that is at
/// most (|E|^2 + |L|^2 + |w|^2) / 2 + |new| |w|. That holds whichever places are split off.
std::vector<float> CloseCalls::drifts(const UnitSeries& series, Crew& crew) const {
  const std::size_t length = series.window().length();
  std::vector<std::size_t> filled(
      std::min<std::uint64_t>(series.window().position() - position_, length));
  for (std::size_t k = 0; k < filled.size(); ++k) filled[k] = series.series_.index(length - 1 - k);
  std::vector<float> drifts(slots_.size());
  crew.for_each(count_pieces(slots_.size(), kTaskSlots), [&](std::size_t task) {
    std::vector<std::int16_t> patched;
    for (std::size_t i = task * kTaskSlots; i < std::min(slots_.size(), (task + 1) * kTaskSlots);
         ++i) {
      const std::int16_t* const now = series.of(slots_[i]);
      const std::int16_t* const then = &units_[i * stride_];
      patched.assign(then, then + stride_);
      double squares = 0;
      for (const std::size_t t : filled) {
        squares += 1.0 * now[t] * now[t] + 1.0 * then[t] * then[t];
        patched[t] = now[t];
      }
      const double rest = kernel::squared_distance(now, patched.data(), stride_);
      const bool is_rounded = series.forms_[slots_[i]] == UnitSeries::Form::kRounded;
      // The spare hundredth covers what rounding adds to a length, and all the errors of floats.
      const double drift = 1.01 * ((squares + rest) / 2 + UnitSeries::kLength * std::sqrt(rest));
      drifts[i] = is_rounded ? static_cast<float>(drift) : HUGE_VALF;
    }
  });
  return drifts;
}

/// Computes all the pairs of up to kTile drifted places. One between two of them is the later's.
CloseCalls::Answer CloseCalls::compare_drifted(const UnitSeries& series,
                                               std::span<const std::uint32_t> drifted,
                                               const std::vector<bool>& has_drifted) const {
  std::vector<Vertex> rows;
  for (const std::uint32_t place : drifted) rows.push_back(slots_[place]);
  std::vector<std::uint64_t> words(slots_.size());
  series.link(series.pack(rows), slots_, words.data());
  Answer answer;
  Line<std::size_t> misses{};
  std::uint64_t listed = UINT64_MAX >> (kTile - rows.size());
  for (std::uint32_t column = 0; column < words.size(); ++column) {
    for (auto rest = listed & ~words[column]; rest != 0; rest &= rest - 1) {
      const int i = std::countr_zero(rest);
      if (has_drifted[column] && column >= drifted[i]) continue;
      answer.missing.push_back({drifted[i], column});
      if (has_drifted[column] || ++misses[i] < kStrayMisses) continue;
      listed &= ~(std::uint64_t{1} << i);
      answer.strays.push_back(drifted[i]);
    }
  }
  return answer;
}

std::optional<CloseCalls::Answer> CloseCalls::missing_pairs(const UnitSeries& series,
                                                            Crew& crew) const {
  if (calls_.empty() || series.shelf().stride != stride_ ||
      std::ranges::max(slots_) >= series.window().instruments()) {
    return std::nullopt;
  }
  const std::vector<float> drift = drifts(series, crew);
  const double allowed = (1.0 * bar_ - series.high_ - 1) / 2;
  std::vector<std::uint32_t> drifted;
  std::vector<bool> has_drifted(slots_.size());
  for (std::uint32_t i = 0; i < slots_.size(); ++i) {
    has_drifted[i] = drift[i] > allowed;
    if (has_drifted[i]) drifted.push_back(i);
  }
  if (kMostDriftedDivisor * drifted.size() > slots_.size()) return std::nullopt;

  const std::size_t blocks = count_tiles(drifted.size());
  std::vector<Answer> parts(blocks + calls_.size());
  crew.for_each(parts.size(), [&](std::size_t task) {
    if (task < blocks) {
      parts[task] =
          compare_drifted(series, piece<std::uint32_t>(drifted, task, kTile), has_drifted);
      return;
    }
    for (const auto [places, product] : calls_[parts.size() - 1 - task]) {
      const double change = 1.0 * drift[places.a] + drift[places.b];
      if (product - change > series.high_ || has_drifted[places.a] || has_drifted[places.b])
        continue;
      if (product + change <= series.low_ ||
          !series.series_.are_linked(slots_[places.a], slots_[places.b])) {
        parts[task].missing.push_back(places);
      }
    }
  });
  Answer answer{.drifted = drifted.size()};
  for (const Answer& part : parts) {
    std::ranges::copy(part.missing, std::back_inserter(answer.missing));
    std::ranges::copy(part.strays, std::back_inserter(answer.strays));
  }
  return answer;
}

}  // namespace comove
