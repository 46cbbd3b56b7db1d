#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "history/scene.hpp"

namespace comove::history {

/// Finds the names that follow or oppose each group of a result. See docs/api.md.
///
/// In a large market most names follow some group, and few change sides in a few steps. So it keeps
/// its last findings, and gives a screen that holds one of those only the edits.
class Followers {
 public:
  /// Enough for three versions of every view.
  static constexpr std::size_t kKept = 24;

  /// The answer has edits of the one for `base` if that is given and still kept.
  std::string describe(const Scene& scene, std::optional<Version> base);

  void clear() { findings_.clear(); }

 private:
  struct Group {
    std::uint64_t id = 0;
    /// Both are sorted.
    std::vector<std::string> with;
    std::vector<std::string> against;
  };
  struct Finding {
    std::string view;
    Version version;
    std::vector<Group> groups;
  };

  static std::vector<Group> search(const Scene& scene);
  const Finding* kept(const std::string& view, Version version) const;

  std::deque<Finding> findings_;
};

}  // namespace comove::history
