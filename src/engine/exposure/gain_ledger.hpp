// What books have gained over any length of time. See spec/arithmetic.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "exposure/exposure.hpp"
#include "exposure/market_moves.hpp"

namespace comove::risk {

/// One book's part of a GainLedger, which alone reads and changes it.
class Account {
 public:
  struct Mark {
    Version version;
    double gain = 0;
  };

  /// It has a mark at each multiple of `period` by which its gain has changed. That is a whole
  /// number of minutes, or 0 for no marks.
  explicit Account(std::chrono::seconds period) : period_(period) {}

  /// About what it takes to keep one.
  static std::size_t bytes(std::size_t positions, std::size_t marks) {
    constexpr std::size_t kBare = 1280;
    return kBare + positions * sizeof(Holding) + marks * sizeof(Mark);
  }

 private:
  friend class GainLedger;

  /// It has gained `value` times the ledger's total for the instrument, less `basis`.
  struct Holding {
    std::uint64_t key = 0;
    double value = 0;
    double basis = 0;
    std::uint32_t number = 0;
  };

  std::chrono::seconds period_;
  /// From its first step on.
  std::optional<Corrections> corrections_;
  /// In rising order of key. One that has been sold stays.
  std::vector<Holding> holdings_;
  /// As `basis`, for the gaps of all together.
  double gap_basis_ = 0;
  /// How many numbers there were when those were looked up.
  std::size_t numbers_ = 0;
  std::vector<Mark> marks_;
};
using AccountPtr = std::shared_ptr<Account>;

/// Keeps a running total of each instrument's changes, and books each trade against that. So a step
/// costs nothing for a book, and a trade nothing for the book's other positions.
class GainLedger {
 public:
  struct Sums {
    double gain = 0;
    /// The part of that which came in gaps.
    double overnight = 0;
    Stake stake;
  };

  struct Name {
    std::uint64_t key = 0;
    /// Empty if it has not moved. It lasts until the ledger changes.
    std::string_view symbol;
    double gain = 0;
    double value = 0;
  };

  /// As MoveReader::take().
  void take(const wire::Step& step);

  /// These two count from the next step on.
  void open(const AccountPtr& account, const Positions& positions);
  void trade(Account& account, std::uint64_t key, double value);
  /// Forgets the accounts that nobody else has.
  void sweep();

  /// Takes over the accounts of a ledger that has come as far.
  void absorb(GainLedger& other);

  Sums sums(Account& account);
  /// Every position that it has had.
  std::vector<Name> names(Account& account);
  /// Its marks at multiples of `every`, which is one of its period, and last its gain at `now`.
  std::vector<Account::Mark> series(Account& account, std::chrono::seconds every, Version now);

 private:
  struct Total {
    double all = 0;
    double gaps = 0;
  };

  void look_up(Account& account) const;
  /// Adds `sign` times the totals to the account's bases.
  void shift(Account& account, double sign) const;
  /// Makes the accounts independent of the totals and the numbering.
  void settle();
  void mark(Version next);
  static void undo(Account& account, const StepMoves& moves);

  MoveReader reader_;
  std::shared_ptr<const Numbering> numbering_ = std::make_shared<Numbering>();
  /// By number. They are whole numbers, and so exact.
  std::vector<Total> totals_{1};
  /// By key, of those held that an earlier numbering knew.
  absl::flat_hash_map<std::uint64_t, std::string> symbols_;
  std::vector<AccountPtr> accounts_;
  /// Those that have had no step.
  std::vector<AccountPtr> unbegun_;
  Version last_;
};

}  // namespace comove::risk
