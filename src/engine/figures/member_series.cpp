#include "figures/member_series.hpp"

#include <hwy/cache_control.h>

#include <algorithm>
#include <array>
#include <optional>

#include "view/vectorised.hpp"

namespace comove {
namespace {

/// The members that one task copies.
constexpr std::size_t kTaskMembers = 256;
/// Rings are added this many at a time, while as many more are fetched.
constexpr std::size_t kRingsAtOnce = 8;
constexpr std::size_t kLineFloats = 16;

/// Adds to each sum the rings' values, in their order. `next` are those that come after them.
template <std::size_t kRings, typename Value>
void add_rings(const Value* const* first, const Value* const* next, const double* first_weight,
               std::span<double> all) {
  std::array<const Value*, kRings> rings;
  std::array<double, kRings> weights;
  std::copy_n(first, kRings, rings.begin());
  std::copy_n(first_weight, kRings, weights.begin());
  double* const sums = all.data();
  const auto add = [&](std::size_t t) {
    double sum = sums[t];
    for (std::size_t i = 0; i < kRings; ++i) sum += rings[i][t] * weights[i];
    sums[t] = sum;
  };
  std::size_t at = 0;
  for (; at + kLineFloats <= all.size(); at += kLineFloats) {
    for (std::size_t i = 0; i < kRings; ++i) hwy::Prefetch(next[i] + at);
#pragma GCC unroll 1
    for (std::size_t t = 0; t < kLineFloats; ++t) add(at + t);
  }
  for (std::size_t i = 0; i < kRings; ++i) hwy::Prefetch(next[i] + all.size() - 1);
  for (; at < all.size(); ++at) add(at);
}

/// Adds to each sum the members' values, each times its weight.
void add_members(std::span<const Vertex> members, const auto& ring_of,
                 std::span<const double> weights, std::span<double> sums) {
  std::vector<decltype(ring_of(0))> rings(members.size() + kRingsAtOnce, ring_of(members.back()));
  std::ranges::transform(members, rings.begin(), ring_of);
  vectorised([weights, rings = rings.data(), sums] {
    std::size_t i = 0;
    for (; i + kRingsAtOnce <= weights.size(); i += kRingsAtOnce) {
      add_rings<kRingsAtOnce>(rings + i, rings + i + kRingsAtOnce, &weights[i], sums);
    }
    for (; i < weights.size(); ++i) add_rings<1>(rings + i, rings + i + 1, &weights[i], sums);
  });
}

}  // namespace

MemberSeries::MemberSeries(const Window& window, std::span<const Clique> groups,
                           const SlotSeries* held, Crew& crew)
    : window_(window), known_(window.length()) {
  const std::optional<std::size_t> shift =
      held != nullptr && held->tiles() > 0 ? window.places_since(held->window()) : std::nullopt;
  if (shift) {
    held_ = held;
    known_ -= *shift;
    oldest_ = held->index(*shift);
  }
  for (const Clique& group : groups) {
    for (const Vertex v : group) {
      if (!is_held(v)) copied_.push_back(v);
    }
  }
  std::ranges::sort(copied_);
  copy(crew);
}

std::vector<double> MemberSeries::market_of(const Window& window) {
  std::vector<double> market(window.view().market_neutral() ? window.length() : 0);
  for (std::size_t t = 0; t < market.size(); ++t) {
    market[t] = static_cast<double>(window.places()[t].market);
  }
  return market;
}

bool MemberSeries::is_held(Vertex v) const {
  if (held_ == nullptr) return false;
  const Window& then = held_->window();
  return v < then.instruments() && then.cap(v) == window_.cap(v) &&
         (&then.symbols() == &window_.symbols() ||
          then.symbols().keys[v] == window_.symbols().keys[v]);
}

void MemberSeries::copy(Crew& crew) {
  const std::size_t length = window_.length();
  copies_.resize(copied_.size() * length);
  crew.for_each(count_pieces(copied_.size(), kTaskMembers), [&](std::size_t task) {
    float* ring = &copies_[task * kTaskMembers * length];
    window_.for_each_series(&Place::returns, piece<Vertex>(copied_, task, kTaskMembers),
                            [&](Vertex v, std::span<std::int32_t> series) {
                              cap_all(series, window_.cap(v));
                              std::ranges::rotate_copy(
                                  series, series.end() - static_cast<std::ptrdiff_t>(oldest_),
                                  ring);
                              ring += length;
                            });
  });
}

const float* MemberSeries::ring_of(Vertex v) const {
  if (is_held(v)) return held_->of(v);
  return &copies_[(std::ranges::lower_bound(copied_, v) - copied_.begin()) * window_.length()];
}

std::vector<double> MemberSeries::weighted_sum(std::span<const Vertex> members,
                                               std::span<const double> weights) const {
  std::vector<double> sums(window_.length());
  if (members.empty()) return sums;
  if (hindsight_ != nullptr) {
    add_members(
        members, [this](Vertex v) { return hindsight_->in_window(v); }, weights, sums);
    return sums;
  }
  add_members(
      members, [this](Vertex v) { return ring_of(v); }, weights, sums);
  std::ranges::rotate(sums, sums.begin() + static_cast<std::ptrdiff_t>(oldest_));
  for (std::size_t t = known_; t < sums.size(); ++t) {
    const Place& place = window_.places()[t];
    double sum = 0;
    for (std::size_t i = 0; i < members.size(); ++i)
      sum += window_.at(place, members[i]) * weights[i];
    sums[t] = sum;
  }
  return sums;
}

}  // namespace comove
