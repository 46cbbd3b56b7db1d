#pragma once

#include <cstddef>
#include <functional>
#include <list>
#include <memory>
#include <string>
#include <vector>

#include "client/archive.hpp"
#include "events/outline.hpp"
#include "history/extent.hpp"
#include "history/names.hpp"
#include "history/range.hpp"
#include "history/tapes.hpp"
#include "roles/publisher/publisher.hpp"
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
  /// Why what was asked for is missing, if it lies in a gap.
  std::optional<events::Gap::Cause> cause;
};

/// Called once, perhaps before the query returns, unless the History is destroyed first.
using Reply = std::function<void(Answer)>;

/// Answers questions about the past from the log. Documents are built on a lane, so that they do
/// not delay the screens. Sizes and events of the recent past come from the publisher's outlines.
/// It may be asked only while the publisher knows the settings.
class History {
 public:
  /// More are answered as unavailable.
  static constexpr std::size_t kMaxQueries = 64;
  /// Of those, the ones that may hold many whole results, or a window of returns, in memory.
  static constexpr std::size_t kMaxHeavyQueries = 8;
  /// The longest ranges, in steps, that callers may ask for.
  static constexpr int kMaxResultSteps = 120;
  static constexpr int kMaxOutlineSteps = Publisher::kOutlineSteps;

  /// Throws Error if the cluster's names are malformed.
  History(Env& env, const Cluster& cluster, std::string_view name, Publisher& publisher);

  const Names& names() const { return names_; }

  /// Calls `found`, or else `failed` if the log cannot be read. The view may be unknown.
  void extent(const std::string& view, std::function<void(const Extent&)> found, Reply failed);

  void range(const Subject& subject, const Reply& reply);
  void symbols(Version version, Reply reply);
  void result(const Subject& subject, Version version, Fallback fallback, Format format,
              Reply reply);
  void results(const Range& range, Format format, Reply reply);
  void sizes(const Range& range, Reply reply);
  void events(const Range& range, Reply reply);
  void group(const Subject& subject, Version version, std::uint64_t id, std::size_t limit,
             Reply reply);

 private:
  struct Query {
    Reply reply;
    bool heavy = false;
    /// The publisher's count when the query began.
    std::uint64_t rewinds = 0;
    Handle reading;
    Extent extent;
    std::vector<wire::Result> results;
    std::vector<events::OutlinePtr> outlines;
    std::vector<events::Gap> gaps;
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

  /// Ends the query with the reason why `version` has no result.
  void explain(QueryRef query, const Subject& subject, Version version);
  void read_extent(QueryRef query, const std::string& view, std::function<void()> next);
  /// Finds the gaps between the results or outlines that the query has read for the range.
  void read_gaps(QueryRef query, const Range& range, const std::function<void()>& next);
  void read_results(QueryRef query, const Range& range, std::function<void()> next);
  void read_outlines(QueryRef query, const Range& range, const std::function<void()>& next);
  /// Puts the window of `version` on the query's tape, reading only the steps that no kept tape
  /// has.
  void read_window(QueryRef query, Version version, const std::function<void()>& next);
  void read_steps(QueryRef query, Version start, Version version,
                  const std::function<void()>& next);

  Publisher& publisher_;
  /// The publisher's count when the tapes and extents were read.
  std::uint64_t rewinds_ = 0;
  Names names_;
  Tapes tapes_;
  Archive archive_;
  Extents extents_;
  std::list<Query> queries_;
  std::unique_ptr<Lane> lane_;
};

}  // namespace comove::history
