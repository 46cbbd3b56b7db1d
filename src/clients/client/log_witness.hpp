#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "client/archive.hpp"

namespace comove {

/// Remembers the newest things that a follower has seen, and can ask whether the log still has
/// them.
///
/// What is committed is never lost while the log's assumptions hold. But a single gateway can lose
/// its tail to a damaged disk, and an operator can restore all of them from a backup. The log then
/// gives the same versions other contents, and a node that kept the old ones must drop them.
class LogWitness {
 public:
  enum class Verdict { kIntact, kLost, kUnknown };
  using Done = std::function<void(Verdict)>;
  /// What a new link has brought so far, starting with its Head.
  using Greeting = std::vector<wire::ArchiveMessage>;

  explicit LogWitness(Archive& archive) : archive_(&archive) {}

  void note(const wire::Head& head);
  void note(const wire::Step& step);
  void note(const wire::Result& result);

  /// Asks the log for what has been seen so far. `greeting` is from the gateway that gives cause to
  /// ask. It may grow, and must last until the verdict. That is kUnknown if no gateway answers, and
  /// may come from inside this call.
  [[nodiscard]] Handle verify(const Greeting& greeting, Done done) const;

  /// Tells apart two records of one version: no two are stamped at the same time.
  struct Mark {
    std::int64_t version = 0;
    std::int64_t stamped_ns = 0;
    bool operator==(const Mark&) const = default;
  };
  static Mark mark_of(const wire::Step& step) { return {step.version(), step.sealed_at_ns()}; }

 private:
  struct Check;

  Archive* archive_;
  wire::Head head_;
  Mark step_;
  /// By view, for the views in force.
  std::map<std::string, Mark> results_;
};

}  // namespace comove
