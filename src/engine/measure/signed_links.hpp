#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <vector>

#include "measure/line.hpp"
#include "view/window.hpp"

namespace comove {

/// The edges of a residual view's window: the pairs whose correlation reaches the threshold in
/// size. Such a window is short and its values are bytes, so every pair is multiplied afresh, and
/// floats hold the sums exactly. Several threads may use it at once.
class SignedLinks {
 public:
  explicit SignedLinks(const Window& window);

  /// Is given a slot, and a bit for each row that it is linked with. That is never 0.
  using Visit = absl::FunctionRef<void(Vertex, std::uint64_t)>;

  /// Visits, in rising order, the slots that are linked with a row and lie before or after it.
  /// There are kTile rows at most, in rising order.
  void before(std::span<const Vertex> rows, Visit visit) const;
  void after(std::span<const Vertex> rows, Visit visit) const;

 private:
  void scan(std::span<const Vertex> rows, bool is_before, Visit visit) const;

  std::size_t length_;
  std::uint32_t threshold_e4_;
  /// The slots that can have edges, in rising order. The rest is by their place in this.
  std::vector<Vertex> slots_;
  std::vector<float> series_;
  std::vector<std::int64_t> squares_;
  /// A pair whose sum of products is smaller in size than the product of these is not linked.
  std::vector<float> bars_;
};

}  // namespace comove
