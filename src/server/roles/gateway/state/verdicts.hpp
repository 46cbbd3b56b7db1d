#pragma once

#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "catalog/catalog.hpp"

namespace comove {

/// The effects of the changes that a leader has logged, until its committed ledger takes them. That
/// was the same as the leader's when the leadership began, so it need not decide them again.
class Verdicts {
 public:
  /// `change` is as the log has it.
  void add(std::string change, Catalog::Effect effect) {
    if (!have_diverged_) waiting_.emplace_back(std::move(change), std::move(effect));
  }

  /// Call it with each committed change in turn. Gives nothing from the first on that is another's.
  std::optional<Catalog::Effect> release(std::string_view change) {
    have_diverged_ |= waiting_.empty() || waiting_.front().first != change;
    if (have_diverged_) return std::nullopt;
    Catalog::Effect effect = std::move(waiting_.front().second);
    waiting_.pop_front();
    return effect;
  }

 private:
  std::deque<std::pair<std::string, Catalog::Effect>> waiting_;
  bool have_diverged_ = false;
};

}  // namespace comove
