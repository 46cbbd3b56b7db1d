#pragma once

#include <array>
#include <boost/json/object.hpp>
#include <cstddef>
#include <functional>
#include <list>
#include <memory>
#include <string>
#include <vector>

#include "client/archive.hpp"
#include "events/outline.hpp"
#include "history/answer.hpp"
#include "history/extent.hpp"
#include "history/followers.hpp"
#include "history/names.hpp"
#include "history/range.hpp"
#include "history/scene_builder.hpp"
#include "history/shared_answers.hpp"
#include "history/turnstile.hpp"
#include "roles/publisher/publisher.hpp"
#include "runtime/env.hpp"

namespace comove::history {

enum class Format { kJson, kCsv };

/// Where to look when the version that was asked for has no result.
enum class Fallback { kNone, kEarlier, kLater };

/// Answers questions about the past from the log. Documents are built on lanes, so that they do
/// not delay other requests. Sizes and events of the recent past come from the publisher's
/// outlines. It may be asked only while the publisher knows the settings.
class History {
 public:
  /// What a live screen asks has places of its own, so that no study of the past can take them.
  /// That is a version this near the newest, or a range of up to this many steps that ends there.
  static constexpr int kLiveSteps = 16;
  static constexpr int kLiveRangeSteps = 300;
  /// Of live queries, and of others. More are answered as unavailable.
  static constexpr std::size_t kMaxQueries = 64;
  /// Of those, the ones that may hold many whole results or all symbols in memory.
  static constexpr std::size_t kMaxHeavyQueries = 8;
  /// How many may be reading or encoding many results at once. The others wait their turn, so that
  /// neither the gateways nor our memory are asked for more than the lane can work through.
  static constexpr std::size_t kMaxBulkReads = 2;
  /// Questions about windows have a bound of their own. All about one scene need just one query.
  static constexpr std::size_t kMaxQuestions = 2048;
  static constexpr std::size_t kScenesPerTape = 2;
  /// Scenes and tapes are dropped when there has been no question for this long.
  static constexpr Duration kIdleTime = 5min;
  /// How long a request for one whole result waits for its graph.
  static constexpr Duration kGraphPatience = 1s;
  /// How long explain_holes() goes on.
  static constexpr Duration kHolePatience = 500ms;
  /// The longest ranges, in steps, that callers may ask for.
  static constexpr int kMaxResultSteps = 120;
  static constexpr int kMaxOutlineSteps = Publisher::kOutlineSteps;

  /// Throws Error if the cluster's names are malformed.
  History(Env& env, const Cluster& cluster, std::string_view name,
          const publisher::Outlook& publisher);

  static Answer too_many();
  /// Replies with what `make` returns on the lane. An Error from it means not found.
  static void run(Lane& lane, std::function<Answer()> make, Reply reply);

  /// Grows whenever the log may have lost its tail. The publisher can learn that later than the
  /// archive, and does not count the loss of a list view's results.
  std::uint64_t rewinds() { return publisher_.rewinds() + archive_.changes_of_history(); }

  const Names& names() const { return names_; }
  /// It gives also the results that lack their graph.
  Archive& archive() { return archive_; }

  /// Calls `found`, or else `failed` if the log cannot be read. The view may be unknown.
  void extent(const std::string& view, std::function<void(const Extent&)> found, Reply failed);
  /// The next extent() of the view is read from the log.
  void forget_extent(const std::string& view) { extents_.forget(view); }

  using Explained = std::function<void(const std::vector<events::Gap>& gaps, std::size_t holes)>;
  /// Finds why these versions have no result, one run after the other, for a while. Calls `found`
  /// with the gaps in order and with how many runs they are of, or else calls `failed`.
  void explain_holes(const Subject& subject, std::vector<Run> holes, Explained found, Reply failed);

  void range(const Subject& subject, const Reply& reply);
  void symbols(const Subject& subject, Version version, Reply reply);
  /// As parse_symbol_list(), with the log's symbols for the market.
  void read_list(std::string text, std::string column, Reply reply);
  void result(const Subject& subject, Version version, Fallback fallback, Format format,
              Reply reply);
  void results(const Range& range, Format format, Reply reply);
  void sizes(const Range& range, Reply reply);
  void events(const Range& range, Reply reply);
  void group(const Subject& subject, Version version, std::uint64_t id, std::size_t limit,
             const std::string& include, const std::vector<std::size_t>& keep, Reply reply);
  void related(const Subject& subject, Version version, const std::string& symbol,
               std::size_t limit, Reply reply);
  void related(const Subject& subject, Version version, std::uint64_t id, std::size_t limit,
               Reply reply);
  void followers(const Subject& subject, Version version, std::optional<Version> base, Reply reply);
  /// Of a list view that is in force.
  void preview(const Subject& subject, Reply reply);
  /// Replies with what `make` says of a group, on a lane. Nobody else is given that answer.
  void study(const Subject& subject, Version version, std::uint64_t id,
             std::function<Answer(const Scene&)> make, Reply reply);

 private:
  struct Kind {
    bool live = false;
    bool heavy = false;
  };

  struct Query {
    Reply reply;
    Kind kind;
    /// A lane or the scene builder is working for it, and only that may end it.
    bool is_lent = false;
    /// Whether others may be given its answer.
    bool shared = false;
    /// rewinds() when the query began.
    std::uint64_t rewinds = 0;
    Handle turn;  ///< At the turnstile.
    Handle reading;
    Extent extent;
    /// Of a list view, as it was at the version that the query is about.
    lists::Definition list;
    std::vector<wire::Result> results;
    std::vector<events::OutlinePtr> outlines;
    std::vector<events::Gap> gaps;
  };
  using QueryRef = std::list<Query>::iterator;

