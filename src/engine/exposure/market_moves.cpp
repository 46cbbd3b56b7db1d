#include "exposure/market_moves.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/error.hpp"
#include "comove/step.pb.h"
#include "view/digest.hpp"
#include "view/slice.hpp"
#include "wire/settings.hpp"

namespace comove::risk {
namespace {

/// The numbering starts anew when it has twice as many as the market, and this many more.
constexpr std::size_t kSpareNumbers = 4096;
/// A price that has risen by more than a hundred times itself counts as that.
constexpr double kLargestChange = 1e9;

std::int32_t of_earlier_price(double change) {
  const double earlier = std::max(1 - change / kWholeReturnLimit, kReturnUnit);
  return static_cast<std::int32_t>(std::lround(std::min(change / earlier, kLargestChange)));
}

/// The return from the price before one to that after the other.
double joined(double first, double second) {
  const double limit = kWholeReturnLimit;
  return (first + second) / std::max(1 + first * second / (limit * limit), kReturnUnit);
}

}  // namespace

std::int32_t MoveReader::worth(std::uint64_t key, std::int32_t size, bool is_gap, Version version) {
  if (const auto jump = jumps_.empty() ? jumps_.end() : jumps_.find(key); jump != jumps_.end()) {
    const std::int32_t first = jump->second.size;
    const double left = joined(first, size);
    if (std::abs(left) <= std::min<double>(kReturnLimit, std::abs(first) / 2.0)) {
      jumps_.erase(jump);
      return static_cast<std::int32_t>(std::lround(left)) - of_earlier_price(first);
    }
  }
  const bool is_jump = std::abs(size) > kReturnLimit;
  if (is_jump) jumps_[key] = {version, size};
  return is_jump || is_gap ? of_earlier_price(size) : size;
}

void MoveReader::absorb(const MoveReader& other) {
  if (other.first_ >= first_) return;
  first_ = other.first_;
  jumps_ = other.jumps_;
}

MovesPtr MoveReader::take(const wire::Step& step) {
  follow_slots(step);
  const std::size_t listed = std::max<std::size_t>(step.instruments(), slots_.size());
  if (numbering_->keys.size() > 2 * listed + kSpareNumbers) {
    numbering_ = std::make_shared<Numbering>();
    for (Slot& slot : slots_) slot.number = 0;
  }
  const Version version = to_version(step.version());
  first_ = std::min(first_, version);
  const Version oldest = version - undoing_time(wire::step_of(step.settings()));
  absl::erase_if(jumps_, [&](const auto& each) { return each.second.version < oldest; });
  std::vector<Change> changes(numbering_->keys.size());
  const auto note = [&](std::uint32_t at, std::int32_t size, bool is_gap) {
    if (at >= changes.size()) changes.resize(at + 1);
    changes[at] = {size != 0 ? worth(numbering_->keys[at], size, is_gap, version) : 0, is_gap};
  };
  for (int i = 0; Slot & slot : slots_) {
    const std::int32_t size = step.returns(i++);
    if (slot.number == 0) {
      if (size == 0 || slot.symbol.empty()) continue;
      slot.number = number(slot.symbol);
    }
    note(slot.number, size, false);
  }
  for (int i = 0; const std::string& symbol : step.unslotted_symbols()) {
    note(number(symbol), step.unslotted_returns(i++), false);
  }
  for (int i = 0; const std::string& symbol : step.gap_symbols()) {
    note(number(symbol), step.gap_returns(i++), true);
  }
  is_shared_ = true;
  if (last_change_ == Version{}) last_change_ = version;
  const bool is_usual = step.usual().size() > 0 && step.usual().days() > 0;
  auto moves = std::make_shared<const StepMoves>(
      StepMoves{version, last_change_, is_usual ? step.usual().usual_size() : 0,
                is_usual ? step.usual().days() : 0, numbering_, std::move(changes)});
  if (std::ranges::any_of(moves->changes, &Change::size)) last_change_ = version;
  return moves;
}

void MoveReader::follow_slots(const wire::Step& step) {
  const std::size_t slots = step.returns_size();
  const std::size_t named = step.new_symbols_size();
  const auto is_slot = [&](const auto& change) { return change.slot() < slots; };
  if (named > slots || slots > slots_.size() + named ||
      !std::ranges::all_of(step.reassigned(), is_slot) ||
      step.unslotted_symbols_size() != step.unslotted_returns_size() ||
      step.gap_symbols_size() != step.gap_returns_size()) {
    throw Error("step {} has {} returns, which do not fit its symbols", step.version(), slots);
  }
  slots_.resize(slots);
  for (std::size_t at = slots - named; const std::string& name : step.new_symbols())
    slots_[at++] = {name};
  for (const auto& change : step.reassigned()) slots_[change.slot()] = {change.symbol()};
}

std::uint32_t MoveReader::number(const std::string& symbol) {
  const std::uint64_t key = symbol_key(symbol);
  if (const std::uint32_t known = numbering_->of(key)) return known;
  if (std::exchange(is_shared_, false)) numbering_ = std::make_shared<Numbering>(*numbering_);
  const auto next = static_cast<std::uint32_t>(numbering_->keys.size());
  numbering_->keys.push_back(key);
  numbering_->symbols.push_back(symbol);
  numbering_->numbers.emplace(key, next);
  return next;
}

void LastMoves::take(const wire::Step& step) {
  if (!steps_.empty() && count(steps_.back()->version) != step.previous()) steps_.clear();
  steps_.push_back(reader_.take(step));
  reach_ = std::min<std::size_t>(wire::reach(step.settings()), kMostSteps);
  const std::int64_t since =
      step.version() - static_cast<std::int64_t>(reach_) * step.settings().step_s();
  while (count(steps_.front()->version) <= since) steps_.pop_front();
}

}  // namespace comove::risk
