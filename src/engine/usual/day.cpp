#include "usual/day.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "base/symbol_key.hpp"
#include "usual/scale.hpp"

namespace comove::usual {

void Holders::follow(const wire::Step& step) {
  const std::size_t slots = step.returns_size();
  const auto is_slot = [&](const auto& change) { return change.slot() < slots; };
  if (step.new_symbols_size() > step.returns_size() ||
      step.unslotted_symbols_size() != step.unslotted_returns_size() ||
      !std::ranges::all_of(step.reassigned(), is_slot)) {
    throw Error("step {} has {} returns, which do not fit its symbols", step.version(), slots);
  }
  names_.resize(slots);
  rows_.resize(slots, kNoRow);
  const auto assign = [this](std::size_t slot, const std::string& name) {
    if (names_[slot] == name) return;
    names_[slot] = name;
    rows_[slot] = kNoRow;
  };
  std::size_t slot = slots - step.new_symbols_size();
  for (const std::string& name : step.new_symbols()) assign(slot++, name);
  for (const auto& change : step.reassigned()) assign(change.slot(), change.symbol());
}

std::uint32_t Day::row_of(const std::string& symbol) {
  const std::uint64_t key = symbol_key(symbol);
  if (const auto found = rows_.find(key); found != rows_.end()) return found->second;
  if (symbol.empty() || symbols_.size() == kMostRows) return Holders::kNoRow;
  symbols_.push_back(symbol);
  return rows_[key] = symbols_.size() - 1;
}

void Day::add(const wire::Step& step, Holders& holders) {
  if (std::exchange(holders.day_, start_) != start_) {
    std::ranges::fill(holders.rows_, Holders::kNoRow);
  }
  for (int slot = 0; slot < step.returns_size(); ++slot) {
    std::uint32_t& row = holders.rows_[slot];
    if (row == Holders::kNoRow && step.returns(slot) != 0) row = row_of(holders.names_[slot]);
  }
  std::vector<std::uint32_t> unslotted;
  for (const std::string& symbol : step.unslotted_symbols()) unslotted.push_back(row_of(symbol));
  make_room();
  if (!runs().has(step.version())) return;

  Sample sample{.version = step.version(), .scale = scale_of(step)};
  const auto put = [&, column = samples_.size()](std::uint32_t row, std::int32_t value) {
    sample.market += clamped(value);
    if (value != 0 && row != Holders::kNoRow)
      returns_[row * stride_ + column] = pack(clamped(value));
  };
  for (int slot = 0; slot < step.returns_size(); ++slot)
    put(holders.rows_[slot], step.returns(slot));
  for (int i = 0; i < step.unslotted_returns_size(); ++i)
    put(unslotted[i], step.unslotted_returns(i));
  samples_.push_back(sample);
}

/// For one more sample, and for the rows that are new.
void Day::make_room() {
  const std::size_t rows = std::max<std::size_t>(1, symbols_.size());
  const std::size_t most = std::max<std::size_t>(Runs::kLength + 1, most_returns_ / rows);
  const auto count_kept = [this]() -> std::size_t {
    return std::ranges::count_if(samples_, [&](const Sample& x) { return runs().has(x.version); });
  };
  std::size_t kept = samples_.size();
  for (; kept >= most; kept = count_kept()) thinning_ *= 2;
  // The slack spares a market that slowly gains instruments a copy for each.
  if (kept < samples_.size() || kept == stride_ || stride_ > most + most / 8) {
    reshape(std::min(most, std::max(stride_, 2 * kept)));
  }
  returns_.resize(symbols_.size() * stride_);
}

/// Drops the samples that runs() no longer has.
void Day::reshape(std::size_t stride) {
  std::vector<std::size_t> kept;
  for (std::size_t i = 0; i < samples_.size(); ++i) {
    if (!runs().has(samples_[i].version)) continue;
    samples_[kept.size()] = samples_[i];
    kept.push_back(i);
  }
  samples_.resize(kept.size());
  std::vector<Packed> reshaped(symbols_.size() * stride);
  for (std::size_t row = 0; row < returns_.size() / stride_; ++row) {
    for (std::size_t i = 0; i < kept.size(); ++i) {
      reshaped[row * stride + i] = returns_[row * stride_ + kept[i]];
    }
  }
  returns_ = std::move(reshaped);
  stride_ = stride;
}

std::span<const Packed> Day::returns(std::uint64_t key) const {
  const auto found = rows_.find(key);
  if (found == rows_.end()) return {};
  return std::span(returns_).subspan(found->second * stride_, samples_.size());
}

}  // namespace comove::usual
