// Every change of price, as money counts it. See spec/arithmetic.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "exposure/corrections.hpp"

namespace comove::wire {
class Step;
}

namespace comove::risk {

/// A return of 1 is this fraction of a price.
inline constexpr double kReturnUnit = 1e-7;

/// Small numbers for the instruments that have moved. Number 0 stands for all the others.
struct Numbering {
  std::uint32_t of(std::uint64_t key) const {
    const auto found = numbers.find(key);
    return found != numbers.end() ? found->second : 0;
  }

  /// Numberings that share this agree, except that a later one knows more instruments.
  std::shared_ptr<const void> lineage = std::make_shared<char>();
  /// By number.
  std::vector<std::uint64_t> keys{0};
  std::vector<std::string> symbols{1};
  absl::flat_hash_map<std::uint64_t, std::uint32_t> numbers;
};

/// An instrument's one-step return or else its gap, which no step has both of. A gap, and a return
/// beyond kReturnLimit, is a share of the earlier price here, and not of the two prices' mean.
class Change {
 public:
  Change() = default;
  Change(std::int32_t size, bool is_gap) : bits_(2 * size + (is_gap ? 1 : 0)) {}

  std::int32_t size() const { return bits_ >> 1; }
  /// Its size if it is a gap, and otherwise 0.
  std::int32_t gap() const { return size() & -(bits_ & 1); }

 private:
  std::int32_t bits_ = 0;
};

/// How long after a jump, which is a change beyond kReturnLimit, a change can undo it, unless a
/// step is longer. Only an instrument's last so many can be undone.
inline constexpr std::chrono::seconds kUndoingTime = 5min;
inline constexpr std::size_t kMostJumps = 32;

/// The changes of one step, whether or not it takes a place in a window. None is clamped.
struct StepMoves {
  Change of(std::uint64_t key) const { return changes[numbering->of(key)]; }

  Version version;
  /// The last earlier step in which a price changed, or else the first that was read.
  Version last_change;
  /// The market's usual size of a return at this time of day, and how many days that rests on.
  /// Both are 0 while it is closed, and if no day tells.
  std::uint32_t scale = 0;
  std::uint32_t days = 0;
  std::shared_ptr<const Numbering> numbering;
  /// By number.
  std::vector<Change> changes;
  /// By key.
  absl::flat_hash_map<std::uint64_t, Undoing> undoings;

  /// Calls `visit(position, undoing)` for those that have one. They are in rising order of key.
  void for_each_undone(auto& positions, const auto& visit) const {
    if (undoings.size() * 8 > positions.size()) {
      for (auto& position : positions) {
        const auto found = undoings.find(position.key);
        if (found != undoings.end()) visit(position, found->second);
      }
      return;
    }
    for (const auto& [key, undoing] : undoings) {
      const auto key_of = [](const auto& position) { return position.key; };
      for (auto& it : std::ranges::equal_range(positions, key, {}, key_of)) visit(it, undoing);
    }
  }
};
using MovesPtr = std::shared_ptr<const StepMoves>;

/// Follows a chain of steps.
class MoveReader {
 public:
  /// The first step, and one after a break, must name the holder of every slot. Throws Error if the
  /// step is malformed.
  MovesPtr take(const wire::Step& step);

  /// Whether the instrument has a jump that can still be undone.
  bool has_jumped(std::uint64_t key) const { return jumps_.contains(key); }
  /// Learns the jumps that a reader which has come as far has seen before our first step.
  void absorb(const MoveReader& other);

 private:
  /// With the instrument's later changes.
  struct Jump {
    Version version;
    /// The return across them all, and their plain sum.
    double size = 0;
    Amount counted;
    bool has_gap = false;
  };
  /// As the step has it.
  struct Return {
    std::int32_t size = 0;
    bool is_gap = false;
  };
  struct Slot {
    std::string symbol;
    /// 0 until it is needed.
    std::uint32_t number = 0;
  };

  void follow_slots(const wire::Step& step);
  std::uint32_t number(const std::string& symbol);
  static Undoing follow(std::vector<Jump>& jumps, Return change, Version version);

  std::vector<Slot> slots_;
  std::shared_ptr<Numbering> numbering_ = std::make_shared<Numbering>();
  /// Whether a step has the numbering, which therefore must not change.
  bool is_shared_ = false;
  Version last_change_;
  /// By key, and oldest first.
  absl::flat_hash_map<std::uint64_t, std::vector<Jump>> jumps_;
};

/// The moves of the steps within the cluster's reach.
class LastMoves {
 public:
  /// A longer reach does not count.
  static constexpr std::size_t kMostSteps = 3600;

  /// As MoveReader::take(). A break makes it forget the earlier ones.
  void take(const wire::Step& step);

  /// It has every step of the last so many versions, once it has been given a whole window's.
  std::size_t reach() const { return reach_; }
  /// Oldest first.
  const std::deque<MovesPtr>& steps() const { return steps_; }

 private:
  MoveReader reader_;
  std::size_t reach_ = 0;
  std::deque<MovesPtr> steps_;
};

}  // namespace comove::risk
