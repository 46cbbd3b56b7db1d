#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <vector>

#include "base/crew.hpp"
#include "measure/rounded_kernel.hpp"
#include "measure/slot_series.hpp"

namespace comove {

/// Finds, among very many pairs of a window, the few that are linked or the few that are not.
///
/// Each slot's series is rid of its mean and of the market, and scaled to length 1. Its share of
/// one common series is set apart, since after a crash that is nearly all of it, and the rest is
/// rounded to 8 or 16 bits a place. A product of two then gives their correlation, with a bound on
/// the error. The caller settles the pairs that this leaves in doubt from the returns. Several
/// threads may ask at once.
class RoundedSeries {
 public:
  using Find = kernel::Find;
  using Grain = kernel::Grain;
  using Rare = kernel::Rare;

  /// Up to kTile slots, made ready to be multiplied with others.
  using Block = kernel::RoundedRows;

  /// Rounds the window that `series` is at. It is borrowed, and stays there while questions are
  /// asked. The common series is the mean of those of `typical`, which may be empty.
  void round(const SlotSeries& series, std::span<const Vertex> typical, Grain grain, Crew& crew);

  /// Rounds coarsely what the window's places from `first` on would be as a window of their own.
  /// Returns each slot's spread over them, or 0 if it is not eligible in the whole window.
  std::vector<float> round_from(const SlotSeries& series, std::size_t first, Crew& crew);

  /// Takes from the system now the memory that round() will need. New pages are slow to come.
  void reserve(const SlotSeries& series, Grain grain);

  /// The quicker for all the pairs of the window: coarse, unless many are near the threshold.
  static Grain grain_for(const SlotSeries& series);

  const SlotSeries& series() const { return *series_; }

  /// The slot's correlation with the common series.
  float share(Vertex v) const { return terms_[v].share; }

  Block pack(std::span<const Vertex> slots) const;

  /// Lists, in `room`, the pairs of the block's rows with `columns` whose correlation is, or may
  /// be, on the `rare` side of the threshold plus `margin`. A slot that can have no edge counts as
  /// 0.
  std::span<const Find> scan(const Block& block, std::span<const Vertex> columns, Rare rare,
                             std::vector<Find>& room, float margin = 0) const;
  /// The same for the pairs that may be under the threshold plus `margin`. But `sure` has those of
  /// them that may be under the threshold itself, so the `doubtful` ones are linked.
  std::span<const Find> scan_weak(const Block& block, std::span<const Vertex> columns,
                                  std::vector<Find>& room, float margin) const;

 private:
  /// `loading_of` is by slot, over the places from `first` on.
  void round(const SlotSeries& series, std::span<const Vertex> typical, Grain grain,
             std::size_t first, absl::FunctionRef<Loading(Vertex)> loading_of, Crew& crew);
  kernel::RoundedShelf shelf() const;

  const SlotSeries* series_ = nullptr;
  Grain grain_ = Grain::kCoarse;
  Pages bytes_;
  /// How many of them reserve() has written.
  std::size_t reserved_ = 0;
  std::vector<kernel::RoundedTerms> terms_;
};

/// The edges between one slot and up to kTile others, as a bit for each of those.
struct Bundle {
  Vertex slot;
  std::uint64_t rows;
};

/// The exact edges between up to kTile `rows` and the `columns`, in their order. A bundle's bits
/// are places among the rows. A slot that is in both lists may be given as linked with itself.
std::vector<Bundle> link_rows(const RoundedSeries& rounded, std::span<const Vertex> rows,
                              std::span<const Vertex> columns);

}  // namespace comove
