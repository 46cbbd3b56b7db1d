#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "comove/result.pb.h"
#include "view/window.hpp"

namespace comove {

class UsualSeries;

/// A larger group is represented by the members with the lowest keys.
inline constexpr std::size_t kMostUsualMembers = 64;

/// The mean correlation of the instruments with these symbol_key()s over a past, as that view
/// measures it. Empty unless most of them moved in it, and it has enough of the view's returns.
std::optional<double> usual_correlation(const usual::PastPtr& past,
                                        std::span<const std::uint64_t> keys, const wire::View& view,
                                        std::int64_t step_s);

/// States the usual correlations of one view's groups. Most groups are those of the result before.
class UsualCorrelations {
 public:
  /// `groups` are the result's.
  void state(const Window& window, std::span<const Clique> groups, wire::Result& result);

 private:
  struct Known {
    /// Of the members that count, and the kind of view.
    std::uint64_t hash = 0;
    std::optional<std::int32_t> thousandths;
  };

  std::weak_ptr<UsualSeries> series_;
  /// The most recently used last.
  std::vector<Known> known_;
};

}  // namespace comove
