#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "exposure/rule_checker.hpp"
#include "risk/books/book_past.hpp"
#include "risk/books/books.hpp"
#include "risk/checking/live_market.hpp"

namespace comove::risk {

/// Checks some rules against each result of their views, from where the catalog says that this was
/// left. It only finds outcomes. If some are then not recorded, it has to be made anew.
class Evaluation {
 public:
  /// A view is stale once it has had no result for a step and this long.
  static constexpr Duration kStaleMargin = 3s;
  /// How long a result waits for a book or the returns, before the rules that need them miss it.
  static constexpr Duration kPatience = 2s;
  /// The same for a book, while no read fails. A new holder of a shard has hundreds to read.
  static constexpr Duration kPatienceWithReads = 20s;
  /// A version that is sealed this long after its close is history.
  static constexpr Duration kBackfillAge = 30min;
  /// An interrupted rule has resumed after this many results in a row.
  static constexpr int kSteadyResults = 5;
  /// A crash fires thousands of rules on a group of thousands, and each alert goes out by itself.
  static constexpr std::size_t kMostMembers = 500;

  /// They outlive it.
  struct Sources {
    const Catalog& catalog;
    const Rules& rules;
    Books& books;
    LiveMarket& market;
  };

  /// A rule's new state, and the alerts that go with it. They have no ids yet.
  struct Outcome {
    /// The id of the rule or part.
    std::string rule;
    std::optional<wire::RuleState> state;
    std::vector<wire::Alert> alerts;
  };

  /// `rules` outlive it too, and may change.
  Evaluation(Env& env, const Sources& sources, const std::map<std::string, Rules::OfView>& rules,
             std::chrono::seconds step, Version through)
      : env_(env),
        sources_(sources),
        rules_(rules),
        step_(step),
        start_(through),
        began_at_(env.now()) {}

  /// Checks the results up to `sealed`, before whose seal the catalog is known to lack nothing.
  /// Returns false if it has paused after `slice`, with more to do. `now` is the cluster's time.
  bool advance(Version sealed, UnixNanos now, Duration slice);

  /// Interrupts the rules of views that have gone stale. Call it often.
  void notice_silence();

  /// From now on these rules are interrupted, and no longer those of the last call.
  void hold(Revisions rules) { held_ = std::move(rules); }
  /// Adds how many rules are interrupted for each reason.
  void count_stopped(std::map<std::string_view, int>& by_reason) const;

  /// As in wire::RuleShard, once all outcomes so far are recorded. Empty if any version would do.
  std::optional<Version> through();
  /// The view's last result that has been checked.
  Version last_of(const std::string& view) const;

  /// Oldest first. The caller takes them.
  std::deque<Outcome>& outcomes() { return outcomes_; }

 private:
  struct Memory {
    wire::RuleState state;
    int steady_results = 0;
    /// Of a part: whether its owner has been told that it missed a version, since it last had one.
    bool has_told = false;
    /// Its book as it was last checked, which Books then keeps. Null once that has not come in
    /// time.
    std::optional<RevisionPtr> book;
  };
  struct View {
    Version last;
    Instant moved_at;
    RuleChecker checker{kMostMembers};
    std::map<std::string, Memory> memories;
    /// When its rules were last told of a silence.
    Instant noticed_at;
    /// Of a list view: its present definition, as of that revision of its entry.
    lists::Definition list;
    std::uint64_t revision = 0;
    /// What the checker is at: a result's version, when it arrived, and its history.
    std::tuple<Version, Instant, HistoryPtr> begun;
    /// The rule to go on from, if it has paused in that result.
    std::string next_rule;
    Instant asked_at = Instant::min();
    /// The last version that it has waited with for a book although it was late, since when, and
    /// how many reads had failed by then.
    std::tuple<Version, Instant, std::uint64_t> waiting;
  };
  enum class Progress : std::uint8_t { kDone, kPaused, kWaiting };
  /// One rule as it is checked.
  struct Subject {
    const std::string& id;
    const Rule& rule;
    View& view;
    Memory& memory;

    /// It needs no result up to this version.
    Version covered() const;
  };
  /// What a rule may read today.
  struct Rights {
    const users::Caller& reader;
    /// Why it cannot be checked until somebody acts, or else empty text.
    std::string_view obstacle;
    /// The results up to this version were not shared.
    Version hidden_until;
    HeadPtr book;
  };

  View& view_of(const std::string& id);
  Subject subject_of(View& view, const Rules::OfView::value_type& rule) const;
  bool is_silent(const View& view) const;
  bool lacks_history(const Rules::OfView& rules, Version version) const;
  bool may_wait_late(const Subject& subject, Version version);
  void ask_for_books(View& view, const Rules::OfView& rules, Version version);
  /// Has the checker start on the books of this rule and the next few.
  void start_books(const Subject& subject, Version version);
  /// What a rule on gains needs of its book before that version.
  FoundPast past_of(const View& view, const wire::Rule& terms, const HeadPtr& head,
                    const users::Caller& reader, Version version) const;
  /// It pauses only after at least one rule, and waits only for a book.
  Progress check_all(View& view, const Rules::OfView& rules, const LiveMarket::Arrival& arrival,
                     bool can_wait, Instant pause_at);
  void read_definition(const std::string& id, View& view) const;
  Rights rights_of(const Subject& subject) const;
  /// Returns why the rule could not be checked this time, or else empty text.
  std::string_view check(const Subject& subject, const Rights& rights,
                         const LiveMarket::Arrival& arrival);
  /// Tells the owner, unless the rule is interrupted already.
  void interrupt(const Subject& subject, std::string_view reason);
  /// For a reason that will not pass by itself. The owner is told of each new one.
  void stop(const Subject& subject, std::string_view reason);
  /// A part is never interrupted, and goes on as soon as it can.
  void tell_of_part(const Subject& subject, std::string_view reason);

  Env& env_;
  Sources sources_;
  const std::map<std::string, Rules::OfView>& rules_;
  std::chrono::seconds step_;
  Version start_;
  Instant began_at_;
  UnixNanos now_;
  std::map<std::string, View> views_;
  Revisions held_;
  std::deque<Outcome> outcomes_;
};

}  // namespace comove::risk
