#include "exposure/usual_gains.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "usual/past.hpp"
#include "view/vectorised.hpp"

namespace comove::risk {
namespace {

constexpr double kMostUnknown = 0.1;
/// Rows lie far apart, so the start of each is fetched this many rows early.
constexpr std::size_t kRowsAhead = 12;
constexpr std::size_t kFetchedReturns = 160;
constexpr std::size_t kReturnsInLine = 64 / sizeof(usual::Packed);

struct Row {
  const usual::Packed* returns;
  double value;
};

void add_rows(std::span<const Row> rows, std::span<double> gains) {
  vectorised([=] {
    const std::size_t fetched = std::min(gains.size() + kReturnsInLine, kFetchedReturns);
    for (std::size_t at = 0; at < rows.size(); ++at) {
      const Row& ahead = rows[std::min(at + kRowsAhead, rows.size() - 1)];
      for (std::size_t i = 0; i < fetched; i += kReturnsInLine) {
        __builtin_prefetch(ahead.returns + std::min(i, gains.size() - 1));
      }
      const auto [returns, value] = rows[at];
      for (std::size_t i = 0; i < gains.size(); ++i)
        gains[i] += value * double{usual::unpack(returns[i])};
    }
  });
}

/// Adds to `unknown` the keys that no day has.
void add_gains(const usual::Past& past, const Positions& positions, std::span<double> gains,
               absl::flat_hash_set<std::uint64_t>& unknown) {
  std::vector<Row> rows;
  std::vector<bool> is_known(positions.size());
  for (std::size_t number = 0; number < past.days(); ++number) {
    const usual::Day& day = past.day(number);
    rows.clear();
    for (std::size_t at = 0; at < positions.size(); ++at) {
      const std::span<const usual::Packed> returns = day.returns(positions[at].key);
      if (returns.empty()) continue;
      rows.push_back({returns.data(), positions[at].value});
      is_known[at] = true;
    }
    add_rows(rows, gains.first(day.samples().size()));
    gains = gains.subspan(day.samples().size());
  }
  for (std::size_t at = 0; at < positions.size(); ++at) {
    if (!is_known[at]) unknown.insert(positions[at].key);
  }
}

}  // namespace

std::optional<double> deviation_of(std::span<const double> series) {
  if (series.size() < kLeastSteps) return std::nullopt;
  const auto length = static_cast<double>(series.size());
  const double mean = std::reduce(series.begin(), series.end()) / length;
  double squares = 0;
  for (const double x : series) squares += (x - mean) * (x - mean);
  return std::sqrt(squares / length);
}

std::optional<double> UsualGains::deviation(const std::shared_ptr<const usual::Past>& past,
                                            const PositionsPtr& positions) {
  if (past == past_ && positions == positions_) return deviation_;
  const bool has_same_days = std::exchange(past_, past) == past;
  const PositionsPtr former = std::exchange(positions_, positions);
  if (!past) return deviation_ = std::nullopt;
  const Positions changes = has_same_days ? difference(*former, *positions) : Positions{};
  // Sums that are only ever added to would keep some rounding of what has been sold.
  const bool is_anew = !has_same_days || 2 * changes.size() >= positions->size();
  if (is_anew) {
    gains_.assign(past->samples().size(), 0);
    unknown_.clear();
  }
  add_gains(*past, is_anew ? *positions : changes, gains_, unknown_);
  of_unknown_.clear();
  known_gross_ = 0;
  for (const Position& position : *positions) {
    if (!unknown_.empty() && unknown_.contains(position.key)) {
      of_unknown_.push_back({position.key, position.value});
    } else {
      known_gross_ += std::abs(position.value);
    }
  }
  std::vector<double> scaled = gains_;
  for (std::size_t i = 0; i < scaled.size(); ++i) scaled[i] /= past->samples()[i].scale;
  deviation_ = deviation_of(scaled);
  if (deviation_ == 0.0) deviation_.reset();
  return deviation_;
}

bool UsualGains::knows_book(absl::FunctionRef<bool(std::uint64_t key)> is_traded) const {
  double gross = 0;
  for (const Position& it : of_unknown_) gross += is_traded(it.key) ? std::abs(it.value) : 0;
  return gross <= kMostUnknown * known_gross_;
}

}  // namespace comove::risk
