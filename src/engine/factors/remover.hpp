#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.hpp"
#include "comove/step.pb.h"
#include "factors/table.hpp"

namespace comove::factors {

/// Takes a table's factors out of each step's returns, by the integer arithmetic of
/// spec/residuals.md. A step's residuals depend on its returns and the table alone.
class Remover {
 public:
  /// The table is valid, and in force `from` that version. `holders` are those of the slots just
  /// before the first step that it is given, or in that step.
  Remover(TablePtr table, Version from, std::span<const std::string> holders);

  /// Sets `residuals` and `factors_from`. It must be given every step, in order.
  void apply(wire::Step& step);

 private:
  using Row = std::int32_t;
  static constexpr Row kNoRow = -1;

  /// An instrument of the table that moves in the step.
  struct Mover {
    Row row;
    /// Its place among the step's residuals.
    std::uint32_t place;
    std::int64_t value;
  };

  Row row_of(std::string_view symbol) const;
  const std::int8_t* loadings_of(Row row) const;
  void follow_slots(const wire::Step& step);
  void find_movers(const wire::Step& step);
  void scale_movers();
  void update_products();
  std::vector<std::int64_t> correlate() const;
  std::vector<std::int64_t> estimate_factors() const;
  void subtract(std::span<const std::int64_t> factors);
  void write(std::string& residuals) const;

  TablePtr table_;
  Version from_;
  absl::flat_hash_map<std::string_view, Row> rows_;
  /// The loadings again, by factor and then by row, which suits vectors.
  std::vector<std::int8_t> columns_;
  /// By slot.
  std::vector<Row> slot_rows_;
  std::vector<Mover> movers_;
  /// By pair of factors: the sum of the products of their loadings, over the rows that are counted.
  std::vector<std::int64_t> products_;
  std::vector<std::int8_t> is_counted_;
};

}  // namespace comove::factors
