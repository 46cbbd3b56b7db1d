#pragma once

#include <functional>
#include <map>
#include <string>
#include <utility>

#include "client/archive.hpp"
#include "events/outline.hpp"

namespace comove::risk {

/// Reads from the log the groups that events tell of, as they were listed. That may be long before
/// a rule was made, or its publisher started.
class Listings {
 public:
  /// A result waits no longer for them.
  static constexpr Duration kPatience = 2s;

  /// The archive outlives this. `on_read` is called when a group may have come.
  Listings(Env& env, Archive& archive, std::function<void()> on_read)
      : env_(env), archive_(archive), on_read_(std::move(on_read)) {}

  /// Starts to read it. Returns false while that is worth waiting for.
  bool fetch(const std::string& view, const events::Event& event);
  /// Null unless it has been read. It is valid until the next call of another function.
  const wire::Group* find(const std::string& view, const events::Event& event) const;
  void forget() { reads_.clear(); }

 private:
  struct Read {
    Instant asked_at;
    Instant used_at;
    wire::Result result;
    bool is_done = false;
    Handle query;
  };

  Env& env_;
  Archive& archive_;
  std::function<void()> on_read_;
  std::map<std::pair<std::string, Version>, Read> reads_;
  Instant tidied_at_;
};

}  // namespace comove::risk
