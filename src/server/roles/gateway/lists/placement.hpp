// Chooses the judges of each list view.
#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

namespace comove::placement {

struct Judge {
  std::string zone;
  /// The processor time that it has for a version, and its memory.
  double time_us = 0;
  double memory_bytes = 0;
  /// It keeps only the views that no other judge has room for, and only as their second.
  bool is_behind = false;
  /// List views of this cost would hold up its others as much as the whole market does.
  double market_us = 0;

  bool operator==(const Judge&) const = default;
};

struct View {
  double time_us = 0;
  double memory_bytes = 0;
  /// As places in the list of judges. The first answers, and the second covers for it.
  std::vector<std::size_t> judges;
};

/// What each judge carries. A view that is moved keeps one of its judges, which then is its first,
/// so no result waits for a window to be filled.
class Loads {
 public:
  explicit Loads(std::vector<Judge> judges = {});

  const std::vector<Judge>& judges() const { return judges_; }

  /// The rest take only views that have been added, and not changed since by others.
  void add(const View& view) { count(view, 1); }
  void remove(const View& view) { count(view, -1); }

  /// Gives each view two judges if there are two, in different zones if there are two, and passes
  /// over those that are behind or full. Returns the places of the views that it has changed.
  std::vector<std::size_t> mend(std::span<View* const> views);

  /// These two return whether they have changed the view. One has its judges change places, if that
  /// evens out the work after a close. The other finds it another second, to even out the copies.
  bool swap(View& view);
  bool move(View& view);

 private:
  struct Used {
    double first_us = 0;
    double time_us = 0;
    double memory_bytes = 0;
  };

  /// How badly a judge suits a view that is not counted. Less is better.
  struct Fit {
    /// Whether it is behind or full, and whether it shares the partner's zone.
    std::pair<bool, bool> faults;
    double load = 0;

    auto operator<=>(const Fit&) const = default;
  };

  void count(const View& view, double sign);
  double first_load(const View& view, std::size_t judge) const;
  /// Without a partner, as the view's first.
  Fit fit(const View& view, std::size_t judge, std::optional<std::size_t> partner) const;
  std::size_t best(const View& view, std::optional<std::size_t> partner) const;
  void mend(View& view) const;

  std::vector<Judge> judges_;
  std::vector<std::ptrdiff_t> zones_;
  std::vector<Used> used_;
};

}  // namespace comove::placement
