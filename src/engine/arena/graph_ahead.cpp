#include "arena/graph_ahead.hpp"

#include <algorithm>
#include <atomic>
#include <bit>
#include <numeric>

namespace comove {
namespace {

/// A scan of all pairs takes as long as multiplying this share of them here.
constexpr double kMostFreshShare = 0.4;
/// A list of more links than this for each slot, or this share of all pairs, and this many more, is
/// slower than a scan's bits.
constexpr std::size_t kLinksPerSlot = 64;
constexpr std::size_t kLinksDivisor = 128;
constexpr std::size_t kSpareLinks = 20'000;
/// Rows are multiplied this many at a time, so that their products stay in the nearest cache.
constexpr std::size_t kRowsAtOnce = 256;
/// Less than so many pairs, times their places, is not worth waking another thread for.
constexpr double kCrewProducts = 3e8;
/// Beyond so many near pairs, their products are shared out, and those of the earlier window wait
/// for the close, when only the links need them.
constexpr std::size_t kManyPairs = 1'000'000;
/// With so many slots to multiply afresh, it pays to round all the series for a scan.
constexpr std::size_t kLeastUnwatchedToScan = 128;
/// A smaller market's two windows close sooner than a thread wakes.
constexpr Vertex kMostSlotsInTurn = 8000;

}  // namespace

const WindowPtr& GraphAhead::fit_earlier(const Window& window) {
  const WindowPtr& earlier = window.earlier();
  if (!earlier) earlier_.reset();
  if (earlier && !earlier_) earlier_.emplace(series_.crew());
  return earlier;
}

void GraphAhead::prepare(const std::stop_token& stop) {
  near_.renew(series_.whole(), series_.crew(), stop);
  const WindowPtr& earlier = fit_earlier(series_.window());
  if (earlier && earlier_->prepare(earlier)) forget_products();
  if (!near_.covers(series_.window())) return;
  const bool are_many = near_.count_pairs() > kManyPairs;
  products_.resize(near_.tiles());
  (are_many ? series_.crew() : Crew::alone()).for_each(near_.tiles(), [&](std::size_t tile) {
    Products& products = products_[tile];
    if (products.are_stored || stop.stop_requested()) return;
    series_.multiply(near_.pairs(tile), products.recent);
    products.earlier.clear();
    if (earlier && !are_many) earlier_->multiply(near_.pairs(tile), products.earlier);
    products.are_stored = true;
  });
}

void GraphAhead::forget_products() {
  for (Products& products : products_) products.are_stored = false;
}

bool GraphAhead::close(const WindowPtr& window) {
  const WindowPtr& earlier = fit_earlier(*window);
  bool holds = true;
  bool holds_earlier = true;
  Crew& crew = window->instruments() > kMostSlotsInTurn ? series_.crew() : Crew::alone();
  crew.for_each(earlier ? 2 : 1, [&](std::size_t task) {
    if (task == 0) holds = series_.close(window);
    if (task == 1) holds_earlier = earlier_->close(earlier);
  });
  if (!holds || !holds_earlier) forget_products();
  return holds;
}

Bundles GraphAhead::edges() {
  if (std::optional<Bundles> bundles = edges_if_foreseen()) return std::move(*bundles);
  return scan_pairs(series_.whole(), earlier_ ? &earlier_->whole() : nullptr, series_.crew());
}

std::optional<Bundles> GraphAhead::edges_if_foreseen() {
  std::optional<Bundles> bundles;
  if (near_.covers(series_.window())) {
    bundles = foreseen_edges(!products_.empty() && products_.size() == near_.tiles() &&
                             std::ranges::all_of(products_, &Products::are_stored));
  }
  was_foreseen_ = bundles.has_value();
  return bundles;
}

std::optional<Bundles> GraphAhead::foreseen_edges(bool has_products) {
  const std::vector<Standing> standings = near_.standings(series_, has_products);
  const std::span<const Vertex> all = series_.first(series_.slots());
  std::vector<Vertex> loud;
  std::vector<Vertex> unwatched;
  for (const Vertex v : all) {
    if (standings[v] != Standing::kCalm)
      (standings[v] == Standing::kLoud ? loud : unwatched).push_back(v);
  }
  const std::size_t fresh = loud.size() * loud.size() / 2 + unwatched.size() * all.size();
  const std::size_t pairs = all.size() * all.size() / 2;
  if (static_cast<double>(fresh) > kMostFreshShare * static_cast<double>(pairs))
    return std::nullopt;

  const bool scans = unwatched.size() >= kLeastUnwatchedToScan;
  if (scans) {
    const SlotSeries& whole = series_.whole();
    rounded_.round(whole, all, RoundedSeries::grain_for(whole), series_.crew());
  }

  // The longest tasks come first.
  const std::size_t unwatched_tasks = count_tiles(unwatched.size());
  const std::size_t fresh_tasks = unwatched_tasks + count_tiles(loud.size());
  const auto links_of = [&](std::size_t task) {
    if (task >= fresh_tasks) return near_links(task - fresh_tasks, standings, has_products);
    if (task < unwatched_tasks) {
      const auto some = piece<Vertex>(unwatched, task, kTile);
      return scans ? scanned_links(some, standings) : fresh_links(some, all, standings);
    }
    const auto later = std::span<const Vertex>(loud).subspan((task - unwatched_tasks) * kTile);
    return fresh_links(piece(later, 0, kTile), later, standings);
  };
  const std::size_t most_links =
      std::max(kLinksPerSlot * all.size(), pairs / kLinksDivisor) + kSpareLinks;
  std::atomic<std::size_t> count = 0;
  std::vector<Links> links(fresh_tasks + near_.tiles());
  const bool is_much =
      fresh * series_.window().length() > kCrewProducts || near_.count_pairs() > kManyPairs;
  Crew& crew = is_much ? series_.crew() : Crew::alone();
  crew.for_each(links.size(), [&](std::size_t task) {
    if (count > most_links) return;
    links[task] = links_of(task);
    count += links[task].pairs.size();
    if (earlier_) keep_new(links[task]);
  });
  if (count > most_links) return std::nullopt;

  Bundles bundles(count_tiles(all.size()));
  const auto add = [&](const Links& some) {
    for (const auto [a, b] : some.pairs)
      bundles[b / kTile].push_back({a, std::uint64_t{1} << b % kTile});
  };
  std::ranges::for_each(std::span(links).first(fresh_tasks), add);
  crew.for_each(near_.tiles(), [&](std::size_t tile) { add(links[fresh_tasks + tile]); });
  return bundles;
}

/// Leaves out the pairs that are multiplied afresh anyway.
GraphAhead::Links GraphAhead::near_links(std::size_t tile, std::span<const Standing> standings,
                                         bool has_products) const {
  const std::span<const Edge> pairs = near_.pairs(tile);
  std::vector<std::int16_t> late;
  if (!has_products) series_.multiply(pairs, late);
  std::vector<std::uint32_t> places =
      series_.find_links(pairs, has_products ? products_[tile].recent : late);
  std::erase_if(places, [&](std::uint32_t i) {
    return static_cast<int>(standings[pairs[i].a]) + static_cast<int>(standings[pairs[i].b]) > 1;
  });
  Links links;
  links.pairs.reserve(places.size());
  for (const std::uint32_t i : places) links.pairs.push_back(pairs[i]);
  if (!earlier_) return links;
  if (!has_products || products_[tile].earlier.empty()) {
    earlier_->multiply(links.pairs, links.earlier);
    return links;
  }
  links.earlier.reserve(places.size());
  for (const std::uint32_t i : places) {
    const bool holds = !earlier_->is_unforeseen(pairs[i].a) && !earlier_->is_unforeseen(pairs[i].b);
    if (!holds) earlier_->multiply(pairs.subspan(i, 1), late);
    links.earlier.push_back(holds ? products_[tile].earlier[i] : late.front());
  }
  return links;
}

/// Of up to kTile slots of one standing. A pair of such comes only with its lesser as the column.
GraphAhead::Links GraphAhead::fresh_links(std::span<const Vertex> columns,
                                          std::span<const Vertex> rows,
                                          std::span<const Standing> standings) const {
  Links links;
  for (std::size_t part = 0; part < count_pieces(rows.size(), kRowsAtOnce); ++part) {
    const std::span<const Vertex> some = piece(rows, part, kRowsAtOnce);
    const std::vector<KnownSeries::Misses> misses = series_.find_misses(columns, some);
    for (std::size_t i = 0; i < some.size(); ++i) {
      std::uint64_t among = low_bits(columns.size()) & ~misses[i].sure;
      if (among == 0) continue;
      if (standings[some[i]] == standings[columns.front()])
        among &= low_bits(std::ranges::lower_bound(columns, some[i]) - columns.begin());
      for (among &= ~series_.settle(columns, some[i], misses[i], among); among != 0;
           among &= among - 1) {
        const auto [lesser, greater] = std::minmax(columns[std::countr_zero(among)], some[i]);
        links.pairs.push_back({greater, lesser});
      }
    }
  }
  if (earlier_) earlier_->multiply(links.pairs, links.earlier);
  return links;
}

/// The same for up to kTile unwatched slots with all others, and several times as fast.
GraphAhead::Links GraphAhead::scanned_links(std::span<const Vertex> unwatched,
                                            std::span<const Standing> standings) const {
  Links links;
  for (const auto [slot, rows] : link_rows(rounded_, unwatched, series_.first(series_.slots()))) {
    for (std::uint64_t rest = rows; rest != 0; rest &= rest - 1) {
      const Vertex own = unwatched[std::countr_zero(rest)];
      if (standings[slot] == Standing::kUnwatched && own >= slot) continue;
      links.pairs.push_back({std::max(own, slot), std::min(own, slot)});
    }
  }
  if (earlier_) earlier_->multiply(links.pairs, links.earlier);
  return links;
}

/// Keeps the links that are new: in the earlier window both ends moved, and they were not linked.
void GraphAhead::keep_new(Links& links) const {
  const Window& window = earlier_->window();
  std::vector<std::uint8_t> is_old(links.pairs.size());
  for (const std::uint32_t i : earlier_->find_links(links.pairs, links.earlier)) is_old[i] = 1;
  std::size_t count = 0;
  for (std::size_t i = 0; i < is_old.size(); ++i) {
    const auto [a, b] = links.pairs[count] = links.pairs[i];
    count += window.moves_enough(a) && window.moves_enough(b) ? 1 - is_old[i] : 0;
  }
  links.pairs.resize(count);
}

}  // namespace comove
