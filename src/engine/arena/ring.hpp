#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "measure/known_series.hpp"

namespace comove {

/// By slot: whether no group of an earlier rank has it.
using FreeSlots = std::vector<std::uint8_t>;

/// What is stored about one group's surroundings, so that the close costs it next to no product.
///
/// The ring itself is a clique's members and the slots that miss fewest of them, with all their
/// pairs. Each has a *place* in it. The rest of the market has been compared with a few members,
/// the *pivots*. Most of it is so far from those that no step can let it join the group, unless the
/// pivots leave or jump. The others are the *fringe*, whose products with the pivots are kept.
class Ring {
 public:
  using Places = std::vector<std::uint32_t>;

  /// Around `centre`, with the slots of `also` and about `around` more. The series is borrowed.
  Ring(const KnownSeries& series, const Clique& centre, const Clique& also, const FreeSlots& free,
       std::size_t around);

  bool is_drawn_closed() const { return is_drawn_closed_; }
  /// By place. The centre comes first, with its loosest members in front.
  std::span<const Vertex> slots() const { return slots_; }
  /// The places of those of `slots` that it has, rising.
  Places places_of(const Clique& slots) const;
  Clique slots_at(const Places& places) const;

  /// Computes the pairs of the slots that the close has replaced. Call it before the next two.
  void catch_up();

  /// Sets out[i] to what places[i] misses among the kTile places from `block * kTile` on.
  void find_misses(std::size_t block, std::span<const std::uint32_t> places,
                   KnownSeries::Misses* out) const;

  /// Adds free slots of the whole market to a clique of the closed window until none fits.
  Clique extend(Clique clique, const FreeSlots& free) const;

 private:
  using Slots = std::vector<Vertex>;
  static constexpr std::uint16_t kOutside = UINT16_MAX;
  static constexpr std::size_t kPivots = KnownSeries::kFew;

  void list_fringes(const KnownSeries::Products<kPivots>* products);
  Slots nearest(Slots shortlist, std::size_t members, std::size_t count) const;
  Slots hopefuls_inside(const Places& members, const FreeSlots& free) const;
  std::optional<Slots> hopefuls_outside(const Clique& clique, const Places& members,
                                        const FreeSlots& free) const;
  bool has(Vertex v) const { return v < places_.size() && places_[v] != kOutside; }

  const KnownSeries* series_;
  Slots slots_;
  /// By slot of the market.
  std::vector<std::uint16_t> places_;
  /// The ring's slots, rising, and the place of each.
  Slots sorted_;
  std::vector<std::uint16_t> sorted_places_;
  /// Block b's products with the place p are at b * size + p.
  std::unique_ptr<KnownSeries::Products<kTile>[]> products_;
  bool is_drawn_closed_;
  bool is_caught_up_;

  Slots pivots_;
  /// The nearest first. A calmer step needs fewer of them.
  struct Fringe {
    Slots slots;
    std::vector<KnownSeries::Products<kPivots>> products;
  };
  std::vector<Fringe> fringes_;
  /// The products of the nearest with the first kTile places.
  std::vector<KnownSeries::Products<kTile>> near_products_;
};

/// As Ring::extend(), for a clique that has no ring. It takes a pass over the whole market.
Clique extend_unprepared(const KnownSeries& series, Clique clique, const FreeSlots& free);

}  // namespace comove
