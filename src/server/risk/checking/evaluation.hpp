#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "exposure/rule_checker.hpp"
#include "risk/books/book_past.hpp"
#include "risk/books/books.hpp"
#include "risk/checking/live_market.hpp"
#include "risk/checking/shard_of.hpp"
#include "risk/checking/trading_hours.hpp"

namespace comove::risk {

/// Checks some rules against each result of their views, from where the catalog says that this was
/// left. It only finds outcomes. If some are then not recorded, it has to be made anew.
///
/// Each rule or part gets a Verdict for each version, and account_for() alone decides what its
/// owner is told of that.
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
  /// A thin market often counts as closed for fewer steps than this.
  static constexpr int kLullSteps = 5;
  /// As many in which a few prices move count as such a stretch, unless so many open ones lie
  /// between each two. A thin line beside a dead one opens the market every few steps.
  static constexpr int kOpenForFew = TradingHours::kOpenForFew;
  /// A crash fires thousands of rules on a group of thousands, and each alert goes out by itself.
  static constexpr std::size_t kMostMembers = 500;
  /// An outcome takes no more alerts once it has so many bytes.
  static constexpr std::size_t kOutcomeBytes = 96 << 10;
  /// Checking waits while the outcomes have so many.
  static constexpr std::size_t kMostWaitingBytes = 2 << 20;

  /// They outlive it.
  struct Sources {
    const Catalog& catalog;
    const Rules& rules;
    Books& books;
    LiveMarket& market;
  };

  /// What the publisher's other work means for the rules.
  struct Limits {
    /// Rules are interrupted if they send there.
    Backlogs backlogs;
    /// For a state.
    std::size_t rule_bytes = SIZE_MAX;
    std::size_t part_bytes = SIZE_MAX;

    std::size_t bytes_for(std::string_view id) const {
      return is_part(id) ? part_bytes : rule_bytes;
    }
  };

  /// A rule's new state, and the alerts that go with it. They have no ids yet.
  struct Outcome {
    /// The id of the rule or part.
    std::string rule;
    std::optional<wire::RuleState> state;
    std::vector<wire::Alert> alerts;
  };

  using OwnerFilter = std::function<bool(const std::string& owner)>;

  /// `rules` and `limits` outlive it too, and may change. It leaves out the rules of the owners
  /// that `is_own`, if given, does not pass.
  Evaluation(Env& env, const Sources& sources, const std::map<std::string, Rules::OfView>& rules,
             const Limits& limits, Version through, OwnerFilter is_own = {})
      : env_(env),
        sources_(sources),
        rules_(rules),
        limits_(limits),
        is_own_(std::move(is_own)),
        step_(sources.market.step()),
        start_(through),
        began_at_(env.now()) {}

  /// Checks the results up to `sealed`, before whose seal the catalog is known to lack nothing.
  /// Returns false if it has paused after `slice`, with more to do. `now` is the cluster's time.
  bool advance(Version sealed, UnixNanos now, Duration slice);

  /// Interrupts the rules of views that have gone stale. Call it often.
  void notice_silence();

  /// Adds how many rules and parts are interrupted for each reason, but for a usual close.
  void count_stopped(std::map<std::string_view, std::size_t>& by_reason) const;

  /// If it has fallen behind: the one of several owners who causes most of its work.
  std::optional<std::string> costly_owner() const;

  /// As in wire::RuleShard, once all outcomes so far are recorded. Empty if any version would do.
  std::optional<Version> through();
  /// The view's last result that has been checked.
  Version last_of(const std::string& view) const;

  /// Oldest first.
  const std::deque<Outcome>& outcomes() const { return outcomes_; }
  /// So many have been recorded.
  void drop_outcomes(std::size_t count);

