#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "comove/settings.pb.h"
#include "usual/past.hpp"

namespace comove {

/// Instruments' series over one past, each centred and scaled so that their dot products are a
/// view's correlations. Thousands of list views ask for the same ones, so each is made once, when
/// it is first needed, and shared by all threads.
class UsualSeries {
 public:
  /// The length of a series.
  static constexpr double kUnit = 32767;
  /// Series beyond this are made anew each time.
  static constexpr std::size_t kMostBytes = 32 << 20;

  struct Series {
    /// Of its instrument and kind of view.
    std::uint64_t id = 0;
    /// The sum of the squares of `values`, which rounding keeps from being that of kUnit.
    double squares = 0;
    /// Empty if it does not vary, or the past has too few of the view's returns.
    std::vector<std::int16_t> values;
  };

  /// The one that this process has for that past. It is dropped some time after the past is.
  static std::shared_ptr<UsualSeries> of(const usual::PastPtr& past);

  /// All that decides a view's series.
  static std::uint64_t kind_of(const wire::View& view);

  explicit UsualSeries(const usual::PastPtr& past) : past_(past) {}

  bool is_of(const usual::PastPtr& past) const {
    return !past_.owner_before(past) && !past.owner_before(past_);
  }

  /// By symbol_key(). They are valid until this thread's next call. The caller holds the past.
  std::span<const Series* const> find(std::span<const std::uint64_t> keys, const wire::View& view,
                                      std::int64_t step_s);

 private:
  static constexpr std::size_t kSlots = 1 << 16;

  /// What all series of one horizon share.
  struct Basis {
    /// The samples that end its returns.
    std::vector<std::uint32_t> ends;
    /// The market's returns there, centred and scaled to a length of 1, or all 0.
    std::vector<double> market;
  };

  const Basis& basis_of(std::size_t horizon, std::int64_t step_s);
  std::unique_ptr<Series> make(std::uint64_t key, const wire::View& view, std::int64_t step_s);
  /// The slot that has the series, or else the one for it.
  std::atomic<const Series*>& slot_of(std::uint64_t id);

  std::weak_ptr<const usual::Past> past_;
  /// An open table, at most half full. It is read without the mutex.
  std::vector<std::atomic<const Series*>> slots_{kSlots};

  std::mutex mutex_;
  std::map<std::size_t, Basis> bases_;
  std::vector<std::unique_ptr<Series>> kept_;
  std::size_t bytes_ = 0;
};

}  // namespace comove
