#pragma once

#include <functional>

#include "log/storage/known_entries.hpp"
#include "log/storage/reader.hpp"

namespace comove::log {

/// Hands the listener checkpoints and committed entries, in order.
class Applier {
 public:
  /// `wake` asks for a call of pump().
  Applier(Env& env, Store& store, Reader& reader, Listener& listener, std::function<void()> wake);

  /// Applies one slice.
  void pump();

  /// Shows the listener the entries in memory that it has neither applied nor seen.
  void preview();

  /// Lets pump() try again after a failed read.
  void retry() { resting_ = false; }

  Index applied() const { return applied_; }
  /// The entries that were applied, here or before a checkpoint was made.
  const KnownEntries& known() const { return known_; }

  /// The next entry is damaged, lost, or no longer retained.
  bool is_blocked() const { return failed_ || applied_ < store_.base().index; }

 private:
  /// Stops at `deadline`, after one entry at least. Returns whether it did.
  bool apply(const Entries& entries, Instant deadline = Instant::max());

  Env& env_;
  Store& store_;
  Reader& reader_;
  Listener& listener_;
  std::function<void()> wake_;
  Index applied_ = kOrigin.index;
  KnownEntries known_;
  Index previewed_ = 0;
  Handle read_;
  /// Read from the archive, and not yet applied.
  Entries loaded_;
  bool failed_ = false;
  bool resting_ = false;
};

}  // namespace comove::log
