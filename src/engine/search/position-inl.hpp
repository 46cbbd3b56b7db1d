// Compiled once for each instruction set, hence Highway's toggling guard.
#if defined(COMOVE_SEARCH_POSITION_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef COMOVE_SEARCH_POSITION_INL
#undef COMOVE_SEARCH_POSITION_INL
#else
#define COMOVE_SEARCH_POSITION_INL
#endif

#include <algorithm>
#include <bit>
#include <span>

#include "search/bits-inl.hpp"
#include "search/search.hpp"
#include "search/walk_state.hpp"

HWY_BEFORE_NAMESPACE();
namespace comove::search::HWY_NAMESPACE {

/// A set of vertices, with a summary in which bit w % 64 is set if word w is not empty.
struct Choice {
  const std::uint64_t* words = nullptr;
  std::uint64_t summary = 0;

  bool empty() const { return summary == 0; }
};

/// The current clique and the moves that lead from it, in a walk's table. Rows are `kWords` wide
/// and the counts of misses have `kMissPlanes` planes; 0 means as many as it takes. Fixed numbers
/// let the loops unroll, which saves a quarter of a move's time.
template <std::size_t kWords, std::size_t kMissPlanes>
class Position {
 public:
  /// The clique in the table has `size` members, and is not expected to outgrow `usual_size`.
  Position(const Ground& ground, std::uint32_t size, std::uint32_t usual_size)
      : ground_(ground), size_(size), planes_(std::bit_width(std::max(size, usual_size) | 3U)) {}

  std::uint32_t size() const { return size_; }
  /// Whether one more member would overflow the counts.
  bool is_full() const { return kMissPlanes != 0 && size_ + 1 == 1U << kMissPlanes; }
  Work work() const { return work_; }
  std::size_t words() const { return kWords != 0 ? kWords : ground_.rows.words; }
  std::uint64_t* row(std::size_t index) const { return ground_.table + index * words(); }
  const std::uint64_t* live() const { return ground_.live; }

  Choice addable() const { return {row(table::kAddable), addable_}; }
  Choice swappable() const { return {row(table::kSwappable), swappable_}; }

  /// Finds the moves again, as after a change to the live vertices.
  void refresh() { move<false, false>(0, 0, false); }

  /// Empties the clique. The moves are out of date until a vertex is added.
  void clear() {
    std::fill_n(row(table::kMembers), words(), 0);
    std::fill_n(row(table::kMisses), planes() * words(), 0);
    size_ = 0;
  }

  /// Replaces the clique, whose size need not be known. Must be followed by refresh().
  void assign(std::span<const Vertex> clique) {
    std::fill_n(row(0), table::kPenalties * words(), 0);
    size_ = clique.size();
    // A full adder takes two rows for each pass over the planes.
    for (std::size_t i = 0; i < clique.size(); i += 2) {
      const std::uint64_t* const first = neighbours(clique[i]);
      const std::uint64_t* const second = i + 1 < size_ ? neighbours(clique[i + 1]) : nullptr;
      const std::size_t used = std::bit_width(i + 2);
      for (std::size_t w = 0; w < words(); w += lanes()) {
        const Vector a = hn::Not(load(first + w));
        const Vector b = second ? hn::Not(load(second + w)) : hn::Zero(Tag{});
        const Vector both = hn::And(a, b);
        Vector carry = hn::Xor(a, b);
        for (std::size_t plane = 0; plane < used; ++plane) {
          std::uint64_t* const at = row(table::kMisses + plane) + w;
          const Vector before = load(at);
          store(hn::Xor(before, carry), at);
          carry = plane == 0 ? hn::OrAnd(both, before, carry) : hn::And(before, carry);
        }
      }
    }
    for (const Vertex v : clique) row(table::kMembers)[v / 64] |= std::uint64_t{1} << (v % 64);
    work_ += size_ * (10 + words() / 2);
  }

  /// Adds a vertex that is adjacent to every member. With `reopen`, only members stay closed.
  void add(Vertex v, bool reopen) {
    planes_ += ++size_ >> planes_;
    move<true, false>(v, 0, reopen);
  }

