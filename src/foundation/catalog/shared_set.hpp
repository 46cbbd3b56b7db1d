#pragma once

#include <algorithm>
#include <boost/iterator/iterator_facade.hpp>
#include <cstddef>
#include <functional>
#include <memory>
#include <utility>
#include <vector>

namespace comove {

/// A set in the order of its items' keys, whose copies share all that neither has changed since. So
/// a copy costs a pointer for a hundred items, and the first change after it a hundred pointers.
///
/// Any thread may read a copy, but all are to be made, changed and destroyed on one. A change ends
/// all iterators. An item stays where it is until it is erased.
template <class Item, class KeyOf = std::identity>
class SharedSet {
  using ItemPtr = std::shared_ptr<const Item>;
  /// Never empty.
  using Leaf = std::vector<ItemPtr>;
  using Leaves = std::vector<std::shared_ptr<Leaf>>;

 public:
  class Iterator : public boost::iterator_facade<Iterator, const Item, std::forward_iterator_tag> {
   public:
    Iterator() = default;

   private:
    friend SharedSet;
    friend boost::iterator_core_access;

    Iterator(Leaves::const_iterator leaf, std::ptrdiff_t place) : leaf_(leaf), place_(place) {}
    const Item& dereference() const { return *(**leaf_)[place_]; }
    bool equal(const Iterator& other) const {
      return leaf_ == other.leaf_ && place_ == other.place_;
    }
    void increment() {
      if (++place_ == std::ssize(**leaf_)) *this = {leaf_ + 1, 0};
    }

    Leaves::const_iterator leaf_;
    std::ptrdiff_t place_ = 0;
  };

  Iterator begin() const { return {leaves_.begin(), 0}; }
  Iterator end() const { return {leaves_.end(), 0}; }
  bool empty() const { return leaves_.empty(); }

  Iterator lower_bound(const auto& key) const {
    return first_not([&](const ItemPtr& item) { return KeyOf{}(*item) < key; });
  }
  Iterator upper_bound(const auto& key) const {
    return first_not([&](const ItemPtr& item) { return !(key < KeyOf{}(*item)); });
  }
  /// Null if there is none.
  const Item* find(const auto& key) const {
    const Iterator found = lower_bound(key);
    return has_key(found, key) ? &*found : nullptr;
  }

  /// Returns the item whose place it takes, if any.
  ItemPtr put(Item item) {
    auto added = std::make_shared<const Item>(std::move(item));
    Iterator at = lower_bound(KeyOf{}(*added));
    if (has_key(at, KeyOf{}(*added))) return std::exchange(own(at)[at.place_], std::move(added));
    if (empty()) {
      leaves_.push_back(std::make_shared<Leaf>(1, added));
      return nullptr;
    }
    if (at == end()) at = {at.leaf_ - 1, std::ssize(*leaves_.back())};
    Leaf& leaf = own(at);
    leaf.insert(leaf.begin() + at.place_, std::move(added));
    if (leaf.size() == 2 * kLeafItems) {
      leaves_.insert(at.leaf_ + 1, std::make_shared<Leaf>(leaf.begin() + kLeafItems, leaf.end()));
      leaf.resize(kLeafItems);
    }
    return nullptr;
  }

  /// Returns the item, if there was one.
  ItemPtr erase(const auto& key) {
    const Iterator at = lower_bound(key);
    if (!has_key(at, key)) return nullptr;
    Leaf& leaf = own(at);
    ItemPtr erased = std::move(leaf[at.place_]);
    leaf.erase(leaf.begin() + at.place_);
    if (leaf.empty()) leaves_.erase(at.leaf_);
    return erased;
  }

 private:
  static constexpr std::size_t kLeafItems = 64;

  Iterator first_not(const auto& is_before) const {
    const auto leaf = std::ranges::partition_point(
        leaves_, [&](const auto& each) { return is_before(each->back()); });
    if (leaf == leaves_.end()) return end();
    return {leaf, std::ranges::partition_point(**leaf, is_before) - (*leaf)->begin()};
  }

  bool has_key(const Iterator& at, const auto& key) const {
    return at != end() && KeyOf{}(*at) == key;
  }

  Leaf& own(const Iterator& at) {
    std::shared_ptr<Leaf>& leaf = leaves_[at.leaf_ - leaves_.begin()];
    if (leaf.use_count() > 1) leaf = std::make_shared<Leaf>(*leaf);
    return *leaf;
  }

  Leaves leaves_;
};

}  // namespace comove
