#pragma once

#include <cstddef>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "client/archive.hpp"
#include "history/names.hpp"
#include "history/outline.hpp"
#include "history/recent.hpp"
#include "history/tapes.hpp"
#include "runtime/env.hpp"

namespace comove::history {

enum class Format { kJson, kCsv };

/// Where to look when the version that was asked for has no result.
enum class Fallback { kNone, kEarlier, kLater };

struct Answer {
  enum class Status { kOk, kNotFound, kUnavailable };

  Status status = Status::kOk;
  /// The document, or the reason why there is none.
  std::string text;
};

/// Called once, perhaps before the query returns, unless the History is destroyed first.
using Reply = std::function<void(Answer)>;

/// The versions of one view from `from` to `to`, both included.
struct Range {
  std::string view;
  Version from;
  Version to;
};

/// Answers questions about the past from the log. Documents are built on a lane, so that they do
/// not delay the screens.
class History {
 public:
  /// More are answered as unavailable.
  static constexpr std::size_t kMaxQueries = 64;
  /// Of those, the ones that may hold many whole results, or a window of returns, in memory.
  static constexpr std::size_t kMaxHeavyQueries = 8;
  /// The longest ranges, in steps, that callers may ask for.
  static constexpr int kMaxResultSteps = 120;
  static constexpr int kMaxOutlineSteps = 3600;

  /// Throws Error if the cluster's names are malformed.
  History(Env& env, const Cluster& cluster, std::string_view name);

  const Names& names() const { return names_; }

  /// Takes each live result. Sizes and events of the recent past then need no gateway.
  void note(const wire::Result& result, const wire::Settings& settings);

  void result(const std::string& view, Version version, Fallback fallback, Format format,
              Reply reply);
  void results(const Range& range, Format format, Reply reply);
  void sizes(const Range& range, Reply reply);
  void events(const Range& range, const wire::Settings& settings, Reply reply);
  void group(const std::string& view, Version version, std::uint64_t id, std::size_t limit,
             Reply reply);

 private:
  struct Query {
    Reply reply;
    bool heavy = false;
    Handle reading;
    std::vector<wire::Result> results;
    std::vector<OutlinePtr> outlines;
    std::shared_ptr<const Tape> tape;
  };
  using QueryRef = std::list<Query>::iterator;

  /// Empty, and answered, if there are too many.
  std::optional<QueryRef> begin(Reply reply, bool heavy);
  /// Runs `next` if the reading succeeded, and otherwise ends the query.
  Archive::Done then(QueryRef query, std::function<void()> next);
  /// Ends the query with what `make` returns on the lane.
  void compute(QueryRef query, std::function<std::string()> make);
  void finish(QueryRef query, Answer answer);

  Recent& recent_of(const std::string& view);
  void read_results(QueryRef query, const Range& range, std::function<void()> next);
  void read_outlines(QueryRef query, const Range& range, const std::function<void()>& next);
  /// Puts the window of `version` on the query's tape, reading only the steps that no kept tape
  /// has.
  void read_window(QueryRef query, Version version, const std::function<void()>& next);
  void read_steps(QueryRef query, Version start, Version version,
                  const std::function<void()>& next);

  Names names_;
  std::map<std::string, Recent> recent_;
  Tapes tapes_;
  Archive archive_;
  std::list<Query> queries_;
  std::unique_ptr<Lane> lane_;
};

}  // namespace comove::history
