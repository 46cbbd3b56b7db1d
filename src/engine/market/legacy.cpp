// The part of PriceTable that only logs of formats 1 to 3 need, to replay as they were sealed.
#include "base/error.hpp"
#include "market/price_table.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// Whatever the settings were, an instrument whose price is older has no move within reach.
constexpr std::int64_t kLongestMemorySteps = wire::kMaxWindow + wire::kMaxHorizon + wire::kMaxGap;

}  // namespace

wire::Step PriceTable::seal_format_3(Version version, std::uint32_t slot_limit) {
  return seal(version, slot_limit, nullptr, 3);
}

wire::Step PriceTable::seal_format_2(Version version, std::uint32_t slot_limit) {
  return seal(version, slot_limit, nullptr, 2);
}

wire::Step PriceTable::seal_format_1(Version version) {
  invariant(trail_from_ == Version{}, "no seal of format 1 follows a later one");
  wire::Step step = begin_step(version);
  sealed_ = version;
  const std::size_t known = listings_.all().size();
  const std::vector<Move> moves = take_ticks(version).moves;
  const std::vector<SymbolId> slots = holders();
  for (const SymbolId symbol : std::span{slots}.subspan(known)) {
    step.add_new_symbols(symbols_.name(symbol));
  }
  step.mutable_returns()->Resize(slots.size(), 0);
  for (const Move& move : moves) step.set_returns(listings_.position(move.symbol), move.value);
  step.mutable_quiet()->resize((slots.size() + 7) / 8);
  const std::int64_t recent_ns = recent_from_ns(sealed_, settings_);
  for (const auto& [tick, seen] : listings_.all()) {
    if (tick.time_ns < recent_ns) mark_quiet(step, listings_.position(tick.symbol));
  }
  return step;
}

/// A replica may have come here from a checkpoint of format 1, which has only the prices. So every
/// replica starts from those alone, and assumes the most of what they leave open.
void PriceTable::leave_format_1() {
  const Version oldest = sealed_ - kLongestMemorySteps * wire::step_of(settings_);
  std::vector<SymbolId> busy;
  for (const auto& [tick, seen] : listings_.all()) {
    if (std::chrono::floor<std::chrono::seconds>(to_time(tick.time_ns)) >= oldest) {
      busy.push_back(tick.symbol);
    }
  }
  universe_ = Universe(sealed_, settings_, holders(), busy);
  listings_.mark_all_seen(sealed_);
}

}  // namespace comove
