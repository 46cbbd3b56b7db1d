#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/archive.hpp"
#include "runtime/env.hpp"

namespace comove::history {

/// What the log has of one view.
struct Extent {
  /// The oldest result that is kept.
  std::optional<Version> first;
  /// The newest result, even if it has been deleted. 0 if the view has never had one.
  Version last;
  /// Whether retention has deleted any result.
  bool deleted_before = false;
  /// The oldest version for which every step of the window is kept. 0 if no step has been deleted,
  /// and empty if there is no such version.
  std::optional<Version> whole_from;
  /// Whether the newest result is that of a list view.
  bool is_list = false;

  bool has_deleted(Version version) const {
    return deleted_before && version < first.value_or(last + 1s);
  }
};

/// Finds extents. Every screen asks, and retention moves slowly, so each is remembered for a
/// moment.
class Extents {
 public:
  static constexpr Duration kLifetime = 1s;

  Extents(Env& env, Archive& archive) : env_(env), archive_(archive) {}

  std::optional<Extent> remembered(const std::string& view) const;

  /// Like a query of the archive, it calls `each` once unless it fails, and then `done`.
  [[nodiscard]] Handle read(const std::string& view, Archive::Each<Extent> each,
                            Archive::Done done);

  void forget() {
    known_.clear();
    beginnings_.clear();
  }
  void forget(const std::string& view) { known_.erase(view); }

 private:
  class Reading;
  struct Known {
    Extent extent;
    Instant read_at;
  };

  struct Asker {
    Archive::Each<Extent> each;
    Archive::Done done;
  };
  /// All who ask about a view while it is being read wait for that one reading.
  struct Pending {
    Handle reading;
    Extent extent;
    std::vector<std::weak_ptr<Asker>> askers;
  };

  void settle(const std::string& view, const std::optional<Error>& error);

  Env& env_;
  Archive& archive_;
  std::map<std::string, Known> known_;
  /// Each view's very first result. It may be only in the archive, which can be down.
  std::map<std::string, Version> beginnings_;
  std::map<std::string, Pending> pending_;
};

}  // namespace comove::history
