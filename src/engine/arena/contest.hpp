#pragma once

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "arena/ring.hpp"
#include "base/random.hpp"
#include "search/reduction.hpp"
#include "search/search.hpp"

namespace comove {

/// Searches a ring for a larger clique near a given one.
///
/// Most members fit everything that could join, and most outsiders miss too many members to be
/// worth a try. The few of each that are left are *contested*, and only their graph is searched.
class Contest {
 public:
  struct Effort {
    /// How many outsiders are contested, for each member, and how many more.
    double room_per_member;
    std::size_t room;
    /// An outsider that misses more members than this is not contested.
    double misses_per_member;
    std::size_t misses;
    /// The search's work for each vertex that the Reduction leaves, if those are few, and in all.
    Work work_per_vertex;
    Work most_work;
    /// The most newcomers that one more member is worth.
    std::optional<std::size_t> newcomers_per_gain;
    /// The size that it has to beat. The search ends early if it stays well short of that.
    std::size_t rival = 0;
  };

  /// Whether a short search that gave `size` leaves a longer one any chance against the rival.
  static bool may_beat(std::size_t size, const Effort& effort) {
    return size + size / 256 + 2 > effort.rival;
  }

  /// The series is borrowed.
  Contest(const KnownSeries& series, std::uint64_t seed) : series_(series), random_(seed) {}

  /// A clique of the ring's free slots. `start` need be none. Ties go to `favoured`.
  Clique run(const Ring& ring, const FreeSlots& free, const Clique& start, const Clique& favoured,
             const Effort& effort);

 private:
  using Places = Ring::Places;

  Places list_near(const Ring& ring, Places outsiders, std::size_t most_misses);
  void keep_cheapest(Places& near, std::size_t room);
  void list_missing(const Ring& ring, const Places& members, const Places& outsiders);
  Clique search(Vertex size, const Clique& start, std::size_t uncontested, const Effort& effort);
  Clique favour(Vertex size, Clique best, const Clique& wanted, const Effort& effort);
  const Graph& make_graph(Vertex size, std::span<const Edge> missing);

  const KnownSeries& series_;
  Random random_;

  /// The rest is kept only for its memory. New pages are slow to come by.
  /// By block: a bit for each place that is a member at the start.
  std::vector<std::uint64_t> is_member_;
  /// By place, for the outsiders: how many members it surely misses, and which.
  std::vector<std::uint32_t> counts_;
  std::vector<std::uint16_t> missed_;
  std::size_t missed_stride_ = 0;
  std::vector<KnownSeries::Misses> misses_;
  std::vector<Edge> missing_;
  Reduction reduction_;
  /// For each width of rows, a graph with all edges but those listed.
  std::vector<std::pair<Graph, std::vector<Edge>>> graphs_;
};

}  // namespace comove