  /// Exchanges a swappable vertex for the member that it misses, which stays closed.
  void swap_in(Vertex v) {
    const Choice missed = strangers(v);
    std::size_t w = hwy::Num0BitsBelowLS1Bit_Nonzero64(missed.summary);
    if constexpr (kWords == 0) {
      while (missed.words[w] == 0) w += 64;
    }
    move<true, true>(v, w * 64 + hwy::Num0BitsBelowLS1Bit_Nonzero64(missed.words[w]), false);
  }

  /// Adds any vertex, after dropping the members that it misses.
  void force_in(Vertex v, bool reopen) {
    const Choice missed = strangers(v);
    for (std::uint64_t columns = missed.summary; columns != 0; columns &= columns - 1) {
      for (std::size_t w = std::countr_zero(columns); w < words(); w += 64) {
        for (std::uint64_t bits = missed.words[w]; bits != 0; bits &= bits - 1) {
          --size_;
          move<false, true>(0, w * 64 + std::countr_zero(bits), false);
        }
      }
    }
    add(v, reopen);
  }

  /// Writes `bits(w)` to the scratch row.
  template <typename Bits>
  Choice choose(Bits bits) {
    std::uint64_t summary = 0;
    for (std::size_t w = 0; w < words(); w += lanes()) {
      const Vector chosen = bits(w);
      store(chosen, row(table::kScratch) + w);
      summary |= occupied_lanes(chosen) << (w % 64);
    }
    return {row(table::kScratch), summary};
  }

  /// The vertices of `choice` whose counter, `kPlanes` rows from `first` on, is the lowest. Each
  /// lane first finds its own lowest, so that the lanes have to confer only once.
  template <std::size_t kPlanes>
  Choice lowest(Choice choice, std::size_t first) {
    const hn::RebindToSigned<Tag> numbers;
    const Vector zero = hn::Zero(Tag{});
    std::uint64_t* const lane_lows = row(table::kScratch + 1);
    auto overall = hn::Set(numbers, 1 << kPlanes);
    for (std::size_t w = 0; w < words(); w += lanes()) {
      Vector left = load(choice.words + w);
      Vector low = hn::IfThenElseZero(hn::Eq(left, zero), hn::Set(Tag{}, 1 << kPlanes));
      for (std::size_t plane = kPlanes; plane-- > 0;) {
        const Vector lower = hn::AndNot(load(row(first + plane) + w), left);
        const auto none = hn::Eq(lower, zero);
        left = hn::IfThenElse(none, left, lower);
        low = hn::Or(low, hn::IfThenElseZero(none, hn::Set(Tag{}, 1 << plane)));
      }
      store(left, row(table::kScratch) + w);
      store(low, lane_lows + w);
      overall = hn::Min(overall, hn::BitCast(numbers, low));
    }
    const Vector lowest = hn::BitCast(Tag{}, hn::MinOfLanes(numbers, overall));
    work_ += 20 + words();
    return choose([&](std::size_t w) HWY_ATTR {
      return hn::IfThenElseZero(hn::Eq(load(lane_lows + w), lowest),
                                load(row(table::kScratch) + w));
    });
  }

  Choice anyone() {
    return choose([&](std::size_t w) HWY_ATTR { return load(live() + w); });
  }

  /// The open vertices that miss exactly two members.
  Choice two_away() {
    return choose([&](std::size_t w) HWY_ATTR {
      Vector other = hn::Or(load(row(table::kMisses) + w), load(row(table::kClosed) + w));
      for (std::size_t plane = 2; plane < planes(); ++plane) {
        other = hn::Or(other, load(row(table::kMisses + plane) + w));
      }
      return hn::AndNot(other, hn::And(load(row(table::kMisses + 1) + w), load(live() + w)));
    });
  }

  /// Reopens the vertices that have not been members since the last call.
  void age() {
    for (std::size_t w = 0; w < words(); w += lanes()) {
      store(load(row(table::kRecent) + w), row(table::kClosed) + w);
      store(load(row(table::kMembers) + w), row(table::kRecent) + w);
    }
  }

