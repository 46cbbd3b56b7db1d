#pragma once

#include <string>
#include <string_view>

#include "runtime/env.hpp"

namespace comove::log {

/// Keeps the news that this log lacks entries which it had committed, though nobody restored it.
/// Whoever showed that may not come again, so it stays in a file until a person deletes that.
class LossNote {
 public:
  /// `lane` outlives this.
  LossNote(Env& env, Lane& lane);

  /// Only the first evidence is kept.
  void take(std::string_view evidence);
  /// The same for a process that is about to end. It blocks, and throws Error.
  void take_now(std::string_view evidence);

  /// For a user. Empty if nothing is known to be lost.
  std::string describe() const;

 private:
  /// Stores the file, or looks whether it has been deleted.
  void tend();
  void set(std::string evidence);

  Env& env_;
  Lane& lane_;
  std::string evidence_;
  bool is_stored_ = false;
  bool is_busy_ = false;
  Handle timer_;
};

}  // namespace comove::log
