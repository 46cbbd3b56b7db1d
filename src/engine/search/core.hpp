#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "search/rows.hpp"
#include "search/search.hpp"
#include "search/vertex_set.hpp"

namespace comove::search {

/// The vertices that may still belong to a clique larger than the best one known. It shrinks in
/// small steps: by degree first, then by searching one neighbourhood at a time exhaustively.
/// Whenever the survivors fit in much narrower rows it packs them into a matrix of its own, and
/// numbers them afresh; everything here is in those local numbers unless it says "global".
class Core {
 public:
  /// What one step did.
  struct Step {
    Work work = 0;
    /// The work went into a neighbourhood that proved too hard to settle.
    bool wasted = false;
    /// It finished counting degrees() again.
    bool recounted = false;
    /// A clique of one more than `best`, in global numbers.
    std::optional<Clique> found;
  };

  /// Borrows `graph`, and starts from the allowed vertices that have `best` neighbours or more.
  void reset(const Graph& graph, const VertexSet& allowed, std::uint32_t best);

  /// `best` must not fall between resets.
  Step shrink(std::uint32_t best);

  /// While this holds, the numbers are about to change and rows() is not to be read.
  bool is_packing() const { return stage_ == Stage::kPack; }

  Rows rows() const { return rows_; }
  const VertexSet& live() const { return live_; }
  std::uint32_t size() const { return size_; }
  /// For each live vertex, an upper bound on its live neighbours, exact when it was last counted.
  std::span<const std::uint32_t> degrees() const { return degrees_; }

  /// The global number of each local vertex, rising.
  std::span<const Vertex> globals() const { return globals_; }
  Clique to_global(Clique clique) const;
  /// Leaves out what is not live.
  Clique to_local(std::span<const Vertex> clique) const;

 private:
  enum class Stage { kCount, kPack, kProbe };

  void begin(Stage stage);
  void choose_stage();
  void remove(Vertex v);
  Step count_some(std::uint32_t best);
  Step pack_some();
  void renumber();
  Step probe_one(std::uint32_t best);

  Rows rows_;
  Words packed_;
  VertexSet live_;
  std::uint32_t size_ = 0;
  std::vector<Vertex> globals_;
  std::vector<std::uint32_t> degrees_;

  Stage stage_ = Stage::kCount;
  /// The vertices that this stage visits, and how many it has.
  std::vector<Vertex> queue_;
  std::size_t visited_ = 0;

  std::uint32_t size_when_counted_ = 0;
  std::uint32_t best_when_counted_ = 0;
  Work probe_limit_ = 0;
};

}  // namespace comove::search
