// Which positions match an instrument.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <utility>

#include "client/archive.hpp"
#include "exposure/return_history.hpp"

namespace comove::risk {

/// The market's instruments. Any thread may ask it.
struct Instruments {
  bool has(std::uint64_t key) const {
    return (history && history->knows(key)) || (listed && listed->contains(key));
  }

  /// Either may be null. The first knows only those that have had a return lately.
  HistoryPtr history;
  std::shared_ptr<const absl::flat_hash_set<std::uint64_t>> listed;
};

/// The keys of the log's table of symbols, which is read again while it is in use. No step names an
/// instrument whose price stands still.
class ListedSymbols {
 public:
  /// `on_read` is called when is_coming() may have changed. The references outlive this.
  ListedSymbols(Env& env, Archive& archive, std::function<void()> on_read)
      : env_(env), archive_(archive), on_read_(std::move(on_read)) {}

  /// Whether an answer should wait, since the table that we have is old. It starts the reading.
  bool is_coming();

  Instruments with(HistoryPtr history) const { return {std::move(history), keys_}; }

 private:
  Env& env_;
  Archive& archive_;
  std::function<void()> on_read_;
  std::shared_ptr<const absl::flat_hash_set<std::uint64_t>> keys_;
  Instant read_at_ = Instant::min();
  Instant asked_at_ = Instant::min();
  Handle reading_;
};

}  // namespace comove::risk
