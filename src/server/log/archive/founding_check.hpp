#pragma once

#include <memory>
#include <optional>
#include <string>

#include "log/archive/blobs.hpp"
#include "log/storage/known_entries.hpp"
#include "log/storage/store.hpp"

namespace comove::archive {

/// Finds out whether a log that is founded on a replica's folder would hide part of its archive.
class FoundingCheck {
 public:
  /// The references outlive this.
  FoundingCheck(Env& env, const log::Store& store) : env_(env), store_(store) {}

  /// Looks at the archive's places, unless objection() has an answer.
  void start(const std::shared_ptr<Blobs>& blobs, log::KnownEntries applied);

  /// As SeatReport::needs_restore. Nothing unless the places have just been looked at.
  std::optional<std::string> objection() const;

 private:
  Env& env_;
  const log::Store& store_;
  bool is_busy_ = false;
  std::string objection_;
  Instant good_until_{};
  /// Made when first needed.
  std::unique_ptr<Lane> lane_;
};

}  // namespace comove::archive
