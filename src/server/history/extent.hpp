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
  /// The oldest part of the log cannot be read, and never was. Only `last` and `is_list` are known.
  bool is_start_unknown = false;

  bool has_deleted(Version version) const {
    return deleted_before && version < first.value_or(last + 1s);
  }
};

/// Finds extents. Every screen asks, and retention moves slowly, so each is remembered for a
/// moment.
///
/// The start of history may be only in the archive's store, which can be down. Nothing is then
/// deleted from it, so the start that was last read stands until it can be read again.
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
    starts_.clear();
  }
  void forget(const std::string& view) { known_.erase(view); }

 private:
  class Reading;
  struct Known {
    Extent extent;
    Instant read_at;
  };

  struct Start {
    /// As it was when its start was last read.
    Extent extent{.is_start_unknown = true};
    bool is_out_of_reach = false;
    /// Meanwhile, a reading for which nobody waits.
    Handle retry;
  };

  struct Asker {
    Archive::Each<Extent> each;
    Archive::Done done;
  };
  /// All who ask about a view while it is being read wait for that one reading.
  struct Pending {
    Handle reading;
    bool reads_start = true;
    Extent extent;
    std::vector<std::weak_ptr<Asker>> askers;
  };

  void settle(const std::string& view, const std::optional<Error>& error);

  /// `extent` has its start, unless that was out of reach.
  void note_start(const std::string& view, const Extent& extent);

  Env& env_;
  Archive& archive_;
  std::map<std::string, Known> known_;
  std::map<std::string, Start> starts_;
  std::map<std::string, Pending> pending_;
};

}  // namespace comove::history
