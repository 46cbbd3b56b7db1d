#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <utility>

#include "base/memory.hpp"
#include "base/time.hpp"

namespace comove {

/// A node's state for each view in force, by name. An entry has a version().
///
/// Only the settings decide which views there are, so every step and every piece of a graph lists
/// them, and a view's state is destroyed as soon as a list comes without it.
template <typename Entry>
class ViewTable {
 public:
  Entry* find(const std::string& name) {
    const auto found = entries_.find(name);
    return found == entries_.end() ? nullptr : &found->second;
  }

  /// Makes a missing entry from `args`.
  template <typename... Args>
  Entry& find_or_add(const std::string& name, Args&&... args) {
    return entries_.try_emplace(name, std::forward<Args>(args)...).first->second;
  }

  /// Destroys the state of every view that is not among `names`.
  void keep_only(const auto& names) {
    const auto dropped = std::erase_if(entries_, [&](const auto& entry) {
      return std::ranges::find(names, entry.first) == std::ranges::end(names);
    });
    if (dropped > 0) release_free_memory();
  }

  void erase(const std::string& name) { entries_.erase(name); }
  void clear() { entries_.clear(); }

  /// The newest version of any view, or 0.
  Version newest() const {
    Version version;
    for (const auto& [name, entry] : entries_) version = std::max(version, entry.version());
    return version;
  }

  auto begin() { return entries_.begin(); }
  auto end() { return entries_.end(); }
  auto begin() const { return entries_.begin(); }
  auto end() const { return entries_.end(); }
  std::size_t size() const { return entries_.size(); }

 private:
  std::map<std::string, Entry> entries_;
};

}  // namespace comove
