#pragma once

#include <cstddef>
#include <memory>

namespace comove {

/// A large array straight from the system, which starts as zeros and grows without being copied.
///
/// Memory is taken only when it is first written, by whichever thread does so, and it all goes back
/// when the array does. It comes in huge pages where it can: a rebuild then has far fewer faults,
/// and hops between series seldom miss the TLB.
class Pages {
 public:
  /// Makes it at least this long. The array may move.
  void grow(std::size_t bytes);

  template <typename T>
  T* as() const {
    return static_cast<T*>(start_.get());
  }

 private:
  struct Unmap {
    std::size_t bytes;
    void operator()(void* start) const;
  };

  std::unique_ptr<void, Unmap> start_;
};

}  // namespace comove
