#pragma once

#include <algorithm>
#include <deque>

#include "runtime/env.hpp"

namespace comove {

/// Amounts that have lately been noted, each with its time.
class Trail {
 public:
  /// The time from `from` ago until `to` ago.
  struct Span {
    Duration from{};
    Duration to{};
  };

  Trail(const Env& env, Duration memory) : env_(&env), memory_(memory) {}

  void add(double amount) {
    notes_.push_back({env_->now(), amount});
    while (notes_.front().at + memory_ < env_->now()) notes_.pop_front();
  }

  double sum(Span span) const { return total(span).sum; }

  /// Of the amounts. It is 0 if there are none.
  double mean(Span span) const {
    const Total all = total(span);
    return all.sum / std::max(all.count, 1);
  }

 private:
  struct Note {
    Instant at;
    double amount = 0;
  };
  struct Total {
    double sum = 0;
    int count = 0;
  };

  Total total(Span span) const {
    const Instant now = env_->now();
    Total all;
    for (auto note = notes_.rbegin(); note != notes_.rend() && now - note->at < span.from; ++note) {
      if (now - note->at >= span.to) all = {all.sum + note->amount, all.count + 1};
    }
    return all;
  }

  const Env* env_;
  Duration memory_;
  std::deque<Note> notes_;
};

}  // namespace comove
