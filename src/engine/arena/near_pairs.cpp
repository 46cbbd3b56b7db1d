#include "arena/near_pairs.hpp"

#include <algorithm>
#include <atomic>
#include <bit>
#include <cmath>
#include <limits>
#include <numeric>
#include <ranges>

namespace comove {
namespace {

/// A few slots in a hundred have more than so many steps' usual share of their squared spread in
/// the places outside a core: this many for each of those places, and this many more.
constexpr float kSharesPerPlace = 2.5F;
constexpr float kSpareShares = 1.5F;
/// Cores are made to last longer while a step would take more products than the first, which are
/// some 20 ms of one core. Beyond the second, a second is too short.
constexpr std::uint64_t kEasyProducts = 6'000'000'000;
constexpr std::uint64_t kMostProducts = 120'000'000'000;
/// A tile is scanned again when this share of its core's steps are left, in case one is missed.
constexpr std::size_t kEarlyDivisor = 4;
/// Covers the floats in which spreads and cosines are compared.
constexpr float kSpreadError = 1.0005F;

/// It keeps up to this many pairs for each slot, or this share of all, and this many more. Then it
/// rests for some steps.
constexpr std::size_t kPairsPerSlot = 128;
constexpr std::size_t kPairsDivisor = 128;
constexpr std::size_t kSparePairs = 20'000;
constexpr std::uint64_t kRestingSteps = 10;
/// If more than this share of the slots are unwatched, it starts afresh.
constexpr std::size_t kUnwatchedDivisor = 4;

float threshold_of(const Window& window) {
  return static_cast<float>(window.threshold_e4()) / 1e4F;
}

std::size_t most_pairs(const Window& window) {
  const std::size_t slots = window.instruments();
  return std::max(kPairsPerSlot, slots / 2 / kPairsDivisor) * slots + kSparePairs;
}

/// Work that one thread does in a small part of a step is not worth waking others for.
Crew& crew_for(std::uint64_t products, Crew& crew) {
  return products > kEasyProducts ? crew : Crew::alone();
}

}  // namespace

std::optional<NearPairs::Plan> NearPairs::plan_for(const Window& window) {
  const std::uint64_t slots = window.instruments();
  const std::uint64_t products = slots * slots / 2 * window.length();
  const auto length = static_cast<float>(window.length());
  const std::uint64_t portions = 1 + products / kEasyProducts;
  const float wanted = kSharesPerPlace * static_cast<float>(portions) + kSpareShares;
  // At these two ends, the near pairs begin at about 0.9 and 0.75 of the threshold.
  const float square = threshold_of(window) * threshold_of(window);
  const float outside = std::clamp(wanted / length, square / 4, square / 2);
  const float steps = (outside * length - kSpareShares) / kSharesPerPlace + 0.01F;
  const Plan plan{outside, static_cast<std::size_t>(std::max(steps, 1.0F))};
  if (products / plan.steps > kMostProducts) return std::nullopt;
  return plan;
}

bool NearPairs::continues(const Window& window) const {
  if (!last_ || window.instruments() < last_->instruments()) return false;
  const std::optional<std::size_t> shift = window.places_since(*last_);
  return shift && window.threshold_e4() == last_->threshold_e4() &&
         std::ranges::equal(last_->places().subspan(*shift),
                            window.places().first(window.length() - *shift), {}, &Place::market,
                            &Place::market);
}

bool NearPairs::covers(const Window& window) const {
  return continues(window) && std::ranges::all_of(tiles_, [&](const Tile& tile) {
           return tile.until >= std::max(window.position(), last_->position() + 1);
         });
}

bool NearPairs::is_unwatched(const Window& window, Vertex v) const {
  return v >= last_->instruments() || (watched_[v / kTile] >> v % kTile & 1) == 0 ||
         window.cap(v) != last_->cap(v) ||
         (&window.symbols() != &last_->symbols() &&
          window.symbols().keys[v] != last_->symbols().keys[v]);
}

void NearPairs::clear() {
  last_.reset();
  cores_.clear();
  tiles_.clear();
}

void NearPairs::renew(const SlotSeries& series, Crew& crew, const std::stop_token& stop) {
  const Window& window = series.window();
  const std::optional<Plan> plan = plan_for(window);
  if (!plan || (gave_up_at_ && window.position() - *gave_up_at_ < kRestingSteps)) return clear();
  if (*plan != plan_ || !continues(window)) clear();
  plan_ = *plan;
  if (&window != last_.get() && !scan_slots(take_core(series, crew), crew, stop)) clear();
  if (!last_ || scan_tiles(crew, stop)) return;
  gave_up_at_ = window.position();
  clear();
  rounded_ = {};
}

/// Returns the slots that the tiles which last know nothing of.
std::vector<Vertex> NearPairs::take_core(const SlotSeries& series, Crew& crew) {
  const Window& window = series.window();
  const Vertex slots = window.instruments();
  const std::uint64_t until = window.position() + plan_.steps;
  std::erase_if(cores_, [&](const Core& core) { return core.until <= window.position(); });
  std::vector<Vertex> unwatched;
  for (Vertex v = 0; v < slots && !cores_.empty(); ++v) {
    if (series.is_eligible(v) && is_unwatched(window, v)) unwatched.push_back(v);
  }
  if (kUnwatchedDivisor * unwatched.size() > slots) {
    unwatched.clear();
    clear();
  }

  last_ = series.shared_window();
  all_.resize(slots);
  std::iota(all_.begin(), all_.end(), 0);
  tiles_.resize(series.tiles());
  watched_.resize(series.tiles());
  for (std::size_t t = 0; t < watched_.size(); ++t) watched_[t] = series.eligible(t);
  // While the market is closed, windows differ in their holders alone.
  if (!cores_.empty() && cores_.back().until == until) cores_.pop_back();
  least_spreads_ = rounded_.round_from(series, plan_.steps, crew);
  cores_.push_back({until, least_spreads_});
  for (Core& core : cores_) {
    if (core.until == until) continue;
    core.spreads.resize(slots, std::numeric_limits<float>::infinity());
    for (const Vertex v : unwatched) core.spreads[v] = std::numeric_limits<float>::infinity();
    for (Vertex v = 0; v < slots; ++v)
      least_spreads_[v] = std::min(least_spreads_[v], core.spreads[v]);
  }
  return unwatched;
}

/// Adds the near pairs of up to kTile rows, as `b`, with the slots from `first_column` on.
void NearPairs::scan(std::span<const Vertex> rows, Vertex first_column,
                     std::vector<Edge>& pairs) const {
  const float threshold = threshold_of(*last_);
  const float near = std::sqrt((threshold * threshold - plan_.outside) / (1 - plan_.outside));
  thread_local std::vector<RoundedSeries::Find> room;
  for (const RoundedSeries::Find& find :
       rounded_.scan(rounded_.pack(rows), std::span(all_).subspan(first_column),
                     RoundedSeries::Rare::kAbove, room, near - threshold)) {
    for (std::uint64_t rest = find.sure | find.doubtful; rest != 0; rest &= rest - 1)
      pairs.push_back({first_column + find.column, rows[std::countr_zero(rest)]});
  }
}

/// Replaces all the pairs of these slots. Returns false if it has left off.
bool NearPairs::scan_slots(std::span<const Vertex> slots, Crew& crew, const std::stop_token& stop) {
  if (slots.empty()) return true;
  std::vector<std::uint8_t> is_listed(all_.size());
  for (const Vertex v : slots) is_listed[v] = 1;
  for (Tile& tile : tiles_)
    std::erase_if(tile.pairs, [&](Edge pair) { return is_listed[pair.a] + is_listed[pair.b] > 0; });
  std::atomic<std::size_t> count = count_pairs();
  const auto leaves_off = [&] { return stop.stop_requested() || count > most_pairs(*last_); };
  std::vector<std::vector<Edge>> found(count_tiles(slots.size()));
  const std::uint64_t products = slots.size() * all_.size() * last_->length();
  crew_for(products, crew).for_each(found.size(), [&](std::size_t block) {
    if (leaves_off()) return;
    scan(piece(slots, block, kTile), 0, found[block]);
    std::erase_if(found[block],
                  [&](Edge pair) { return is_listed[pair.a] != 0 && pair.a <= pair.b; });
    count += found[block].size();
  });
  if (leaves_off()) return false;
  for (const auto [a, b] : std::views::join(found))
    tiles_[std::min(a, b) / kTile].pairs.push_back({std::max(a, b), std::min(a, b)});
  return true;
}

/// Scans those that must be, and then those whose turn it is. Returns false if too many are near.
bool NearPairs::scan_tiles(Crew& crew, const std::stop_token& stop) {
  const std::uint64_t position = last_->position();
  const std::uint64_t until = position + plan_.steps;
  const std::size_t period = plan_.steps - plan_.steps / kEarlyDivisor;
  std::vector<std::size_t> due;
  for (std::size_t t = 0; t < tiles_.size(); ++t) {
    if (tiles_[t].until <= position || ((t + position) % period == 0 && tiles_[t].until < until))
      due.push_back(t);
  }
  std::ranges::stable_partition(due, [&](std::size_t t) { return tiles_[t].until <= position; });
  // Only the outcome counts, so the old pairs of all these tiles are left out from the start.
  std::atomic<std::size_t> count = count_pairs();
  for (const std::size_t t : due) count -= tiles_[t].pairs.size();
  const std::uint64_t products = due.size() * kTile * all_.size() / 2 * last_->length();
  crew_for(products, crew).for_each(due.size(), [&](std::size_t task) {
    if (stop.stop_requested() || count > most_pairs(*last_)) return;
    const std::size_t t = due[task];
    Tile& tile = tiles_[t];
    tile.pairs.clear();
    scan(piece<Vertex>(all_, t, kTile), t * kTile, tile.pairs);
    std::erase_if(tile.pairs, [](Edge pair) { return pair.a <= pair.b; });
    tile.until = until;
    count += tile.pairs.size();
  });
  return count <= most_pairs(*last_);
}

std::size_t NearPairs::count_pairs() const {
  std::size_t count = 0;
  for (const Tile& tile : tiles_) count += tile.pairs.size();
  return count;
}

std::vector<NearPairs::Standing> NearPairs::standings(const KnownSeries& series,
                                                      bool was_prepared) const {
  const float least_share = kSpreadError * std::sqrt(1 - plan_.outside);
  std::vector<Standing> standings(series.slots());
  for (Vertex v = 0; v < standings.size(); ++v) {
    if (!series.is_eligible(v)) continue;
    const bool is_lost =
        was_prepared ? series.is_unforeseen(v) || (watched_[v / kTile] >> v % kTile & 1) == 0
                     : is_unwatched(series.window(), v);
    if (is_lost) {
      standings[v] = Standing::kUnwatched;
      continue;
    }
    const bool is_calm =
        least_spreads_[v] * series.angle(v).cosine > least_share * series.spread(v);
    standings[v] = is_calm ? Standing::kCalm : Standing::kLoud;
  }
  return standings;
}

}  // namespace comove