  /// A random word of those that are not empty, then a random bit of it. That is close to uniform
  /// on the sparse sets that matter, and needs no count of the whole set.
  Vertex pick(Choice choice, std::uint64_t random) const {
    std::size_t w = random_bit(choice.summary, random);
    if constexpr (kWords == 0) {
      if (words() > 64) {
        const std::size_t depth = (words() - w + 63) / 64;
        std::size_t level = (random >> 48) % depth;
        while (choice.words[w + level * 64] == 0) level = (level + 1) % depth;
        w += level * 64;
      }
    }
    return w * 64 + random_bit(choice.words[w], random >> 16);
  }

 private:
  std::size_t planes() const { return kMissPlanes != 0 ? kMissPlanes : planes_; }

  static std::uint32_t random_bit(std::uint64_t word, std::uint64_t random) {
    return nth_bit(word, ((random & 0xffff) * hwy::PopCount(word)) >> 16);
  }

  /// Words w and up of the set that holds only v. A scalar store to a row would stall the next
  /// vector load of it.
  static Vector only(Vertex v, std::size_t w) {
    return hn::IfThenElseZero(hn::Eq(hn::Iota(Tag{}, w), hn::Set(Tag{}, v / 64)),
                              hn::Set(Tag{}, std::uint64_t{1} << (v % 64)));
  }

  const std::uint64_t* neighbours(Vertex v) const { return ground_.rows.bits + v * words(); }

  /// The members that v is not adjacent to.
  Choice strangers(Vertex v) {
    const std::uint64_t* const adjacent = neighbours(v);
    return choose([&](std::size_t w) HWY_ATTR {
      return hn::AndNot(load(adjacent + w), load(row(table::kMembers) + w));
    });
  }

  /// One pass counts up the vertices that miss `in`, counts down those that miss `out`, and finds
  /// the next moves.
  template <bool kIn, bool kOut>
  void move(Vertex in, Vertex out, bool reopen) {
    const Vector everyone = hn::Set(Tag{}, ~std::uint64_t{0});
    addable_ = 0;
    swappable_ = 0;
    for (std::size_t w = 0; w < words(); w += lanes()) {
      const Vector down = kIn ? load(neighbours(in) + w) : everyone;
      Vector carry = hn::Xor(down, kOut ? load(neighbours(out) + w) : everyone);
      const auto count = [&](std::size_t plane) HWY_ATTR {
        std::uint64_t* const at = row(table::kMisses + plane) + w;
        const Vector before = load(at);
        const Vector after = hn::Xor(before, carry);
        store(after, at);
        carry = hn::And(carry, hn::Xor(before, down));
        return after;
      };
      const Vector odd = count(0);
      Vector many = count(1);
      for (std::size_t plane = 2; plane < planes(); ++plane) many = hn::Or(many, count(plane));

      Vector members = load(row(table::kMembers) + w);
      if constexpr (kIn) members = hn::Or(members, only(in, w));
      if constexpr (kOut) members = hn::Xor(members, only(out, w));
      const Vector closed = reopen ? members : hn::Or(members, load(row(table::kClosed) + w));
      store(members, row(table::kMembers) + w);
      store(closed, row(table::kClosed) + w);
      store(hn::Or(members, load(row(table::kRecent) + w)), row(table::kRecent) + w);

      const Vector near = hn::AndNot(many, load(live() + w));
      const Vector addable = hn::AndNot(odd, near);
      const Vector swappable = hn::And(hn::AndNot(closed, odd), near);
      store(addable, row(table::kAddable) + w);
      store(swappable, row(table::kSwappable) + w);
      addable_ |= occupied_lanes(addable) << (w % 64);
      swappable_ |= occupied_lanes(swappable) << (w % 64);
    }
    work_ += 20 + words() * 2;
  }

  Ground ground_;
  std::uint32_t size_;
  /// Enough to count to size_. The planes above are zero.
  std::size_t planes_;
  std::uint64_t addable_ = 0;
  std::uint64_t swappable_ = 0;
  Work work_ = 0;
};

}  // namespace comove::search::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
