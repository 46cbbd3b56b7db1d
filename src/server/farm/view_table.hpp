#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <utility>

#include "base/time.hpp"
#include "wire/settings.hpp"

namespace comove {

/// A node's state for each view that it has been sent, by name. An entry has a version().
template <typename Entry>
class ViewTable {
 public:
  Entry* find(const std::string& name) {
    const auto found = entries_.find(name);
    return found == entries_.end() ? nullptr : &found->second;
  }

  /// Makes a missing entry from `args`. Beyond kMaxViews the one with the oldest version goes,
  /// since that view has left the settings.
  template <typename... Args>
  Entry& find_or_add(const std::string& name, Args&&... args) {
    if (!entries_.contains(name) && entries_.size() == wire::kMaxViews) {
      entries_.erase(std::ranges::min_element(entries_, {}, entry_version));
    }
    return entries_.try_emplace(name, std::forward<Args>(args)...).first->second;
  }

  /// 0 if there is no such view.
  Version version_of(const std::string& name) const {
    const auto found = entries_.find(name);
    return found == entries_.end() ? Version{} : found->second.version();
  }

  /// The newest version of any view, or 0.
  Version newest() const {
    return entries_.empty() ? Version{}
                            : entry_version(*std::ranges::max_element(entries_, {}, entry_version));
  }

  auto begin() { return entries_.begin(); }
  auto end() { return entries_.end(); }
  std::size_t size() const { return entries_.size(); }

 private:
  static Version entry_version(const std::pair<const std::string, Entry>& entry) {
    return entry.second.version();
  }

  std::map<std::string, Entry> entries_;
};

}  // namespace comove