  struct Question {
    /// Questions with one key have one answer.
    std::string key;
    std::function<Answer(const Scene&)> make;
    Reply reply;
    /// The group that it is about, if any.
    std::optional<std::uint64_t> group;
    bool is_live = false;
  };

  /// Where questions about one view at one version meet. The scene is null while it is being built.
  struct Stage {
    std::string view;
    Version version;
    std::shared_ptr<Scene> scene;
    std::vector<Question> waiting;
  };

  static Answer unshared();
  /// Forgets what was read before rewinds() last grew.
  void notice_rewinds();

  static bool is_live(const Subject& subject, Version version);
  static bool is_live(const Range& range);
  bool has_place(Kind kind) const;
  /// Empty, and answered, if there are too many.
  std::optional<QueryRef> begin(Reply reply, Kind kind);
  /// The same, and also empty if another query with this key gives the answer.
  std::optional<QueryRef> begin_shared(const std::string& key, Reply reply, Kind kind);
  /// Calls `read` once the turnstile lets the query in, and ends the query if that takes too long.
  /// `rest` is all that it has yet to read.
  void take_turn(QueryRef query, const Range& rest, std::function<void()> read);
  /// Ends the queries that nobody waits for.
  void drop_unwanted();
  /// Runs `next` if the reading succeeded, and otherwise ends the query.
  Archive::Done then(QueryRef query, std::function<void()> next);
  /// Ends the query with what `make` returns on the lane.
  void compute(QueryRef query, std::function<std::string()> make);
  void finish(QueryRef query, Answer answer);

  /// Ends the query with the reason why `version` has no result.
  void explain(QueryRef query, const Subject& subject, Version version);
  struct Holes;
  void explain_next(QueryRef query, const std::shared_ptr<Holes>& holes);
  /// Answers with `fields`, and whether a version has been sealed after `last`.
  void tell_if_computing(Version last, boost::json::object fields, Reply reply);
  void read_extent(QueryRef query, const std::string& view, std::function<void()> next);
  /// Finds the gaps between the results or outlines that the query has read for the range.
  void read_gaps(QueryRef query, const Range& range, const std::function<void()>& next);
  /// Replaces the query's forgotten gaps by what the log's steps say of them.
  void read_forgotten(QueryRef query, const Range& range, const std::function<void()>& next);
  /// Reads one result. If that is to be whole and its graph is pending, it waits for a while.
  void read_result(QueryRef query, const Subject& subject, Version version, Fallback fallback,
                   Instant patient_until, const std::function<void()>& next);
  void read_results(QueryRef query, const Range& range, std::function<void()> next);
  /// Finds the definition that the first of the query's results has used, if it is a list view's.
  void read_definition(QueryRef query, const Subject& subject, const std::function<void()>& next);
  void read_outlines(QueryRef query, const Range& range, const std::function<void()>& next);
  void gather_outlines(QueryRef query, const Range& range, const std::function<void()>& next);
  void read_recalled(QueryRef query, const Range& range, const std::function<void()>& next);
  /// Adds the outlines of the log's results in the range to the query's, a stretch at a time.
  void outline_results(QueryRef query, const Range& range, const std::function<void()>& next);
  /// The same, from the range's first result on.
  void outline_after_gap(QueryRef query, const Range& range, const std::function<void()>& next);
  /// Gives the publisher the outlines that the query has read from the log.
  void extend_recent(const Query& query, const std::string& view);
  void recall_for_streams();

  void ask(const Subject& subject, Version version, Question question);
  /// Builds the stage's scene, and answers or fails those who wait for it.
  void prepare(const Subject& subject, const std::shared_ptr<Stage>& stage);
  /// Fails those who wait to ask about a group that the result lacks, which needs no scene.
  void turn_away(Stage& stage, const wire::Result& result);
  void answer(const std::shared_ptr<Scene>& scene, Question question);
  /// Drops the scenes that have gone unused longest, down to this many.
  void make_room(std::size_t scenes);
  void forget_windows();
  void tidy_up();
  std::size_t& count_of(const Question& question) {
    return questions_.at(question.is_live ? 1 : 0);
  }

  Env& env_;
  const publisher::Outlook& publisher_;
  /// rewinds() when the windows and extents were read.
  std::uint64_t rewinds_ = 0;
  Names names_;
  Archive archive_;
  Archive whole_archive_;
  Extents extents_;
  SharedAnswers shared_;
  SceneBuilder builder_;
  Turnstile turnstile_;
  std::list<Query> queries_;
  /// The last used is last.
  std::list<std::shared_ptr<Stage>> stages_;
  /// How many have been asked and not yet answered, by whether they are live.
  std::array<std::size_t, 2> questions_{};
  Instant last_asked_;
  /// Whether a query has begun since freed memory was last given back.
  bool has_worked_ = false;
  Handle idle_timer_;
  /// The queries of recall_for_streams() that are under way.
  std::size_t recalling_ = 0;
  Handle recall_timer_;
  Handle drop_timer_;
  /// Only the question lane touches this, and the scenes once they are built.
  Followers followers_;
  std::unique_ptr<Lane> lane_;
  std::unique_ptr<Lane> question_lane_;
};

}  // namespace comove::history
