#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "graph/graph.hpp"

namespace comove {

/// Makes a graph that is nearly a clique much smaller, and loses no largest clique by it.
///
/// It applies three rules to vertices that miss few edges, until none applies:
///
/// - A vertex that misses nothing is taken.
/// - If v misses u, and u misses all else that v does, then v can stand in for u, which is dropped.
/// - If v misses u and some others that all miss each other, a largest clique has either v, or u
/// and
///   one of those. Both go, and the others are made to miss all that u did. This is the *funnel* of
///   Xiao and Nagamochi (2013).
///
/// The vertices that are left are numbered afresh.
class Reduction {
 public:
  /// Of `size` vertices that have all edges but the `missing` ones. `start` is nearly a clique.
  void reduce(Vertex size, std::span<const Edge> missing, std::span<const Vertex> start);

  /// These three are of what is left. Each missing edge has its greater vertex first.
  Vertex size() const { return left_.size(); }
  std::span<const Edge> missing() const { return missing_; }
  const Clique& start() const { return start_; }

  /// The clique of the whole that stands for one of what is left. It is larger by a fixed number.
  Clique lift(const Clique& clique) const;

 private:
  struct Funnel {
    Vertex narrow;
    Vertex wide;
    /// Where its others end in `others_`.
    std::size_t end;
  };

  std::span<std::uint64_t> row(Vertex v) { return std::span(rows_).subspan(v * words_, words_); }
  bool misses(Vertex a, Vertex b) const { return (rows_[a * words_ + b / 64] >> b % 64 & 1) != 0; }
  void try_rules(Vertex v);
  void drop(Vertex v);
  void funnel(Vertex narrow, Vertex wide, std::span<const Vertex> others);
  void renumber();

  std::size_t words_ = 0;
  /// A bit for each missing edge, and for each vertex that is left or that a rule may now fit.
  std::vector<std::uint64_t> rows_;
  std::vector<std::uint64_t> is_left_;
  std::vector<std::uint64_t> is_due_;
  std::vector<std::uint8_t> is_in_start_;

  std::vector<Vertex> taken_;
  std::vector<Funnel> funnels_;
  std::vector<Vertex> others_;
  std::vector<Vertex> left_;
  std::vector<Edge> missing_;
  Clique start_;
};

}  // namespace comove
