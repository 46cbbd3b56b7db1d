#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "history/answer.hpp"
#include "runtime/env.hpp"

namespace comove::history {

/// Lets all who ask the same thing at about the same time have one answer. Every screen polls for
/// events and symbols, so without it the work would grow with the screens.
class SharedAnswers {
 public:
  static constexpr Duration kLifetime = 1s;
  /// Beyond this, the oldest answers go early.
  static constexpr std::size_t kMaxBytes = 32 << 20;

  explicit SharedAnswers(Env& env) : env_(env) {}

  /// If the answer for `key` is kept or on its way, `reply` gets it and this returns an empty one.
  /// Otherwise the caller must find the answer, and give it to the reply that is returned.
  Reply join(const std::string& key, Reply reply);

  /// Answers on their way still reach those who have joined, but nobody else.
  void clear();

 private:
  struct Entry {
    std::string key;
    std::vector<Reply> waiting;
    std::optional<Answer> answer;
    Instant made;
  };

  void settle(const std::shared_ptr<Entry>& entry, const Answer& answer);
  void expire();

  Env& env_;
  std::map<std::string, std::shared_ptr<Entry>> entries_;
  /// Those that have their answers, oldest first.
  std::deque<std::shared_ptr<Entry>> kept_;
  std::size_t kept_bytes_ = 0;
};

}  // namespace comove::history
