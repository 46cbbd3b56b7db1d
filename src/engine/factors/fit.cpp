#include "factors/fit.hpp"

#include <Eigen/Core>
#include <Eigen/Eigenvalues>
#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>
#include <span>
#include <string_view>

#include "base/error.hpp"
#include "base/quote.hpp"
#include "base/random.hpp"
#include "view/digest.hpp"
#include "view/vectorised.hpp"

namespace comove::factors {
namespace {

using Eigen::Index;
using Matrix = Eigen::MatrixXf;
using Vector = Eigen::VectorXf;

/// journal/unwinds.md has what other values of these find.
constexpr Index kFactors = 15;
/// A factor needs this many instruments, and as many samples.
constexpr Index kPerFactor = 20;
constexpr Index kLeastInstruments = 10;
constexpr Index kLeastSamples = 60;
/// Thinner instruments have residuals that are mostly the timing of their trades.
constexpr double kLeastMoving = 0.75;
/// In deviations: where returns are cut for the fit, and residuals for finding copies.
constexpr float kReturnCap = 6;
constexpr float kResidualCap = 3;
/// With residuals that are correlated so much, two instruments are one: two classes of a share, or
/// a fund and its inverse. A few such make a clique of any chance edge.
constexpr float kCopyCorrelation = 0.5F;

constexpr Index kSpareFactors = 9;
constexpr int kIterations = 6;
/// Beyond this many returns, only every second or third sample is used, and so on.
constexpr std::size_t kMostReturns = 32 << 20;
constexpr double kMedianWeight = 1024;

/// A column for each instrument, the busiest first, and a row for each sample.
struct Panel {
  std::vector<std::string_view> symbols;
  Matrix returns;
};

/// As many of those that move often as fit in a table.
std::vector<std::string_view> find_liquid(const usual::Past& past) {
  std::vector<float> series(past.samples().size());
  std::vector<std::pair<std::ptrdiff_t, std::string_view>> by_stillness;
  for (const std::string_view symbol : past.symbols()) {
    past.read(symbol_key(symbol), series);
    const std::ptrdiff_t still = std::ranges::count(series, 0.0F);
    if (static_cast<double>(still) <= (1 - kLeastMoving) * static_cast<double>(series.size())) {
      by_stillness.emplace_back(still, symbol);
    }
  }
  std::ranges::sort(by_stillness);
  constexpr std::size_t kRowBytes = kFactors + 9;
  std::size_t bytes = 1024;
  std::vector<std::string_view> liquid;
  for (const auto& [still, symbol] : by_stillness) {
    bytes += symbol.size() + kRowBytes;
    if (bytes > kMaxTableBytes) break;
    liquid.push_back(symbol);
  }
  return liquid;
}

/// Each return is over the usual size at its time of day.
Panel read_panel(const usual::Past& past) {
  Panel panel{.symbols = find_liquid(past)};
  const std::span<const usual::Sample> samples = past.samples();
  const std::size_t stride = 1 + samples.size() * panel.symbols.size() / kMostReturns;
  panel.returns.resize(static_cast<Index>(samples.size() / stride), std::ssize(panel.symbols));
  std::vector<float> series(samples.size());
  for (Index i = 0; i < panel.returns.cols(); ++i) {
    past.read(symbol_key(panel.symbols[i]), series);
    for (Index t = 0; t < panel.returns.rows(); ++t) {
      panel.returns(t, i) = series[t * stride] / static_cast<float>(samples[t * stride].scale);
    }
  }
  return panel;
}

/// Divides each column by its root mean square, cuts it at the cap, and returns those divisors.
Vector standardise(Matrix& columns, float cap) {
  Vector sizes(columns.cols());
  for (Index i = 0; i < columns.cols(); ++i) {
    const float size = columns.col(i).norm() / std::sqrt(static_cast<float>(columns.rows()));
    sizes[i] = std::max(size, 1e-12F);
    columns.col(i) = (columns.col(i) / sizes[i]).cwiseMax(-cap).cwiseMin(cap);
  }
  return sizes;
}

/// Orthonormal columns with the same span, along which the given ones are longest first.
Matrix principal_axes(const Matrix& columns) {
  const Eigen::MatrixXd wide = columns.cast<double>();
  const Eigen::MatrixXd products = wide.transpose() * wide;
  const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXd> solver(products);
  const Eigen::VectorXd squares = solver.eigenvalues().reverse();
  const Index rank = (squares.array() > 1e-10 * squares[0]).count();
  Eigen::MatrixXd turn = solver.eigenvectors().rowwise().reverse().leftCols(rank);
  for (Index k = 0; k < rank; ++k) turn.col(k) /= std::sqrt(squares[k]);
  const Eigen::MatrixXd axes = wide * turn;
  return axes.cast<float>();
}

/// Subspace iteration: a row for each instrument, and a column for each of the first components.
Matrix principal_components(const Matrix& returns, Index count) {
  Matrix axes(returns.cols(), std::min(count + kSpareFactors, returns.cols()));
  for (Index i = 0; i < axes.size(); ++i) axes(i) = (mix(i + 1) & 1) != 0 ? 1 : -1;
  for (int i = 0; i < kIterations && axes.cols() > 0; ++i) {
    const Matrix scores = returns * axes;
    axes = principal_axes(returns.transpose() * scores);
  }
  return axes.leftCols(std::min(count, axes.cols()));
}

/// Leaves 0 where an instrument did not move, as a step does.
void take_out(const Matrix& components, Matrix& returns) {
  const Matrix scores = returns * components;
  for (Index i = 0; i < returns.cols(); ++i) {
    const Vector explained = scores * components.row(i).transpose();
    returns.col(i) = (returns.col(i).array() == 0).select(0, returns.col(i) - explained);
  }
}

/// The signs of some of a series' values. Only pairs whose signs agree or differ far more often
/// than by chance need be correlated.
using Signs = std::array<std::uint64_t, 8>;
constexpr int kSignBits = 64 * std::tuple_size_v<Signs>;
constexpr int kLeastSignExcess = 45;

Signs signs_of(const Matrix& residuals, Index i) {
  Signs signs{};
  for (int bit = 0; bit < kSignBits; ++bit) {
    const Index t = bit * residuals.rows() / kSignBits;
    const float x = residuals(t, i);
    const bool is_set = x == 0 ? (mix(i * residuals.rows() + t) & 1) != 0 : x > 0;
    signs.at(bit / 64) |= (is_set ? std::uint64_t{1} : 0) << bit % 64;
  }
  return signs;
}

/// The columns that are no copy of an earlier one that is kept.
std::vector<Index> find_originals(const Matrix& residuals) {
  const Vector lengths = residuals.colwise().norm();
  std::vector<Index> kept;
  std::vector<Signs> kept_signs;
  std::vector<Index> alike;
  for (Index i = 0; i < residuals.cols(); ++i) {
    const Signs own = signs_of(residuals, i);
    alike.clear();
    vectorised([&, own, others = std::span(kept_signs)] {
      for (std::size_t k = 0; k < others.size(); ++k) {
        int differing = 0;
        for (std::size_t w = 0; w < own.size(); ++w)
          differing += std::popcount(own[w] ^ others[k][w]);
        if (std::abs(differing - kSignBits / 2) >= kLeastSignExcess) alike.push_back(kept[k]);
      }
    });
    const auto is_original_of_it = [&](Index other) {
      const float shared = residuals.col(i).dot(residuals.col(other));
      return std::abs(shared) >= kCopyCorrelation * lengths[i] * lengths[other];
    };
    if (std::ranges::any_of(alike, is_original_of_it)) continue;
    kept.push_back(i);
    kept_signs.push_back(own);
  }
  return kept;
}

/// In inverse proportion to the sizes.
std::vector<std::uint32_t> weights_for(std::span<const float> sizes) {
  std::vector<float> sorted(sizes.begin(), sizes.end());
  std::ranges::sort(sorted);
  const double median = sorted[sorted.size() / 2];
  std::vector<std::uint32_t> weights;
  for (const float size : sizes) {
    weights.push_back(
        std::lround(std::clamp<double>(kMedianWeight * median / size, 1, kMaxWeight)));
  }
  return weights;
}

/// Adds these rows, in that order. Each factor gets the whole range of a loading.
void write_loadings(const Matrix& loadings, std::span<const Index> rows, wire::FactorTable& table) {
  table.set_factors(loadings.cols());
  const Vector largest = loadings.cwiseAbs().colwise().maxCoeff();
  for (const Index row : rows) {
    for (Index k = 0; k < loadings.cols(); ++k) {
      const auto loading = std::lround(kMaxLoading * loadings(row, k) / largest[k]);
      table.mutable_loadings()->push_back(static_cast<char>(loading));
    }
  }
}

}  // namespace

wire::FactorTable fit(const usual::Past& past) {
  wire::FactorTable table;
  table.set_day(past.before());
  table.set_days(past.days());
  auto [symbols, returns] = read_panel(past);
  if (returns.cols() < kLeastInstruments || returns.rows() < kLeastSamples) return table;

  const Vector sizes = standardise(returns, kReturnCap);
  const Index count =
      std::clamp(std::min(returns.cols(), returns.rows()) / kPerFactor, Index{1}, kFactors);
  const Matrix components = principal_components(returns, count);
  take_out(components, returns);
  const Vector residual_sizes = standardise(returns, kResidualCap);
  std::vector<Index> rows = find_originals(returns);
  std::ranges::sort(rows, {}, [&names = symbols](Index row) { return names[row]; });

  const std::vector<std::uint32_t> weights = weights_for({sizes.data(), symbols.size()});
  const std::vector<std::uint32_t> gains = weights_for({residual_sizes.data(), symbols.size()});
  for (const Index row : rows) {
    table.add_symbols(std::string(symbols[row]));
    table.add_weights(weights[row]);
    table.add_gains(gains[row]);
  }
  write_loadings(components, rows, table);
  return table;
}

wire::FactorTable from_exposures(std::vector<Exposures> model) {
  std::ranges::sort(model, {}, &Exposures::symbol);
  const auto twice = std::ranges::adjacent_find(model, {}, &Exposures::symbol);
  if (twice != model.end()) throw Error("the symbol {} comes twice", twice->symbol);
  const std::size_t factors = model.empty() ? 0 : model.front().factors.size();
  if (factors == 0 || factors > kMaxFactors) {
    throw Error("a table has 1 to {} factors, and this one has {}", kMaxFactors, factors);
  }
  if (model.size() < movers_needed(factors) || model.size() > kMaxInstruments) {
    throw Error("a table of {} factors has {} to {} symbols, and this one has {}", factors,
                movers_needed(factors), kMaxInstruments, model.size());
  }
  std::vector<float> sizes;
  sizes.reserve(model.size());
  for (const Exposures& row : model) sizes.push_back(static_cast<float>(row.volatility));
  const std::vector<std::uint32_t> weights = weights_for(sizes);

  wire::FactorTable table;
  Matrix weighted(model.size(), factors);
  for (Index i = 0; i < weighted.rows(); ++i) {
    table.add_symbols(model[i].symbol);
    table.add_weights(weights[i]);
    table.add_gains(1);
    for (Index k = 0; k < weighted.cols(); ++k) {
      weighted(i, k) = static_cast<float>(model[i].factors[k] * weights[i]);
    }
  }
  if (weighted.isZero(0)) throw Error("every exposure is 0");
  // Each factor has its own unit.
  for (Index k = 0; k < weighted.cols(); ++k) weighted.col(k).stableNormalize();
  std::vector<Index> rows(model.size());
  std::iota(rows.begin(), rows.end(), 0);
  write_loadings(principal_axes(weighted), rows, table);
  validate(table);
  return table;
}

}  // namespace comove::factors
