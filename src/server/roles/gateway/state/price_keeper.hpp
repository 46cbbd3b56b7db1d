#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>

#include "market/stepper.hpp"
#include "roles/gateway/state/quote_batch.hpp"
#include "runtime/env.hpp"

namespace comove {

/// What a book holds for the versions that are not sealed, as PriceTable tells it.
struct OpenPrices {
  std::optional<Version> first;
  Version last;
  std::size_t prices = 0;
  std::size_t windows = 0;
  std::size_t bytes = 0;
};

/// Holds a ledger's prices, and can leave the work on them to a lane.
///
/// Nothing that a gateway acknowledges or passes on needs the prices. Only a leader's seal, a
/// query, a checkpoint and a new leadership do. So booking quotes and checking seals are queued, in
/// order, and whoever looks at the prices first finishes the queue. The lane's timing can thus
/// change how long the loop takes, but nothing that it sees.
class PriceKeeper {
 public:
  /// Beyond this much queued work, the loop does it itself, which holds the log back.
  static constexpr std::size_t kMaxQueuedQuotes = 1 << 20;
  /// The lane is woken for this much, which a seal can still do itself in a third of a millisecond.
  static constexpr std::size_t kQuotesWorthWaking = 32'768;

  explicit PriceKeeper(LogStepper stepper = {});
  /// A copy has no lane.
  PriceKeeper(const PriceKeeper& other);
  PriceKeeper(PriceKeeper&& other) noexcept;
  PriceKeeper& operator=(PriceKeeper other) noexcept;
  ~PriceKeeper();

  /// Until this is called, all work is done at once.
  void use_lane(Env& env);

  /// Queues work that costs about as much as that many quotes. If it throws Error, no later work is
  /// done, and the error is thrown on the loop: by the lane's callback, and by every later call.
  void queue(std::size_t quotes, std::function<void(LogStepper&)> work);

  /// Queues the booking of a record's quotes.
  void queue(const wire::QuotesRecord& record, const QuoteBatch& quotes);

  /// With all queued work done. It may be used until the next call of queue().
  LogStepper& stepper() const;

  /// These two wait for no plain quotes, which are a producer's and bring no symbol. The versions
  /// are exact, and the counts may be too high.
  OpenPrices open_at_most() const;
  const SymbolTable& symbols() const;

 private:
  class Desk;
  std::unique_ptr<Desk> desk_;
};

}  // namespace comove
