#include "arena/drift.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "measure/kernel.hpp"
#include "view/vectorised.hpp"

namespace comove {
namespace {

constexpr std::size_t kTaskPlaces = 1024;

constexpr double square(double x) { return x * x; }

/// With S and D the sum and the difference of the old and the new loadings, M.M' - N.N' is
/// (S.D' + D.S') / 2. The Cauchy-Schwarz inequality bounds that by the product of two lengths,
/// whose squares are (w S.S + D.D / w) / 2 for any weight w.
struct Shift {
  Shift(const Loading& then, const Loading& now)
      : sum((square(now.mean + then.mean) + square(now.market + then.market)) /
            square(then.spread)),
        difference((square(now.mean - then.mean) + square(now.market - then.market)) /
                   square(then.spread)) {}

  double squared_length(double weight) const { return (weight * sum + difference / weight) / 2; }

  double sum;
  double difference;
};

/// One that suits the usual slot.
double choose_weight(std::span<const Loading> loadings, std::span<const Vertex> slots,
                     const SlotSeries& series) {
  constexpr double kTiny = 1e-12;
  if (slots.empty()) return 1;
  Line<double> weights{};
  for (std::size_t i = 0; i < kTile; ++i) {
    const std::size_t place = i * slots.size() / kTile;
    const Shift shift(loadings[place], series.loading(slots[place]));
    weights[i] = std::sqrt((shift.difference + kTiny) / (shift.sum + kTiny));
  }
  std::ranges::nth_element(weights, weights.begin() + kTile / 2);
  return weights[kTile / 2];
}

}  // namespace

/// A slot's *size* x is the length of its E, its L and its shift together. Then t t - 1 is at most
/// x x, so a pair has fallen by no more than x x' + threshold * (x x + x' x') / 2.
Drift::Drift(const Window& from, std::span<const Loading> loadings, std::span<const Vertex> slots,
             const SlotSeries& series, std::size_t steps, float most_size, Crew& crew)
    : threshold_(static_cast<float>(from.threshold_e4()) / 1e4F),
      added_(steps + 2),
      width_(2 * added_ + 1),
      terms_(slots.size() * width_),
      errors_(slots.size()),
      most_falls_(slots.size()) {
  const Window& to = series.window();
  const std::span<const Place> entering = to.places().last(steps);
  const double threshold = from.threshold_e4() / 1e4;
  const double weight = choose_weight(loadings, slots, series);
  std::vector<float> sizes(slots.size());
  const auto take = [&](std::size_t place) {
    const Vertex v = slots[place];
    const Loading& then = loadings[place];
    const Loading& now = series.loading(v);
    const double unit = 1 / then.spread;
    float* next = &terms_[place * width_];
    const auto put = [&](double value) {
      return square(*next++ = static_cast<float>(value * unit));
    };
    double moves = 0;
    double rest = 0;
    for (const Place& step : entering) moves += put(to.at(step, v));
    for (const double value : {then.mean, then.market}) rest += put(value);
    for (const Place& step : from.places().first(steps)) moves += put(from.at(step, v));
    for (const double value : {now.mean, now.market, std::sqrt(threshold) * now.spread})
      rest += put(value);
    // This covers the loadings' own errors too, and those of an excess and a size in floats.
    const double error = kernel::rounding_of_sum(width_) * (1 + moves + rest);
    const double size = moves + Shift(then, now).squared_length(weight) + error;
    const bool goes_on = series.is_eligible(v) && to.cap(v) == from.cap(v) &&
                         to.symbols().keys[v] == from.symbols().keys[v];
    errors_[place] = static_cast<float>(error);
    sizes[place] = goes_on ? static_cast<float>(std::sqrt(size)) : HUGE_VALF;
    most_falls_[place] =
        sizes[place] < most_size
            ? static_cast<float>((size + threshold * (square(now.spread * unit) - 1)) / 2 + error)
            : -HUGE_VALF;
  };
  crew.for_each(count_pieces(slots.size(), kTaskPlaces), [&](std::size_t task) {
    const std::size_t end = std::min((task + 1) * kTaskPlaces, slots.size());
    for (std::size_t place = task * kTaskPlaces; place < end; ++place) take(place);
  });
  sort_by_size(sizes, most_size);
}

void Drift::sort_by_size(std::span<const float> sizes, float most_size) {
  constexpr int kGrades = 256;
  const float unit = most_size / kGrades;
  const auto grade = [&](float size) {
    return std::max(kGrades - 1 - static_cast<int>(size / unit), 0);
  };
  std::array<std::uint32_t, kGrades + 1> starts{};
  for (const float size : sizes) {
    if (size < most_size) ++starts[grade(size) + 1];
  }
  std::inclusive_scan(starts.begin(), starts.end(), starts.begin());
  by_size_.resize(starts.back());
  sizes_.resize(starts.back());
  for (int g = 0; g < kGrades; ++g) {
    std::fill(sizes_.begin() + starts[g], sizes_.begin() + starts[g + 1],
              static_cast<float>(kGrades - g) * unit);
  }
  for (Vertex place = 0; place < sizes.size(); ++place) {
    if (sizes[place] < most_size) {
      by_size_[starts[grade(sizes[place])]++] = place;
    } else {
      strays_.push_back(place);
    }
  }
}

float Drift::change(Vertex a, Vertex b) const {
  const float* const x = &terms_[a * width_];
  const float* const y = &terms_[b * width_];
  return std::inner_product(x, x + added_, y, threshold_) -
         std::inner_product(x + added_, x + width_, y + added_, 0.0F);
}

/// A part is a tile of `by_size_`, with the places before each. These are the ones that count.
std::span<const Vertex> Drift::larger(std::size_t part, float fall) const {
  const float own = sizes_[part * kTile];
  const auto before = std::span(sizes_).first(std::min((part + 1) * kTile, sizes_.size()));
  const auto end = std::ranges::partition_point(before, [&](float other) {
    return own * other + threshold_ * (own * own + other * other) / 2 >= fall;
  });
  return std::span(by_size_).first(end - before.begin());
}

std::size_t Drift::count_looks(float fall) const {
  std::size_t looks = 0;
  for (std::size_t part = 0; part < parts(); ++part) looks += kTile * larger(part, fall).size();
  return looks;
}

std::vector<Edge> Drift::fallen(std::size_t part, float fall, std::size_t most) const {
  const std::span<const Vertex> columns = larger(part, fall);
  if (columns.empty()) return {};
  const std::span<const Vertex> rows = piece<Vertex>(by_size_, part, kTile);
  std::vector<Line<float>> factors(width_);
  Line<float> starts{};
  starts.fill(HUGE_VALF);
  for (std::size_t i = 0; i < rows.size(); ++i) {
    starts[i] = threshold_ + fall - errors_[rows[i]];
    for (std::size_t t = 0; t < width_; ++t)
      factors[t][i] = terms_[rows[i] * width_ + t] * (t < added_ ? 1.0F : -1.0F);
  }
  std::vector<Edge> pairs;
  vectorised([&, factors = std::span(factors)] {
    for (std::size_t c = 0; c < columns.size() && pairs.size() <= most; ++c) {
      const float* const terms = &terms_[columns[c] * width_];
      const float error = errors_[columns[c]];
      Line<float> left = starts;
      for (std::size_t t = 0; t < factors.size(); ++t) {
        for (std::size_t i = 0; i < kTile; ++i) left[i] += factors[t][i] * terms[t];
      }
      int count = 0;
      for (const float value : left) count += value <= error ? 1 : 0;
      for (std::size_t i = 0; count > 0 && i < rows.size(); ++i) {
        if (left[i] <= error && c < part * kTile + i)
          pairs.push_back({std::max(rows[i], columns[c]), std::min(rows[i], columns[c])});
      }
    }
  });
  return pairs;
}

}  // namespace comove
