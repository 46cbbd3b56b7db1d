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

std::int32_t counted(std::int32_t size, bool is_gap) {
  return is_gap || std::abs(size) > kReturnLimit ? of_earlier_price(size) : size;
}

/// The return from the price before one to that after the other.
double joined(double first, double second) {
  const double limit = kWholeReturnLimit;
  return (first + second) / std::max(1 + first * second / (limit * limit), kReturnUnit);
}

/// Whether a price that was so far from an earlier one has come back to it.
bool has_come_back(double before, double now) {
  const double away = std::abs(before);
  return away > kReturnLimit / 2.0 &&
         std::abs(now) <= std::max(std::min<double>(kReturnLimit, away / 2), away / 4);
}

}  // namespace

Undoing MoveReader::follow(std::vector<Jump>& jumps, Return change, Version version) {
  const double own = counted(change.size, change.is_gap);
  const Amount plain{own, change.is_gap ? own : 0};
  Undoing undoing;
  for (Jump& jump : jumps) {
    const double before = std::exchange(jump.size, joined(jump.size, change.size));
    jump.counted.add(plain);
    jump.has_gap |= change.is_gap;
    if (!has_come_back(before, jump.size)) continue;
    const double across = counted(static_cast<std::int32_t>(std::lround(jump.size)), false);
    Amount extra{across, jump.has_gap ? across : 0};
    extra.add(jump.counted, -1);
    undoing.jumps.push_back({jump.version, extra});
  }
  if (std::abs(change.size) > kReturnLimit) {
    if (jumps.size() == kMostJumps) jumps.erase(jumps.begin());
    jumps.push_back({version, static_cast<double>(change.size), plain, change.is_gap});
  }
  undoing.oldest = jumps.front().version;
  return undoing;
}

void MoveReader::absorb(const MoveReader& other) {
  for (const auto& [key, jumps] : other.jumps_) {
    if (std::vector<Jump>& own = jumps_[key]; own.size() < jumps.size()) own = jumps;
  }
}

MovesPtr MoveReader::take(const wire::Step& step) {
  follow_slots(step);
  const std::size_t listed = std::max<std::size_t>(step.instruments(), slots_.size());
  if (numbering_->keys.size() > 2 * listed + kSpareNumbers) {
    numbering_ = std::make_shared<Numbering>();
    for (Slot& slot : slots_) slot.number = 0;
  }
  const Version version = to_version(step.version());
  const Version oldest = version - std::max(kUndoingTime, wire::step_of(step.settings()));
  absl::erase_if(jumps_, [&](const auto& each) { return each.second.back().version < oldest; });
  std::vector<Change> changes(numbering_->keys.size());
  // By key, of the changes that are not counted as they came.
  absl::flat_hash_map<std::uint64_t, Return> returns;
  const auto note = [&](std::uint32_t at, std::int32_t size, bool is_gap) {
    if (at >= changes.size()) changes.resize(at + 1);
    changes[at] = {counted(size, is_gap), is_gap};
    const bool is_jump = std::abs(size) > kReturnLimit;
    if (!is_jump && !is_gap) return;
    const std::uint64_t key = numbering_->keys[at];
    if (is_jump) jumps_.try_emplace(key);
    if (jumps_.contains(key)) returns[key] = {size, is_gap};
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
  absl::flat_hash_map<std::uint64_t, Undoing> undoings;
  for (auto& [key, jumps] : jumps_) {
    std::erase_if(jumps, [&](const Jump& jump) { return jump.version < oldest; });
    const auto found = returns.find(key);
    const Return change =
        found != returns.end() ? found->second : Return{changes[numbering_->of(key)].size()};
    if (change.size == 0) continue;
    Undoing undoing = follow(jumps, change, version);
    if (!undoing.jumps.empty()) undoings[key] = std::move(undoing);
  }
  is_shared_ = true;
  if (last_change_ == Version{}) last_change_ = version;
  const bool is_usual = step.usual().size() > 0 && step.usual().days() > 0;
  auto moves = std::make_shared<const StepMoves>(StepMoves{
      version, last_change_, is_usual ? step.usual().usual_size() : 0,
      is_usual ? step.usual().days() : 0, numbering_, std::move(changes), std::move(undoings)});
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
