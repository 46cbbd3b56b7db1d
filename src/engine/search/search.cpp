#include "search/search.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "base/random.hpp"
#include "search/cliques.hpp"
#include "search/core.hpp"
#include "search/dive.hpp"
#include "search/walk.hpp"

namespace comove {
namespace {

/// The walk's turn. Long enough to hide the cost of resuming it.
constexpr Work kWalkTurn = 20'000;

/// How much walking follows each unit of the core's work. Short searches gain more from walking
/// than from narrower rows, and long ones get the narrow rows soon enough.
constexpr Work kWalkPerShrink = 3;
constexpr Work kWalkPerWaste = 16;
constexpr Work kWalkPerWasteAroundGroup = 64;

/// The same for dives, until there has been one for each vertex.
constexpr Work kWalkPerDive = 2;

}  // namespace

/// Takes turns between a walk and dives, which find cliques, and the core, which takes away the
/// vertices that they need not visit.
class Search::State {
 public:
  State(std::uint64_t seed, Terrain terrain)
      : around_one_group_(terrain == Terrain::kAroundOneGroup), walk_(seed), dive_random_(~seed) {}

  void rebase(const Graph& graph, const VertexSet& allowed) {
    invariant(allowed.words().size() == graph.row_words(), "the mask is as wide as the graph");
    leave_core();
    graph_ = &graph;
    allowed_ = allowed;
    best_ = complete(best_);
    core_.reset(graph, allowed, best_.size());
    dives_left_ = around_one_group_ ? 0 : core_.size();
    begin_polish();
  }

  void offer(std::span<const Vertex> vertices) {
    invariant(graph_ != nullptr, "rebase comes first");
    Clique clique = complete(vertices);
    if (clique.size() < best_.size()) return;
    leave_core();
    best_ = std::move(clique);
    begin_polish();
  }

  bool run(Work work, std::uint32_t target) {
    const std::size_t before = best_.size();
    for (Work spent = 0; spent < work && best_.size() < target && !proven();) {
      const Work turn = take_turn();
      spent += turn;
      work_ += turn;
    }
    return best_.size() > before;
  }

  const Clique& best() const { return best_; }
  bool proven() const { return core_.size() <= best_.size(); }
  Work work() const { return work_; }
  std::uint64_t selections() const { return walk_.selections(); }

 private:
  Clique complete(std::span<const Vertex> vertices) const {
    return extend_clique(*graph_, allowed_, repair_clique(*graph_, allowed_, vertices));
  }

  void begin_polish() {
    walk_.begin_polish(best_.size());
    walk_owed_ = kWalkTurn;
    dive_owed_ = 0;
  }

  void leave_core() {
    if (!walk_.is_inside()) return;
    if (!walk_.is_polishing()) current_ = core_.to_global(walk_.clique());
    walk_.leave(core_.globals());
  }

  Work take_turn() {
    if (walk_owed_ <= 0 || core_.is_packing()) return shrink();
    return dive_owed_ > 0 && dives_left_ > 0 ? dive() : walk();
  }

  Work jump(const Clique& clique) { return walk_.jump(core_.live(), core_.to_local(clique)); }

  Work walk() {
    Work work = 0;
    const bool polishing = walk_.is_polishing();
    if (!walk_.is_inside()) {
      walk_.enter(core_.rows(), core_.globals());
      work = 2 * core_.globals().size() + jump(polishing ? best_ : current_);
    } else {
      work = walk_.advance(core_.live(), core_.degrees(), kWalkTurn, best_.size());
    }
    if (walk_.size() > best_.size()) {
      best_ = extend_clique(*graph_, allowed_, core_.to_global(walk_.clique()));
      work += best_.size() * search::row_work(search::Rows::of(*graph_));
    }
    if (polishing && !walk_.is_polishing() && !current_.empty()) {
      work += current_.size() * search::row_work(search::Rows::of(*graph_));
      work += jump(repair_clique(*graph_, allowed_, current_));
    }
    walk_owed_ -= static_cast<std::int64_t>(work);
    dive_owed_ += work / kWalkPerDive;
    return work;
  }

  Work dive() {
    const search::Dive dive = search::dive(core_.rows(), core_.live(), best_.size(), dive_random_);
    --dives_left_;
    dive_owed_ -= static_cast<std::int64_t>(dive.work);
    if (dive.found) offer(core_.to_global(*dive.found));
    return dive.work;
  }

  Work shrink() {
    if (core_.is_packing()) leave_core();
    const search::Core::Step step = core_.shrink(best_.size());
    if (around_one_group_) {
      walk_owed_ += step.wasted ? step.work * kWalkPerWasteAroundGroup : 0;
    } else {
      walk_owed_ += step.work * (step.wasted ? kWalkPerWaste : kWalkPerShrink);
    }
    if (step.recounted) walk_.forget_ranks();
    if (step.found) offer(*step.found);
    return step.work;
  }

  bool around_one_group_;
  const Graph* graph_ = nullptr;
  VertexSet allowed_;
  Clique best_;
  /// Where the walk goes on from once it is back in the core and has done polishing. Until then
  /// it may date from an earlier graph.
  Clique current_;
  search::Core core_;
  search::Walk walk_;
  Random dive_random_;
  /// The core takes its next step once the walk has had this much.
  std::int64_t walk_owed_ = 0;
  std::int64_t dive_owed_ = 0;
  std::uint32_t dives_left_ = 0;
  Work work_ = 0;
};

Search::Search(std::uint64_t seed, Terrain terrain)
    : state_(std::make_unique<State>(seed, terrain)) {}
Search::Search(Search&&) noexcept = default;
Search& Search::operator=(Search&&) noexcept = default;
Search::~Search() = default;

void Search::rebase(const Graph& graph, const VertexSet& allowed) {
  state_->rebase(graph, allowed);
}
void Search::offer(std::span<const Vertex> vertices) { state_->offer(vertices); }
bool Search::run(Work work, std::uint32_t target) { return state_->run(work, target); }
const Clique& Search::best() const { return state_->best(); }
bool Search::proven() const { return state_->proven(); }
Work Search::work() const { return state_->work(); }
std::uint64_t Search::selections() const { return state_->selections(); }

}  // namespace comove
