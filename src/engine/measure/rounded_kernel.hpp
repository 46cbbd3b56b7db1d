#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "measure/line.hpp"

/// The vector code behind RoundedSeries, chosen at run time for the processor.
///
/// A series of length 1 is split into its share of a common series and a rest, which is rounded to
/// whole numbers. The correlation of two series is then within `a.doubt * b.doubt` of
///
///     a.share * b.share + a.scale * b.scale * (the sum of the products of those numbers)
///
/// That sum may end early, at one of several *stops*, since each has a doubt of its own.
namespace comove::kernel {

inline constexpr std::size_t kStops = 8;
/// No doubt is 0, so that a large enough one leaves all of a series' pairs in doubt.
inline constexpr float kLeastDoubt = 1e-9F;

/// A coarse place is a byte, and gives a correlation to about 0.015. A fine one is two, gives it to
/// 0.0004, and takes twice as long to multiply.
enum class Grain { kCoarse = 1, kFine = 2 };
constexpr std::size_t width(Grain grain) { return static_cast<std::size_t>(grain); }

/// Short series take less time to multiply than to scale. So they all get one scale, and must have
/// no common series.
constexpr bool is_short(std::size_t places) { return places <= 32; }

struct RoundedTerms {
  float share = 0;
  float scale = 0;
  std::array<float, kStops> doubts{};
};

/// The series to round is `(returns - mean * constant - market * direction) * scale`.
struct Residual {
  const float* constant;
  const float* direction;
  /// Of length 1, or all 0.
  const float* common;
  float mean;
  float market;
  float scale;
};

/// `places` is a multiple of kPlacesAtOnce, and `room` has as many. Only this kernel can read the
/// bytes.
RoundedTerms round_series(const float* returns, const Residual& fit, std::size_t places,
                          Grain grain, float* room, std::uint8_t* bytes);

/// Rounded series, by slot.
struct RoundedShelf {
  const std::uint8_t* bytes;
  const RoundedTerms* terms;
  std::size_t stride;
  /// The places that are not padding.
  std::size_t length;
  Grain grain;

  const std::uint8_t* of(Vertex v) const { return bytes + v * stride * width(grain); }
};

/// Up to kTile series, laid out to be multiplied with others.
struct RoundedRows {
  /// Entry t has bytes 4t to 4t + 3 of each row.
  std::vector<Line<std::int32_t>> packs;
  Line<float> shares{};
  Line<float> scales{};
  /// By stop. An offset is what the processor's way of multiplying adds to a row's sums.
  std::array<Line<float>, kStops> doubts{};
  std::array<Line<float>, kStops> offsets{};
  /// In their place where sums are made in 16 bits: what it adds to each half of a lane, up to each
  /// multiple of kPlacesAtOnce places.
  std::vector<Line<std::int32_t>> run_offsets;
  /// A bit for each row that there is.
  std::uint64_t present = 0;
};

void pack_rows(RoundedShelf shelf, std::span<const Vertex> slots, RoundedRows& rows);

/// Which side of a bar is rare, and so is reported.
enum class Rare { kAbove, kBelow };

/// Some rows whose correlation with one column is on the rare side, and some for which it may be.
struct Find {
  /// A place in the list of columns.
  std::uint32_t column;
  std::uint64_t sure;
  std::uint64_t doubtful;
};

/// Writes a Find for each column that has any, in their order, and returns how many. There is room
/// for all. A correlation within `slack` of the bar is doubtful.
std::size_t scan_rows(const RoundedRows& rows, RoundedShelf shelf, std::span<const Vertex> columns,
                      Rare rare, float bar, float slack, Find* finds);

/// The same for the rows that may be below `bar`. But `sure` has those of them that may be below
/// `lower_bar` too.
std::size_t scan_below(const RoundedRows& rows, RoundedShelf shelf, std::span<const Vertex> columns,
                       float bar, float lower_bar, float slack, Find* finds);

}  // namespace comove::kernel
