#pragma once

#include <functional>
#include <string>
#include <utility>

namespace comove::history {

struct Answer {
  /// kOvertaken: the log may have changed its history meanwhile, so the query must begin again.
  enum class Status { kOk, kNotFound, kUnavailable, kRefused, kOvertaken };

  Status status = Status::kOk;
  /// The document, or the reason why there is none.
  std::string text;
  /// The API's name for that reason, if it has one.
  std::string cause;
  /// The document compressed with gzip, if it is long and many will ask for it.
  std::string gzipped;
  /// Those of a range whose document has no place for them.
  std::string gaps;
};

/// The answer with `gzipped`, if it is long.
Answer compressed(Answer answer);

/// The answer to a query that nobody waits for.
inline Answer unwanted() {
  return {Answer::Status::kUnavailable, "the caller has closed its end of the connection"};
}

inline Answer overtaken() {
  return {Answer::Status::kOvertaken, "the gateways have restarted; try again"};
}

/// Where a query's answer goes.
struct Reply {
  /// Called once, perhaps before the query returns, unless the History is destroyed first.
  std::function<void(Answer)> send;
  /// Whether anyone still waits for it. If not, the query may end early.
  std::function<bool()> is_wanted = [] { return true; };

  void operator()(Answer answer) const { send(std::move(answer)); }
};

}  // namespace comove::history
