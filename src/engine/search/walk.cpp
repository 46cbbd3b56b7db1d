#include "search/walk.hpp"

#include <algorithm>
#include <array>
#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/walk.cpp"
#include <hwy/foreach_target.h>

#include "search/stepper-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace comove::search::HWY_NAMESPACE {

HWY_FLATTEN Work jump(const Ground& ground, std::span<const Vertex> clique) {
  Position<0, 0> position(ground, 0, clique.size());
  position.assign(clique);
  return position.work();
}

template <std::size_t kWords, std::size_t kMissPlanes>
HWY_NOINLINE HWY_FLATTEN Work advance_with(const Ground& ground, const Phase& phase,
                                           const Limits& limits, Course& course) {
  // The stepper works on copies, which the compiler can keep in registers.
  Stepper<kWords, kMissPlanes> stepper(ground, phase, limits, course);
  const Work work = stepper.run();
  course = stepper.course();
  return work;
}

Work advance(const Ground& ground, const Phase& phase, const Limits& limits, Course& course) {
  // A clique that fills these planes is a record, and so ends the stretch.
  constexpr std::size_t kFew = 7;
  if (std::max(limits.best, course.size) + 1 >= 1U << kFew) {
    return advance_with<0, 0>(ground, phase, limits, course);
  }
  switch (ground.rows.words) {
    case 8:
      return advance_with<8, kFew>(ground, phase, limits, course);
    case 16:
      return advance_with<16, kFew>(ground, phase, limits, course);
    case 24:
      return advance_with<24, kFew>(ground, phase, limits, course);
    default:
      return advance_with<0, kFew>(ground, phase, limits, course);
  }
}

}  // namespace comove::search::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace comove::search {

namespace {

/// No one phase does well on every kind of graph, so all take turns.
constexpr std::array kCycle{
    Phase{Pick::kHighestDegree, Kick::kForce, 0, 1},
    Phase{Pick::kLowestPenalty, Kick::kRestart, 0, 3},
    Phase{Pick::kRandom, Kick::kNudge, 8, 2},
    Phase{Pick::kRandom, Kick::kForce, 0, 1},
    Phase{Pick::kLowestPenalty, Kick::kForce, 0, 1},
    Phase{Pick::kRandom, Kick::kNudge, 16, 1},
};
constexpr Phase kPolish{Pick::kRandom, Kick::kNudge, 16, 1};

/// A round starts short, so that a small budget sees every phase, and grows with the time spent on
/// one graph, so that a long search can follow long paths.
std::uint64_t round_length(std::uint32_t best, std::uint64_t selections) {
  return std::max<std::uint64_t>(300 + best, selections / 64);
}

}  // namespace

HWY_EXPORT(jump);
HWY_EXPORT(advance);

void Walk::enter(Rows rows, std::span<const Vertex> globals) {
  rows_ = rows;
  course_.size = 0;
  ranked_ = false;
  table_.assign(table::kRows * rows.words, 0);
  for (Vertex v = 0; v < globals.size() && globals[v] < global_penalties_.size(); ++v) {
    for (unsigned bits = global_penalties_[globals[v]]; bits != 0; bits &= bits - 1) {
      row(table::kPenalties + std::countr_zero(bits))[v / 64] |= std::uint64_t{1} << (v % 64);
    }
  }
}

void Walk::leave(std::span<const Vertex> globals) {
  global_penalties_.resize(std::max<std::size_t>(global_penalties_.size(), globals.back() + 1));
  for (const Vertex global : globals) global_penalties_[global] = 0;
  for (std::size_t plane = 0; plane < table::kPenaltyPlanes; ++plane) {
    for_each_bit(row(table::kPenalties + plane),
                 [&](Vertex v) { global_penalties_[globals[v]] |= 1 << plane; });
  }
  table_.clear();
}

Work Walk::rank(const VertexSet& live, std::span<const std::uint32_t> degrees) {
  std::uint32_t highest = 0;
  std::uint32_t lowest = ~0U;
  for_each_bit(live.words(), [&](Vertex v) {
    highest = std::max(highest, degrees[v]);
    lowest = std::min(lowest, degrees[v]);
  });
  const auto shift = std::bit_width((highest - lowest) >> table::kRankPlanes);
  for (std::size_t w = 0; w < rows_.words; ++w) {
    std::array<std::uint64_t, table::kRankPlanes> planes{};
    for_each_bit(live.words().subspan(w, 1), [&](Vertex bit) {
      const std::uint64_t rank = (highest - degrees[w * 64 + bit]) >> shift;
      for (std::size_t p = 0; p < planes.size(); ++p) planes[p] |= ((rank >> p) & 1) << bit;
    });
    for (std::size_t p = 0; p < planes.size(); ++p) row(table::kRanks + p)[w] = planes[p];
  }
  ranked_ = true;
  return 6 * live.count();
}

Work Walk::jump(const VertexSet& live, std::span<const Vertex> clique) {
  course_.size = clique.size();
  return HWY_DYNAMIC_DISPATCH(jump)({rows_, live.words().data(), table_.data()}, clique);
}

void Walk::begin_polish(std::uint32_t best) {
  polish_left_ = 2 * round_length(best, 0);
  phase_left_ = std::min(phase_left_, kCycle[phase_].rounds * round_length(best, 0));
  selections_at_polish_ = course_.selections;
  course_.kick_due = false;
}

void Walk::next_phase(std::uint32_t best) {
  phase_ = (phase_ + 1) % kCycle.size();
  phase_left_ =
      kCycle[phase_].rounds * round_length(best, course_.selections - selections_at_polish_);
  course_.kick_due = true;
}

Work Walk::advance(const VertexSet& live, std::span<const std::uint32_t> degrees, Work work,
                   std::uint32_t best) {
  if (!is_polishing() && phase_left_ == 0) next_phase(best);
  const Phase& phase = is_polishing() ? kPolish : kCycle[phase_];
  std::uint64_t& left = is_polishing() ? polish_left_ : phase_left_;
  if (phase.pick == Pick::kHighestDegree && !ranked_) return rank(live, degrees);

  const Limits limits{.selections = course_.selections + left, .work = work, .best = best};
  const Work spent = HWY_DYNAMIC_DISPATCH(advance)({rows_, live.words().data(), table_.data()},
                                                   phase, limits, course_);
  left = limits.selections - course_.selections;
  return spent;
}

Clique Walk::clique() const {
  Clique clique;
  clique.reserve(size());
  for_each_bit({table_.data() + table::kMembers * rows_.words, rows_.words},
               [&](Vertex v) { clique.push_back(v); });
  return clique;
}

}  // namespace comove::search
#endif
