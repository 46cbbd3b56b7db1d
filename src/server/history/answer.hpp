#pragma once

#include <functional>
#include <string>

namespace comove::history {

struct Answer {
  enum class Status { kOk, kNotFound, kUnavailable };

  Status status = Status::kOk;
  /// The document, or the reason why there is none.
  std::string text;
  /// The API's name for that reason, if it has one.
  std::string cause;
  /// The document compressed with gzip, if it is long and many will ask for it.
  std::string gzipped;
};

/// The answer with `gzipped`, if it is long.
Answer compressed(Answer answer);

/// Called once, perhaps before the query returns, unless the History is destroyed first.
using Reply = std::function<void(Answer)>;

}  // namespace comove::history
