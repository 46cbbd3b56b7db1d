#include "search/walk.hpp"

#include <algorithm>
#include <bit>
#include <cstdlib>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/walk.cpp"
#include <hwy/foreach_target.h>

#include "search/stepper-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace comove::search::HWY_NAMESPACE {

Work jump(const Ground& ground, std::span<const Vertex> clique) {
  Position<0> position(ground, 0, clique.size());
  position.clear();
  for (const Vertex v : clique) position.add(v);
  return position.work();
}

template <std::size_t kWords>
HWY_NOINLINE HWY_FLATTEN Work advance_at_width(const Ground& ground, Course& course,
                                               std::uint32_t& size, Work work, std::uint32_t best) {
  Stepper<kWords> stepper(ground, course, size, best);
  stepper.run(work);
  course = stepper.course();
  size = stepper.position().size();
  return stepper.position().work();
}

Work advance(const Ground& ground, Course& course, std::uint32_t& size, Work work,
             std::uint32_t best) {
  switch (ground.rows.words) {
    case 8:
      return advance_at_width<8>(ground, course, size, work, best);
    case 16:
      return advance_at_width<16>(ground, course, size, work, best);
    case 24:
      return advance_at_width<24>(ground, course, size, work, best);
    default:
      return advance_at_width<0>(ground, course, size, work, best);
  }
}

}  // namespace comove::search::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace comove::search {

HWY_EXPORT(jump);
HWY_EXPORT(advance);

void Walk::enter(Rows rows, std::span<const Vertex> globals) {
  rows_ = rows;
  size_ = 0;
  table_.assign(table::kRows * rows.words, 0);
  std::ranges::fill(row(table::kOnes), ~std::uint64_t{0});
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

void Walk::rank(const VertexSet& live, std::span<const std::uint32_t> degrees) {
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
}

Work Walk::jump(const VertexSet& live, std::span<const Vertex> clique) {
  size_ = clique.size();
  return HWY_DYNAMIC_DISPATCH(jump)({rows_, live.words().data(), table_.data()}, clique);
}

Work Walk::advance(const VertexSet& live, Work work, std::uint32_t best) {
  return HWY_DYNAMIC_DISPATCH(advance)({rows_, live.words().data(), table_.data()}, course_, size_,
                                       work, best);
}

Clique Walk::clique() const {
  Clique clique;
  clique.reserve(size_);
  for_each_bit({table_.data() + table::kMembers * rows_.words, rows_.words},
               [&](Vertex v) { clique.push_back(v); });
  return clique;
}

}  // namespace comove::search
#endif
