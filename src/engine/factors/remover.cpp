#include "factors/remover.hpp"

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <utility>

#include "view/slice.hpp"
#include "view/vectorised.hpp"

namespace comove::factors {
namespace {

/// A step's weighted returns are scaled so that their mean size is this.
constexpr std::int64_t kMeanSize = 256;
/// Beyond some four deviations a return counts no further towards the factors, so that one name's
/// news does not show as the opposite move in its neighbours.
constexpr std::int64_t kMostCounted = 5 * kMeanSize;
constexpr std::int64_t kMostScaled = 1 << 15;
/// The factors' returns are kept to one part in this many.
constexpr std::int64_t kFine = 4096;
constexpr std::int64_t kResidualDivisor = 256;
/// A table's factors are nearly orthogonal over the movers, so few sweeps solve for them.
constexpr int kSweeps = 16;
/// The median size of a step's residuals, and their cap, which is three deviations.
constexpr std::int64_t kMedianSize = 27;
constexpr std::int64_t kCap = 120;
/// So many rows stay in the nearest cache, and their products with loadings add up within 31 bits.
constexpr std::size_t kBlock = 2048;

std::int64_t dot(std::span<const std::int16_t> values, const std::int8_t* loadings) {
  return vectorised([=] {
    std::int64_t total = 0;
    for (std::size_t first = 0; first < values.size(); first += kBlock) {
      const std::size_t end = std::min(first + kBlock, values.size());
      std::int32_t sum = 0;
      for (std::size_t i = first; i < end; ++i) sum += values[i] * std::int16_t{loadings[i]};
      total += sum;
    }
    return total;
  });
}

/// The smaller of two middle ones. Counting them in bins first spares most comparisons, whose
/// branches would be guessed wrong.
std::int64_t median_of(std::vector<std::int64_t> sizes) {
  const auto bin_of = [](std::int64_t size) {
    return std::bit_cast<std::uint32_t>(static_cast<float>(size)) >> 19;
  };
  std::vector<std::int32_t> counts(1 << 12);
  for (const std::int64_t size : sizes) ++counts[bin_of(size)];
  std::ptrdiff_t rank = (std::ssize(sizes) - 1) / 2;
  std::uint32_t bin = 0;
  while (rank >= counts[bin]) rank -= counts[bin++];
  std::erase_if(sizes, [&](std::int64_t size) { return bin_of(size) != bin; });
  std::ranges::nth_element(sizes, sizes.begin() + rank);
  return sizes[rank];
}

}  // namespace

Remover::Remover(TablePtr table, Version from, std::span<const std::string> holders)
    : table_(std::move(table)),
      from_(from),
      products_(std::size_t{table_->factors()} * table_->factors()),
      is_counted_(table_->symbols_size()) {
  rows_.reserve(table_->symbols_size());
  for (Row row = 0; row < table_->symbols_size(); ++row) rows_.emplace(table_->symbols(row), row);
  for (std::uint32_t k = 0; k < table_->factors(); ++k) {
    for (Row row = 0; row < table_->symbols_size(); ++row) columns_.push_back(loadings_of(row)[k]);
  }
  for (const std::string& holder : holders) slot_rows_.push_back(row_of(holder));
}

Remover::Row Remover::row_of(std::string_view symbol) const {
  const auto found = rows_.find(symbol);
  return found == rows_.end() ? kNoRow : found->second;
}

const std::int8_t* Remover::loadings_of(Row row) const {
  return reinterpret_cast<const std::int8_t*>(table_->loadings().data()) +
         static_cast<std::size_t>(row) * table_->factors();
}

void Remover::apply(wire::Step& step) {
  follow_slots(step);
  step.clear_residuals();
  step.set_factors_from(rows_.empty() ? 0 : count(from_));
  find_movers(step);
  if (movers_.size() < movers_needed(table_->factors())) return;
  scale_movers();
  update_products();
  subtract(estimate_factors());
  step.mutable_residuals()->resize(step.returns_size() + step.unslotted_returns_size());
  write(*step.mutable_residuals());
}

/// A step whose symbols do not fit its returns is refused by whoever reads it next.
void Remover::follow_slots(const wire::Step& step) {
  slot_rows_.resize(step.returns_size(), kNoRow);
  const auto assign = [&](std::size_t slot, const std::string& name) {
    if (slot < slot_rows_.size()) slot_rows_[slot] = row_of(name);
  };
  std::size_t slot = slot_rows_.size() - step.new_symbols_size();
  for (const std::string& name : step.new_symbols()) assign(slot++, name);
  for (const auto& change : step.reassigned()) assign(change.slot(), change.symbol());
}

void Remover::find_movers(const wire::Step& step) {
  movers_.clear();
  std::uint32_t place = 0;
  const auto add = [&](Row row, std::int32_t value) {
    if (row != kNoRow && value != 0) {
      const std::int64_t clamped = std::clamp(value, -kReturnLimit, kReturnLimit);
      movers_.push_back({row, place, clamped * table_->weights(row)});
    }
    ++place;
  };
  for (int slot = 0; slot < step.returns_size(); ++slot) add(slot_rows_[slot], step.returns(slot));
  for (int i = 0; i < std::min(step.unslotted_symbols_size(), step.unslotted_returns_size()); ++i) {
    add(row_of(step.unslotted_symbols(i)), step.unslotted_returns(i));
  }
}

void Remover::scale_movers() {
  std::int64_t total = 0;
  for (const Mover& mover : movers_) total += std::abs(mover.value);
  const std::int64_t mean = total / std::ssize(movers_);
  for (Mover& mover : movers_) {
    mover.value = std::clamp(mover.value * kMeanSize / mean, -kMostScaled, kMostScaled);
  }
}

/// Most instruments that moved in the last step move in this one, so only the others are counted.
void Remover::update_products() {
  std::vector<std::int8_t> moves(is_counted_.size());
  for (const Mover& mover : movers_) moves[mover.row] = 1;
  std::vector<Row> changed(moves.size());
  std::size_t changes = 0;
  for (Row row = 0; row < std::ssize(moves); ++row) {
    changed[changes] = row;
    changes += moves[row] != is_counted_[row] ? 1 : 0;
  }
  const std::size_t size = table_->factors();
  std::vector<std::int8_t> loadings(size * changes);
  for (std::size_t i = 0; i < changes; ++i) {
    const std::int8_t* const own = loadings_of(changed[i]);
    for (std::size_t k = 0; k < size; ++k) loadings[k * changes + i] = own[k];
  }
  std::vector<std::int16_t> with_signs(changes);
  for (std::size_t j = 0; j < size; ++j) {
    for (std::size_t i = 0; i < changes; ++i) {
      with_signs[i] =
          static_cast<std::int16_t>((2 * moves[changed[i]] - 1) * loadings[j * changes + i]);
    }
    for (std::size_t k = 0; k <= j; ++k) {
      products_[j * size + k] += dot(with_signs, loadings.data() + k * changes);
      products_[k * size + j] = products_[j * size + k];
    }
  }
  is_counted_ = std::move(moves);
}

/// By factor: the sum of its loadings times the movers' values, as far as those count.
std::vector<std::int64_t> Remover::correlate() const {
  const std::size_t rows = is_counted_.size();
  std::vector<std::int16_t> counted(rows);
  for (const Mover& mover : movers_) {
    counted[mover.row] =
        static_cast<std::int16_t>(std::clamp(mover.value, -kMostCounted, kMostCounted));
  }
  std::vector<std::int64_t> sums(table_->factors());
  for (std::size_t k = 0; k < sums.size(); ++k) sums[k] = dot(counted, &columns_[k * rows]);
  return sums;
}

/// Least squares over the movers, by Gauss and Seidel's method. It needs no factor to be
/// independent of the others, as one for a sector is not while none of its names move.
std::vector<std::int64_t> Remover::estimate_factors() const {
  const std::size_t size = table_->factors();
  const std::vector<std::int64_t> sums = correlate();
  std::vector<std::int64_t> factors(size);
  for (int sweep = 0; sweep < kSweeps; ++sweep) {
    for (std::size_t j = 0; j < size; ++j) {
      const std::span products = std::span(products_).subspan(j * size, size);
      std::int64_t left = sums[j] * kFine;
      for (std::size_t k = 0; k < size; ++k) left -= products[k] * factors[k];
      if (products[j] > 0) factors[j] += left / products[j];
    }
  }
  return factors;
}

void Remover::subtract(std::span<const std::int64_t> factors) {
  // These are whole numbers of under 2^53, so doubles hold them exactly.
  const std::size_t rows = is_counted_.size();
  std::vector<double> explained(rows);
  for (std::size_t first = 0; first < rows; first += kBlock) {
    for (std::size_t k = 0; k < factors.size(); ++k) {
      vectorised([size = std::min(kBlock, rows - first), out = &explained[first],
                  loadings = &columns_[k * rows + first],
                  factor = static_cast<double>(factors[k])] {
        for (std::size_t i = 0; i < size; ++i) out[i] += loadings[i] * factor;
      });
    }
  }
  for (Mover& mover : movers_) {
    const std::int64_t left = mover.value * kFine - static_cast<std::int64_t>(explained[mover.row]);
    mover.value = left / kResidualDivisor * table_->gains(mover.row);
  }
}

/// Every step gets the same median size, so that no time of day outweighs another.
void Remover::write(std::string& residuals) const {
  std::vector<std::int64_t> sizes;
  sizes.reserve(movers_.size());
  for (const Mover& mover : movers_) sizes.push_back(std::abs(mover.value));
  const std::int64_t median = std::max<std::int64_t>(median_of(std::move(sizes)), 1);
  for (const Mover& mover : movers_) {
    const std::int64_t rounded = (2 * kMedianSize * std::abs(mover.value) + median) / (2 * median);
    const std::int64_t size = std::clamp<std::int64_t>(rounded, 1, kCap);
    residuals[mover.place] = static_cast<char>(mover.value < 0 ? -size : size);
  }
}

}  // namespace comove::factors
