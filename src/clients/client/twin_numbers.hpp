#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <span>

#include "comove/feed.pb.h"

namespace comove {

/// The numbers that a twin's source gives its quotes. The rest of the client counts its own quotes
/// from 1, as on any line, and this translates: batches on their way out, receipts on their way in.
class TwinNumbers {
 public:
  void add(std::span<const std::uint64_t> numbers);

  /// The source may have had quotes between the last and the next. All so far must have been cut.
  void note_gap() { next_ = resumes_after_ = 0; }
  /// The source had none between this number and the first quote. Later, the call does nothing.
  void resume_after(std::uint64_t number) {
    if (last_ == 0) resumes_after_ = number;
  }

  /// Numbers a batch that has the oldest quotes not yet cut.
  void cut(wire::Batch& batch);

  /// The number after the last quote that was cut or that it resumes after, or 0 while it is not
  /// known what follows that.
  std::uint64_t next() const {
    return next_ == 0 && resumes_after_ != 0 ? resumes_after_ + 1 : next_;
  }
  std::uint64_t last() const { return last_; }
  std::uint64_t acknowledged() const { return acknowledged_; }

  /// Keeps the refusals of a receipt, even of one that another has overtaken.
  void note_refusals(const wire::Receipt& receipt);
  /// The receipt as it would be if the line had only this twin's quotes. It lists only the refusals
  /// that are new. Its `through` must be from acknowledged() to last().
  wire::Receipt translate(wire::Receipt receipt);

 private:
  std::deque<std::uint64_t> unacknowledged_;
  std::size_t uncut_ = 0;  ///< How many of those, at their end.
  std::uint64_t next_ = 0;
  std::uint64_t resumes_after_ = 0;
  std::uint64_t last_ = 0;
  std::uint64_t acknowledged_ = 0;
  wire::Receipt refusing_;  ///< The newest that had the run's refusals.
  std::uint64_t own_through_ = 0;
  std::uint64_t own_refused_ = 0;
};

}  // namespace comove
