#include "arena/pair_scan.hpp"

#include <algorithm>
#include <bit>
#include <numeric>

namespace comove {
namespace {

using Rare = RoundedSeries::Rare;

/// Multiplying a slot's rounded series with a tile's costs about as much as settling this many
/// pairs, and so does rounding them.
constexpr std::size_t kSettlingsPerScan = 3;

/// A bundle's returns are fetched this many bundles before they are needed.
constexpr std::size_t kFetchAhead = 4;

void drop_empty(std::vector<Bundle>& bundles) {
  std::erase_if(bundles, [](const Bundle& bundle) { return bundle.rows == 0; });
}

/// Clears the bits of the pairs that are linked in `bytes`, among the tile's bundles that have
/// many. Returns, for each bundle, the bits that are still in doubt.
std::vector<std::uint64_t> drop_surely_linked(const RoundedSeries& rounded,
                                              std::span<const Vertex> rows,
                                              std::span<Bundle> bundles, bool may_scan) {
  std::vector<std::uint64_t> doubtful;
  std::vector<Vertex> columns;
  std::vector<std::size_t> places;
  for (const Bundle& bundle : bundles) {
    const bool is_scanned = may_scan && std::popcount(bundle.rows) > int{kSettlingsPerScan};
    if (is_scanned) {
      columns.push_back(bundle.slot);
      places.push_back(doubtful.size());
    }
    doubtful.push_back(is_scanned ? 0 : bundle.rows);
  }
  if (columns.empty()) return doubtful;
  std::vector<RoundedSeries::Find> room;
  for (const RoundedSeries::Find& find :
       rounded.scan(rounded.pack(rows), columns, Rare::kAbove, room)) {
    Bundle& bundle = bundles[places[find.column]];
    bundle.rows &= ~find.sure;
    doubtful[places[find.column]] = bundle.rows & find.doubtful;
  }
  return doubtful;
}

struct Series {
  explicit Series(const SlotSeries& series)
      : returns(series), slots(series.window().instruments()) {
    std::iota(slots.begin(), slots.end(), 0);
  }

  void round(Crew& crew) { rounded.round(returns, slots, RoundedSeries::grain_for(returns), crew); }

  const SlotSeries& returns;
  RoundedSeries rounded;
  /// Every slot, in rising order.
  std::vector<Vertex> slots;
};

std::vector<Bundle> link_tile(const Series& recent, std::size_t tile) {
  const Vertex first = tile * kTile;
  std::vector<Bundle> bundles = link_rows(recent.rounded, piece<Vertex>(recent.slots, tile, kTile),
                                          std::span(recent.slots).subspan(first));
  for (Bundle& bundle : bundles) {
    if (bundle.slot - first >= kTile) break;
    bundle.rows &= (std::uint64_t{1} << (bundle.slot - first)) - 1;
  }
  drop_empty(bundles);
  return bundles;
}

/// Keeps the links that are new: in the earlier window both ends moved, and they were not linked.
void keep_new(Series earlier, Bundles& bundles, Crew& crew) {
  const SlotSeries& returns = earlier.returns;
  std::size_t spared = 0;
  for (const std::vector<Bundle>& some : bundles) {
    for (const Bundle& bundle : some)
      spared += std::max(std::popcount(bundle.rows) - int{kSettlingsPerScan}, 0);
  }
  const bool may_scan = spared > kSettlingsPerScan * earlier.slots.size();
  if (may_scan) earlier.round(crew);

  crew.for_each(bundles.size(), [&](std::size_t tile) {
    const std::span<const Vertex> rows = piece<Vertex>(earlier.slots, tile, kTile);
    std::vector<Bundle>& some = bundles[tile];
    std::uint64_t moving = 0;
    for (const Vertex v : rows)
      moving |= std::uint64_t{returns.window().moves_enough(v)} << v % kTile;
    for (Bundle& bundle : some)
      bundle.rows &= returns.window().moves_enough(bundle.slot) ? moving : 0;
    const std::vector<std::uint64_t> doubtful =
        drop_surely_linked(earlier.rounded, rows, some, may_scan);
    for (std::size_t i = 0; i < some.size(); ++i) {
      if (i + kFetchAhead < some.size() && doubtful[i + kFetchAhead] != 0)
        returns.prefetch(some[i + kFetchAhead].slot);
      some[i].rows &= ~returns.linked_among(rows, doubtful[i], some[i].slot);
    }
    drop_empty(some);
  });
}

}  // namespace

Bundles scan_pairs(const SlotSeries& recent, const SlotSeries* earlier, Crew& crew) {
  Series series(recent);
  series.round(crew);
  Bundles bundles(recent.tiles());
  crew.for_each(bundles.size(), [&](std::size_t tile) { bundles[tile] = link_tile(series, tile); });
  if (earlier != nullptr) keep_new(Series(*earlier), bundles, crew);
  return bundles;
}

}  // namespace comove
