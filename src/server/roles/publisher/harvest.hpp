#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "base/time.hpp"
#include "comove/list_view.pb.h"

namespace comove::publisher {

/// The results of the list views that are at home here, on their way to the index. Any thread may
/// use it.
class Harvest {
 public:
  /// As ListFollower's.
  using Unpack = std::function<const wire::Result&(wire::PackedResult&)>;
  /// In order. One without a result says that the view's have ended, and one without a view that
  /// the log may have lost any that came before.
  using Crops = std::vector<std::pair<std::string, Unpack>>;

  /// Nothing is gathered until there is a taker.
  void begin() { is_wanted_ = true; }
  bool is_wanted() const { return is_wanted_; }

  void add(const std::string& view, Unpack unpack);
  void end(const std::string& view);
  void rewind();

  Crops take();
  /// Those that have had a result since they came to be at home.
  std::vector<std::string> views() const;
  /// The version of the view's last result, or 0.
  Version newest(const std::string& view) const;
  /// Null if it has none.
  Unpack last(const std::string& view) const;

 private:
  std::atomic<bool> is_wanted_ = false;
  mutable std::mutex mutex_;
  Crops crops_;
  std::unordered_map<std::string, Unpack> lasts_;
};

}  // namespace comove::publisher
