#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "client/catalog_client.hpp"
#include "users/rights.hpp"

namespace comove::users {

enum class Event : std::uint8_t { kSignIn, kSignOut, kRefusal, kChange, kExport };

struct AuditLine {
  UnixNanos time;
  std::string_view node;
  const Caller& caller;
  Event event = Event::kChange;
  std::string_view what;
  std::size_t times = 1;
};

/// As a line has it.
std::string audit_time(UnixNanos time);

/// Puts the line into the change that it describes, so that the log has both or neither.
void attach_audit(Env& env, wire::CatalogChange& change, const AuditLine& line);

/// Writes who did what into the log, as JSON lines, for events that are no change to the catalog.
///
/// Changes are always written. Of each other event a caller gets a number of lines a minute, and
/// then one that counts the rest. All strangers are one caller, with a single line. A client that
/// is refused dials again, so a caller's repeats of its last refusal at a port are only counted.
class AuditTrail {
 public:
  static constexpr std::size_t kLinesAMinute = 120;
  /// While the log cannot be reached, further events are only counted.
  static constexpr std::size_t kMaxWaiting = 10'000;

  using Clock = std::function<UnixNanos()>;

  AuditTrail(Env& env, CatalogClient& catalog, std::string node, Clock clock);

  /// `then` is told whether the line is in the log. If it is not, the trail goes on trying.
  void record(const Caller& caller, Event event, std::string_view what,
              std::function<void(bool)> then = {});

  /// Writes the counts now. `then` is told whether all so far is in the log.
  void flush(std::function<void(bool)> then);

  /// Turns the counts into lines, however many are waiting.
  void close();
  /// The lines that the log may lack, for resume() after a restart. Empty if there are none.
  std::string unsent() const;
  bool is_sent() const { return waiting_.empty(); }
  /// Call it before any line is recorded.
  void resume(const std::string& unsent);

 private:
  struct Tally {
    std::size_t written = 0;
    std::size_t unwritten = 0;
    std::string last;
  };

  void await_waiting(std::function<void(bool)> then);
  void add(const Caller& caller, Event event, std::string_view what, std::size_t times);
  void end_minute();
  void send();
  void take(const wire::CatalogOutcome& outcome);

  Env& env_;
  CatalogClient& catalog_;
  std::string node_;
  Clock clock_;
  /// In this minute, by the caller's name.
  std::map<std::pair<std::string, Event>, Tally> counts_;
  std::map<Event, std::size_t> lost_;
  /// A line keeps its key however often it is sent, so readers know it again.
  std::deque<wire::CatalogEntry> waiting_;
  /// Each waits for that many lines to have been written.
  std::deque<std::pair<std::uint64_t, std::function<void(bool)>>> listeners_;
  std::uint64_t written_ = 0;
  /// So many of the first that are waiting are under way.
  std::size_t sent_lines_ = 0;
  Handle sending_;
  Handle minute_;
};

}  // namespace comove::users
