#pragma once

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <boost/iterator/iterator_facade.hpp>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>
#include <utility>
#include <vector>

namespace comove {

/// The start of a key. Of two keys, the one with the lower abbreviation is the lower.
struct Abbreviation {
  explicit Abbreviation(std::string_view text) {
    std::array<unsigned char, 16> bytes{};
    std::copy_n(text.begin(), std::min(text.size(), bytes.size()), bytes.begin());
    high = boost::endian::load_big_u64(bytes.data());
    low = boost::endian::load_big_u64(bytes.data() + 8);
  }
  template <std::integral Number>
  explicit Abbreviation(Number number)
      : high(static_cast<std::uint64_t>(number) ^
             (std::signed_integral<Number> ? std::uint64_t{1} << 63 : 0)) {}
  template <class First, class Second>
  explicit Abbreviation(const std::pair<First, Second>& pair)
      : high(Abbreviation(pair.first).high), low(Abbreviation(pair.second).high) {
    static_assert(std::integral<First>);
  }

  auto operator<=>(const Abbreviation&) const = default;

  std::uint64_t high = 0;
  std::uint64_t low = 0;
};

/// A set in the order of its items' keys, whose copies share all that neither has changed since. So
/// a copy costs a pointer for a hundred items, and the first change after it a hundred pointers.
/// Each pointer has its key's abbreviation beside it, so a search seldom follows any but the last.
///
/// Any thread may read a copy, but all are to be made, changed and destroyed on one. A change ends
/// all iterators. An item stays where it is until it is erased.
template <class Item, class KeyOf = std::identity>
class SharedSet {
 public:
  using ItemPtr = std::shared_ptr<const Item>;

 private:
  struct Slot {
    Abbreviation key;
    ItemPtr item;
  };
  /// Never empty.
  using Leaf = std::vector<Slot>;
  struct Branch {
    /// That of the leaf's last item.
    Abbreviation key;
    std::shared_ptr<Leaf> leaf;
  };
  using Branches = std::vector<Branch>;

 public:
  class Iterator : public boost::iterator_facade<Iterator, const Item, std::forward_iterator_tag> {
   public:
    Iterator() = default;

   private:
    friend SharedSet;
    friend boost::iterator_core_access;

    Iterator(Branches::const_iterator branch, std::ptrdiff_t place)
        : branch_(branch), place_(place) {}
    const Slot& slot() const { return (*branch_->leaf)[place_]; }
    const Item& dereference() const { return *slot().item; }
    bool equal(const Iterator& other) const {
      return branch_ == other.branch_ && place_ == other.place_;
    }
    void increment() {
      if (++place_ == std::ssize(*branch_->leaf)) *this = {branch_ + 1, 0};
    }

    Branches::const_iterator branch_;
    std::ptrdiff_t place_ = 0;
  };

  Iterator begin() const { return {branches_.begin(), 0}; }
  Iterator end() const { return {branches_.end(), 0}; }
  bool empty() const { return branches_.empty(); }

  Iterator lower_bound(const auto& key) const {
    return search(Abbreviation(key), [&](const Item& item) { return KeyOf{}(item) < key; });
  }
  Iterator upper_bound(const auto& key) const {
    return search(Abbreviation(key), [&](const Item& item) { return !(key < KeyOf{}(item)); });
  }
  /// Null if there is none.
  const Item* find(const auto& key) const {
    const Iterator found = lower_bound(key);
    return has_key(found, key) ? &*found : nullptr;
  }

  /// Returns the item whose place it takes, if any.
  ItemPtr put(Item item) { return share(std::make_shared<const Item>(std::move(item))); }
  /// The same for an item that others may hold too.
  ItemPtr share(ItemPtr item) {
    const auto& key = KeyOf{}(*item);
    Iterator at = lower_bound(key);
    if (has_key(at, key)) return std::exchange((*own(at).leaf)[at.place_].item, std::move(item));
    Slot added{Abbreviation(key), std::move(item)};
    if (empty()) {
      branches_.push_back({added.key, std::make_shared<Leaf>(1, added)});
      return nullptr;
    }
    if (at == end()) at = {at.branch_ - 1, std::ssize(*branches_.back().leaf)};
    Branch& branch = own(at);
    Leaf& leaf = *branch.leaf;
    leaf.insert(leaf.begin() + at.place_, std::move(added));
    branch.key = leaf.back().key;
    if (leaf.size() == 2 * kLeafItems) {
      const auto middle = std::make_move_iterator(leaf.begin() + kLeafItems);
      Branch upper{branch.key, std::make_shared<Leaf>(middle, middle + kLeafItems)};
      leaf.erase(middle.base(), leaf.end());
      branch.key = leaf.back().key;
      branches_.insert(at.branch_ + 1, std::move(upper));
    }
    return nullptr;
  }

  /// Returns the item, if there was one.
  ItemPtr erase(const auto& key) {
    const Iterator at = lower_bound(key);
    if (!has_key(at, key)) return nullptr;
    Branch& branch = own(at);
    Leaf& leaf = *branch.leaf;
    ItemPtr erased = std::move(leaf[at.place_].item);
    leaf.erase(leaf.begin() + at.place_);
    if (leaf.empty()) {
      branches_.erase(at.branch_);
    } else {
      branch.key = leaf.back().key;
    }
    return erased;
  }

 private:
  static constexpr std::ptrdiff_t kLeafItems = 64;

  /// `is_before` is asked only about items with that very abbreviation.
  Iterator search(Abbreviation key, const auto& is_before) const {
    const auto branch = std::ranges::partition_point(branches_, [&](const Branch& each) {
      return each.key != key ? each.key < key : is_before(*each.leaf->back().item);
    });
    if (branch == branches_.end()) return end();
    const auto slot = std::ranges::partition_point(*branch->leaf, [&](const Slot& each) {
      return each.key != key ? each.key < key : is_before(*each.item);
    });
    return {branch, slot - branch->leaf->begin()};
  }

  bool has_key(const Iterator& at, const auto& key) const {
    return at != end() && at.slot().key == Abbreviation(key) && KeyOf{}(*at) == key;
  }

  Branch& own(const Iterator& at) {
    Branch& branch = branches_[at.branch_ - branches_.begin()];
    if (branch.leaf.use_count() > 1) branch.leaf = std::make_shared<Leaf>(*branch.leaf);
    return branch;
  }

  Branches branches_;
};

}  // namespace comove
