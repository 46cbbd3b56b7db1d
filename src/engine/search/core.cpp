#include "search/core.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

#include "search/exact.hpp"
#include "search/sort.hpp"

namespace comove::search {
namespace {

constexpr Work kStepWork = 10'000;
constexpr Work kFirstProbeLimit = 25'000;
constexpr Work kLastProbeLimit = 100'000;

/// Bounds the packed matrix at 8 MB. A larger core is searched in the graph's own rows.
constexpr std::uint32_t kMaxPacked = 8192;

Work pack_work(Rows rows) { return 10 + 10 * rows.blocks(); }

}  // namespace

void Core::reset(const Graph& graph, const VertexSet& allowed, std::uint32_t best) {
  rows_ = Rows::of(graph);
  live_ = allowed;
  globals_.resize(graph.size());
  std::iota(globals_.begin(), globals_.end(), 0);
  degrees_.resize(graph.size());
  for_each_bit(allowed.words(), [&](Vertex v) {
    degrees_[v] = graph.degree(v);
    if (degrees_[v] < best) live_.erase(v);
  });
  size_ = live_.count();
  size_when_counted_ = graph.size();
  best_when_counted_ = best;
  probe_limit_ = kFirstProbeLimit;
  choose_stage();
}

Core::Step Core::shrink(std::uint32_t best) {
  if (queue_.empty()) {
    queue_ = live_.members();
    if (stage_ == Stage::kProbe) {
      queue_ = sorted_by(queue_, [&](Vertex v) { return degrees_[v]; });
      return {.work = 5 * queue_.size()};
    }
  }
  if (stage_ == Stage::kCount) return count_some(best);
  if (stage_ == Stage::kPack) return pack_some();
  return probe_one(best);
}

Clique Core::to_global(Clique clique) const {
  for (Vertex& v : clique) v = globals_[v];
  return clique;
}

Clique Core::to_local(std::span<const Vertex> clique) const {
  Clique local;
  auto place = globals_.begin();
  for (const Vertex global : clique) {
    place = std::find_if(place, globals_.end(), [&](Vertex v) { return v >= global; });
    const Vertex v = place - globals_.begin();
    if (live_.contains(v) && *place == global) local.push_back(v);
  }
  return local;
}

void Core::begin(Stage stage) {
  stage_ = stage;
  queue_.clear();
  visited_ = 0;
}

void Core::choose_stage() {
  const bool stale = size_ < size_when_counted_ - size_when_counted_ / 16;
  const bool narrower = size_ <= kMaxPacked && words_for(size_) * 4 <= rows_.words * 3;
  if (stale) {
    size_when_counted_ = size_;
    begin(Stage::kCount);
  } else {
    begin(narrower ? Stage::kPack : Stage::kProbe);
  }
}

void Core::remove(Vertex v) {
  live_.erase(v);
  --size_;
}

Core::Step Core::count_some(std::uint32_t best) {
  Step step;
  for (; visited_ < queue_.size() && step.work < kStepWork; step.work += row_work(rows_)) {
    const Vertex v = queue_[visited_++];
    degrees_[v] = live_.count_in({rows_[v], rows_.words});
    if (degrees_[v] < best) remove(v);
  }
  if (visited_ == queue_.size()) {
    step.recounted = true;
    choose_stage();
  }
  return step;
}

Core::Step Core::pack_some() {
  // Once the rows are in packed_, they are packed again in place, and this never reallocates.
  const std::size_t words = words_for(size_);
  packed_.resize(std::max(packed_.size(), size_ * words));
  Step step;
  for (; visited_ < queue_.size() && step.work < kStepWork; ++visited_) {
    pack_row(rows_[queue_[visited_]], live_.words().data(), rows_.words,
             packed_.data() + visited_ * words, words);
    step.work += pack_work(rows_);
  }
  if (visited_ == queue_.size()) renumber();
  return step;
}

void Core::renumber() {
  for (Vertex v = 0; v < size_; ++v) {
    globals_[v] = globals_[queue_[v]];
    degrees_[v] = degrees_[queue_[v]];
  }
  globals_.resize(size_);
  degrees_.resize(size_);
  rows_ = {packed_.data(), words_for(size_)};
  live_ = VertexSet::first(size_, rows_.words);
  choose_stage();
}

Core::Step Core::probe_one(std::uint32_t best) {
  if (best > best_when_counted_) {
    best_when_counted_ = best;
    if (degrees_[queue_[visited_]] < best) {
      size_when_counted_ = size_;
      begin(Stage::kCount);
      return {};
    }
  }
  const Vertex v = queue_[visited_++];
  VertexSet neighbours = live_;
  neighbours.intersect({rows_[v], rows_.words});
  const auto limit = static_cast<std::int64_t>(probe_limit_ / row_work(rows_));
  std::int64_t steps = limit;
  ExactAnswer answer = branch_and_bound(rows_, neighbours, best, steps);

  Step step{.work = 200 + (limit - steps) * row_work(rows_), .wasted = !answer.complete};
  if (answer.clique) {
    answer.clique->push_back(v);
    step.found = to_global(std::move(*answer.clique));
  } else if (answer.complete) {
    remove(v);
  }
  if (visited_ == queue_.size()) probe_limit_ = std::min(2 * probe_limit_, kLastProbeLimit);
  if (visited_ == queue_.size() || size_ < size_when_counted_ - size_when_counted_ / 8) {
    choose_stage();
  }
  return step;
}

}  // namespace comove::search
