#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "graph/graph.hpp"
#include "graph/stripes.hpp"

/// An edge set is a set of pairs (row, column) with column < row, as bytes. It carries both the
/// flips between two graphs and a whole graph, which is the flips from the empty one.
///
/// Each row that has pairs is written in ascending order, in LEB128 numbers: how many rows were
/// passed over, and how many pairs follow; then for each pair how many columns were passed over.
/// Where a bitmap is smaller the count is 0, and ceil(row / 8) bytes follow, lowest bit first.
/// The empty set has no bytes.
namespace comove {

class EdgeSetWriter {
 public:
  /// Adds the pairs of `row`, which is greater than any added before. Bit c % 64 of word c / 64
  /// stands for column c. `words` reaches column row - 1, and later bits are ignored.
  void add_row(Vertex row, std::span<const std::uint64_t> words);

  /// The same from a list of columns, which ascend and are below `row`. The bytes are the same too.
  void add_columns(Vertex row, std::span<const Vertex> columns);

  std::string finish() && { return std::move(bytes_); }

  /// The pairs of several writers, each of whose rows are greater than those of the one before.
  static std::string join(std::span<const EdgeSetWriter> pieces);

 private:
  void add_bitmap(Vertex row, std::span<const std::uint64_t> words);
  void start_row(Vertex row, std::uint32_t count);

  std::string bytes_;
  std::string gaps_;  // Scratch space for one row.
  Vertex next_row_ = 0;
};

/// Reads a row at a time. The bytes are untrusted, and must outlive the reader.
class EdgeSetReader {
 public:
  EdgeSetReader(std::string_view bytes, Vertex vertices, StripeId stripe = {})
      : rest_(bytes), vertices_(vertices), stripe_(stripe) {}

  /// Moves to the next row, or returns false at the end. Throws Error if the bytes are malformed
  /// or the row is not one of the stripe's below `vertices`.
  bool next();

  /// Passes over the rows before `end` without decoding them, and returns a reader of just those.
  /// Either may throw for what is malformed in them.
  EdgeSetReader split_before(Vertex end);

  Vertex row() const { return next_row_ - 1; }

  /// The row's pairs, as add_row() takes them, if it came as a bitmap, and else empty.
  std::span<const std::uint64_t> bitmap() const { return bitmap_; }

  /// Ascending, and valid until the next call of next(). Slow for a bitmap.
  std::span<const Vertex> columns();

 private:
  void read_heading();
  void read_gaps();
  void read_bitmap();

  std::string_view rest_;
  Vertex vertices_;
  StripeId stripe_;
  Vertex next_row_ = 0;
  std::size_t count_ = 0;
  std::vector<Vertex> columns_;
  std::vector<std::uint64_t> bitmap_;
};

/// The number of pairs. Throws Error as EdgeSetReader does.
std::uint64_t check_edge_set(std::string_view bytes, Vertex vertices, StripeId stripe = {});

/// Edge sets whose rows must all be in one stripe.
struct StripeSets {
  StripeId stripe;
  std::vector<std::string_view> sets;
};

/// Hashes the row that a reader stands at. It is called on several threads at once.
using RowHash = std::function<std::uint64_t(EdgeSetReader&)>;

/// Flips every pair in `graph`, which must have grown to hold them. Returns the exclusive or of
/// `hash` over all rows, or 0 without one, so that the bytes are decoded only once. If it throws,
/// the graph is spoilt, so check untrusted bytes first or drop the graph.
std::uint64_t apply_edge_sets(std::span<const StripeSets> stripes, Graph& graph, Crew& crew,
                              const RowHash& hash = {});
void apply_edge_set(std::string_view bytes, Graph& graph);

/// The edges of `graph` in the rows of `stripe`: a snapshot.
std::string encode_edges(const Graph& graph, StripeId stripe = {});

}  // namespace comove