 private:
  struct Memory {
    wire::RuleState state;
    int steady_results = 0;
    /// Of a part: why it has missed its last version, if its state does not say so.
    std::string_view missed_for;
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
    /// The rules whose parts have told that they miss that result, or those before it.
    std::set<std::string, std::less<>> told_of;
    /// The first version of the closed stretch that it is in, and whether that is only a lull: it
    /// is short, or no price has moved in it yet.
    std::optional<Version> closed_from;
    bool is_lull = true;
    /// It rises by kOpenForFew with each closed version in which a price moved, and falls by one
    /// with each open one. It has been above 0 since that version.
    int thinness = 0;
    Version thin_from;
    Instant asked_at = Instant::min();
    /// The last version that it has waited with for a book although it was late, since when, and
    /// how many reads had failed by then.
    std::tuple<Version, Instant, std::uint64_t> waiting;
  };
  enum class Turn : std::uint8_t { kDone, kPaused, kWaiting };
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
    /// Why it cannot be checked until somebody acts.
    std::optional<Reason> obstacle;
    /// The results up to this version were not shared.
    Version hidden_until;
    HeadPtr book;
  };

  // What is checked when.
  static bool is_backfill(const wire::Result& result) {
    return to_time(result.sealed_at_ns()) > to_version(result.version()) + kBackfillAge;
  }
  bool is_own(const Rule& rule) const { return !is_own_ || is_own_(rule.terms.owner()); }
  View& view_of(const std::string& id);
  Subject subject_of(View& view, const Rules::OfView::value_type& rule);
  /// The view's oldest result that has not been checked, or null.
  const LiveMarket::Arrival* next_of(const std::string& id, const View& view) const;
  bool is_silent(const std::string& id, const View& view) const;
  bool lacks_history(const Rules::OfView& rules, Version version) const;
  bool lacks_listings(const Rules::OfView& rules, const LiveMarket::Arrival& arrival);
  bool may_wait_late(const Subject& subject, Version version);
  void ask_for_books(View& view, const Rules::OfView& rules, Version version);
  void begin(View& view, const LiveMarket::Arrival& arrival);
  void follow_closes(View& view, const wire::Result& result, const HistoryPtr& history) const;
  /// It pauses only after at least one rule, and waits for a book or for room for its outcomes.
  Turn check_all(View& view, const Rules::OfView& rules, const LiveMarket::Arrival& arrival,
                 bool can_wait, Instant pause_at);
  void read_definition(const std::string& id, View& view) const;

  // One rule's verdict.
  Rights rights_of(const Subject& subject) const;
  /// Whether a rule on every book may cover fewer since its credential has ended.
  bool is_narrowed(const Rule& rule) const;
  /// Has the checker start on the books of this rule and the next few.
  void start_books(const Subject& subject, Version version);
  /// The rule may count the book's gains after this version. Empty while that is being read.
  std::optional<Version> counted_after(const wire::Rule& terms, const Rights& rights,
                                       Version version) const;
  /// What a rule on gains needs of its book before that version.
  FoundPast past_of(const View& view, const wire::Rule& terms, const HeadPtr& head,
                    Version counts_after, Version version) const;
  /// Empty while its book is being read. Then the state is as it was.
  std::optional<Verdict> judge(const Subject& subject, const Rights& rights,
                               const LiveMarket::Arrival& arrival);

  // What follows from it.
  /// `before` is the state's bytes before the verdict.
  void account_for(const Subject& subject, Version version, Verdict verdict,
                   const std::string& before);
  /// It has missed the versions from that one on. Adds the notice to `alerts`, if that is news.
  void interrupt(const Subject& subject, const Reason& reason, Version from,
                 Verdict::Alerts& alerts) const;
  /// The same for those after covered(), which have no result.
  void miss(const Subject& subject, const Reason& reason);
  void add(Outcome outcome);

  Env& env_;
  Sources sources_;
  const std::map<std::string, Rules::OfView>& rules_;
  const Limits& limits_;
  OwnerFilter is_own_;
  std::chrono::seconds step_;
  Version start_;
  Instant began_at_;
  UnixNanos now_;
  std::map<std::string, View> views_;
  /// The view that it has last paused in. The next has the first turn.
  std::string paused_in_;
  /// By owner: the work that their rules have caused since it was last up to date.
  absl::flat_hash_map<std::string, Duration> costs_;
  std::deque<Outcome> outcomes_;
  std::size_t waiting_bytes_ = 0;
};

}  // namespace comove::risk
