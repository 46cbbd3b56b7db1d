// Compiled once for each instruction set, hence Highway's toggling guard.
#if defined(COMOVE_SEARCH_POSITION_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef COMOVE_SEARCH_POSITION_INL
#undef COMOVE_SEARCH_POSITION_INL
#else
#define COMOVE_SEARCH_POSITION_INL
#endif

#include <algorithm>
#include <bit>

#include "search/bits-inl.hpp"
#include "search/walk.hpp"

HWY_BEFORE_NAMESPACE();
namespace comove::search::HWY_NAMESPACE {

/// A set of vertices, with a summary in which bit w % 64 is set if word w is not empty.
struct Choice {
  const std::uint64_t* words;
  std::uint64_t summary;

  bool empty() const { return summary == 0; }
};

/// The current clique and the moves that lead from it, in a walk's table. Rows are `kWords` wide,
/// or any width if that is 0.
template <std::size_t kWords>
class Position {
 public:
  static constexpr Vertex kNobody = ~Vertex{0};

  /// The clique in the table has `size` members, and is not expected to outgrow `usual_size`.
  Position(const Ground& ground, std::uint32_t size, std::uint32_t usual_size)
      : ground_(ground), size_(size), planes_(std::bit_width(std::max(size, usual_size) | 3U)) {}

  std::uint32_t size() const { return size_; }
  Work work() const { return work_; }
  std::size_t words() const { return kWords != 0 ? kWords : ground_.rows.words; }
  std::uint64_t* row(std::size_t index) const { return ground_.table + index * words(); }
  const std::uint64_t* live() const { return ground_.live; }

  Choice addable() const { return {row(table::kAddable), addable_}; }
  Choice swappable() const { return {row(table::kSwappable), swappable_}; }

  /// Finds the moves again, as after a change to the live vertices.
  void refresh() { move<false>(kNobody, kNobody); }

  /// Empties the clique. Must be followed by add() or refresh().
  void clear() {
    std::fill_n(row(table::kMembers), words(), 0);
    std::fill_n(row(table::kMisses), table::kMissPlanes * words(), 0);
    size_ = 0;
  }

  /// Adds a vertex that is adjacent to every member, and reopens all that were closed.
  void add(Vertex v) {
    planes_ += ++size_ >> planes_;
    move<true>(v, kNobody);
  }

  /// Exchanges a swappable vertex for the member that it misses, which stays closed.
  void swap_in(Vertex v) {
    const Choice missed = strangers(v);
    std::size_t w = hwy::Num0BitsBelowLS1Bit_Nonzero64(missed.summary);
    if constexpr (kWords == 0) {
      while (missed.words[w] == 0) w += 64;
    }
    move<false>(v, w * 64 + hwy::Num0BitsBelowLS1Bit_Nonzero64(missed.words[w]));
  }

  /// Adds any vertex, after dropping the members that it misses.
  void force_in(Vertex v) {
    const Choice missed = strangers(v);
    for (std::uint64_t columns = missed.summary; columns != 0; columns &= columns - 1) {
      for (std::size_t w = std::countr_zero(columns); w < words(); w += 64) {
        for (std::uint64_t bits = missed.words[w]; bits != 0; bits &= bits - 1) {
          --size_;
          move<false>(kNobody, w * 64 + std::countr_zero(bits));
        }
      }
    }
    add(v);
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

  /// The vertices of `choice` whose counter, `planes` rows from `first` on, is the lowest.
  Choice lowest(Choice choice, std::size_t first, std::size_t planes) {
    const std::uint64_t* from = choice.words;
    for (std::size_t plane = planes; plane-- > 0;) {
      const std::uint64_t* const ones = row(first + plane);
      Vector any = hn::Zero(Tag{});
      for (std::size_t w = 0; w < words(); w += lanes()) {
        any = hn::Or(any, hn::AndNot(load(ones + w), load(from + w)));
      }
      const Vector narrow = hn::Set(Tag{}, occupied_lanes(any) != 0 ? ~std::uint64_t{0} : 0);
      choice = choose([&](std::size_t w) HWY_ATTR {
        return hn::AndNot(hn::And(narrow, load(ones + w)), load(from + w));
      });
      from = choice.words;
    }
    work_ += planes * (3 + words() / 8);
    return choice;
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
  static std::uint32_t random_bit(std::uint64_t word, std::uint64_t random) {
    return nth_bit(word, ((random & 0xffff) * hwy::PopCount(word)) >> 16);
  }

  /// Words w and up of the set that holds only v. A scalar store to a row would stall the next
  /// vector load of it.
  static Vector only(Vertex v, std::size_t w) {
    return hn::IfThenElseZero(hn::Eq(hn::Iota(Tag{}, w), hn::Set(Tag{}, v / 64)),
                              hn::Set(Tag{}, std::uint64_t{1} << (v % 64)));
  }

  const std::uint64_t* neighbours(Vertex v) const {
    return v == kNobody ? row(table::kOnes) : ground_.rows.bits + v * words();
  }

  /// The members that v is not adjacent to.
  Choice strangers(Vertex v) {
    const std::uint64_t* const adjacent = ground_.rows.bits + v * words();
    return choose([&](std::size_t w) HWY_ATTR {
      return hn::AndNot(load(adjacent + w), load(row(table::kMembers) + w));
    });
  }

  /// One pass counts up the vertices that miss `in`, counts down those that miss `out`, and finds
  /// the next moves.
  template <bool kReopen>
  void move(Vertex in, Vertex out) {
    const std::uint64_t* const in_row = neighbours(in);
    const std::uint64_t* const out_row = neighbours(out);
    addable_ = 0;
    swappable_ = 0;
    for (std::size_t w = 0; w < words(); w += lanes()) {
      const Vector down = load(in_row + w);
      Vector carry = hn::Xor(down, load(out_row + w));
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
      for (std::size_t plane = 2; plane < planes_; ++plane) many = hn::Or(many, count(plane));

      Vector members = load(row(table::kMembers) + w);
      if (in != kNobody) members = hn::Or(members, only(in, w));
      if (out != kNobody) members = hn::Xor(members, only(out, w));
      const Vector closed = kReopen ? members : hn::Or(members, load(row(table::kClosed) + w));
      store(members, row(table::kMembers) + w);
      store(closed, row(table::kClosed) + w);

      const Vector near = hn::AndNot(many, load(live() + w));
      const Vector addable = hn::AndNot(odd, near);
      const Vector swappable = hn::And(hn::AndNot(closed, odd), near);
      store(addable, row(table::kAddable) + w);
      store(swappable, row(table::kSwappable) + w);
      addable_ |= occupied_lanes(addable) << (w % 64);
      swappable_ |= occupied_lanes(swappable) << (w % 64);
    }
    work_ += 20 + words();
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
