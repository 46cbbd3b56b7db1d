#pragma once

#include <optional>
#include <string>
#include <vector>

#include "log/archive/runs.hpp"

namespace comove::archive {

struct Tally {
  /// What was read or, in a backup, copied.
  std::uint64_t objects = 0;
  std::uint64_t bytes = 0;
  /// Objects in cold storage, of which only the size was checked.
  std::uint64_t cold = 0;
  std::vector<std::string> mended;
  std::vector<wire::ArchiveDamage> damaged;
};

/// Checks the objects of leaves in some places, and puts back what they lack. Scrubbing, moving,
/// verifying and backing up all go by this. Calls block, and throw the stores' Error.
class Inspection {
 public:
  enum class Mode {
    kRead,  ///< It changes nothing.
    kMend,
    kFill,  ///< It reads nothing of an object that has the right size.
  };

  /// The tree and any sound copies come from `sources`, which outlives this.
  Inspection(Blobs& sources, Stores places, Mode mode)
      : sources_(sources), places_(std::move(places)), mode_(mode) {}

  /// Whether every place now has all that `state` keeps of the leaf.
  bool check(const wire::ArchiveState& state, const Located& leaf);
  /// The same for all leaves with entries in `range`.
  void check(const wire::ArchiveState& state, log::Range range);
  /// The same for one object, which does not count as damaged.
  bool check(const Listed& object);

  Tally tally;

 private:
  using Copy = std::optional<std::string>;

  bool check(const Listed& object, const std::function<Copy()>& find_copy);
  bool is_sound(const Listed& object, ObjectStore& place);
  Copy find_copy(const Listed& object) const;
  Copy remake_history(const wire::ArchiveRun& leaf, const Listed& object) const;
  Copy remake_index(const wire::ArchiveBlob& root, const Located& leaf) const;

  Blobs& sources_;
  Stores places_;
  Mode mode_;
};

}  // namespace comove::archive
