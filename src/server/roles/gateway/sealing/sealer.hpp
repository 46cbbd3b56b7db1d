#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/time.hpp"
#include "roles/gateway/sealing/line_watch.hpp"
#include "roles/gateway/state/ledger.hpp"
#include "roles/gateway/state/line_limits.hpp"

namespace comove {

/// Decides when a window closes. One lives as long as one leadership, and all that it remembers
/// is when things happened: its decisions become records, so no other replica needs to agree.
///
/// A version can be sealed once the clock and one line have passed it. It then waits for each other
/// line, for a time that depends on that line's LineWatch::State. While some line keeps up with the
/// clock, those waits are cut short so that its results are on time. While none does, there is no
/// hurry, and windows follow the slowest line that still moves.
class Sealer {
 public:
  /// A line that has missed this many seals in a row is not waited for until it is back.
  static constexpr std::uint32_t kMissesTolerated = 2;
  /// A site is waited for as long as it says that it waits for its own lines. Failing that, it gets
  /// this much more than a line: time to commit its seal, and for the prices to cross an ocean.
  static constexpr Duration kSiteMargin = 300ms;
  /// An empty window that closed longer ago than this is sealed as part of a range.
  static constexpr Duration kLiveEmptyAge = 2s;
  /// A book with more prices than this is full, and lines that are ahead are held back.
  static constexpr std::size_t kMaxOpenPrices = 1 << 20;
  /// The same goes for more windows than this. Each checkpoint copies the book on the gateway's
  /// loop, and a window costs far more there than a price.
  static constexpr std::size_t kMaxOpenWindows = 1 << 15;
  /// Other lines wait this long for owed results that do not come. It is longer than a producer
  /// waits, so whoever asked for those has failed by then, and has named them.
  static constexpr Duration kOwedPatience = 35s;
  /// History waits this long for list views that stand still while the other views have caught up.
  static constexpr Duration kListPatience = 10s;
  static bool is_full(const Ledger& ledger);
  /// Whether the line is not read from once it has passed the oldest open window.
  static bool has_no_room_for(const Ledger& ledger, const wire::LineState& line);
  /// Beyond even a full book, no line is read from until seals have made room.
  static bool is_bursting(const Ledger& ledger);

  struct Seal {
    Version version;
    std::vector<std::string> missing_lines;
    bool in_turn = false;
    /// Those of the missing lines that stand for sites which have not said how they stand.
    std::vector<std::string> unheard_sites;
  };
  struct Decision {
    /// To be applied to the ledger before the next call.
    std::optional<Seal> seal;
    /// With no seal: when to ask again if the ledger has not changed by then. Some lines pass by
    /// time alone, so the caller also asks every few hundredths of a second.
    std::optional<Duration> wait;
  };

  /// For a site: how far the lines of the other logs have come.
  struct Elsewhere {
    Version passed;
    bool is_timely = false;
    Version sealed;           ///< By the main log.
    UnixNanos backlog_since;  ///< When one last began to send from the past.
    bool operator==(const Elsewhere&) const = default;
  };

  /// Until when a version, which was passed at that instant, waits for a line's slower twins.
  using TwinWait = std::function<Instant(const wire::LineState&, Version, Instant)>;

  explicit Sealer(Instant leading_since, TwinWait wait_for_twins = {})
      : wait_for_twins_(std::move(wait_for_twins)),
        leading_since_(leading_since),
        held_until_(leading_since) {}

  /// Call it after each change to the ledger. `clock` is a lower bound on cluster time.
  Decision decide(const Ledger& ledger, Instant now, UnixNanos clock);

  /// The line's producer holds no quote that it has not sent.
  void note_idle(const wire::LineState& line, const wire::Settings& settings, Instant now,
                 UnixNanos clock);

  /// For the line of a site, as LineWatch::note_heard().
  void note_heard(const wire::LineState& line, const wire::Settings& settings, Instant now,
                  UnixNanos clock, Version empty_until) {
    watch(line, settings, now).note_heard(line, now, clock, empty_until);
  }

  /// For the line of a site, as LineWatch::note_said_timely().
  void note_said_timely(const wire::LineState& line, const wire::Settings& settings, Instant now,
                        bool is_timely) {
    watch(line, settings, now).note_said_timely(is_timely);
  }

  /// The log holds all that the site had sealed when its clock showed `time`. `holds` is what
  /// held() gave there.
  void note_word(const std::string& site_line, UnixNanos time, Version holds) {
    words_[site_line] = {time, holds};
    note_open(site_line);
  }

  /// A part of the site has come in time, so its word may be behind further ones.
  void note_part(const std::string& site_line, Instant now) {
    Word& word = words_[site_line];
    word.part_at = now;
    word.lost_at.reset();
  }

  /// The version that is next, if it has been passed and is yet to be sealed. Otherwise 0.
  Version held(Instant now) const {
    return now <= hold_.until + kHiccup ? hold_.version : Version{};
  }

  /// As in wire::SitePulse.
  void note_left_passed(Version version) { left_passed_ = std::max(left_passed_, version); }
  Version left_passed() const { return left_passed_; }

  /// None of the site's gateways is heard.
  void note_out_of_reach(const std::string& site_line, Instant now);

  /// From now on, the site's lines are waited for as if those others were in the same log.
  void note_elsewhere(const Elsewhere& elsewhere) { elsewhere_ = elsewhere; }

  const Elsewhere& elsewhere() const { return elsewhere_; }

  /// By line, as of the last decision.
  const std::map<std::string, LineWatch>& watches() const { return watches_; }

  /// Whether the line kept up with the clock, as of the last decision.
  bool is_timely(const LineWatch& watch) const {
    return watch.state() == LineWatch::State::kTimely && watch.passed() >= overdue_;
  }

  /// The line's present run has a new connection.
  void note_open(const std::string& line);

  /// The connection of the line's present run has closed.
  void note_closed(const std::string& line, Instant now);

  /// A run of the line has started. If it is one of twins, it may have had the line before.
  void note_new_run(const std::string& line);

  /// The gateway itself held the lines up until `now`, so the waits start again for all that may
  /// have had something to say.
  void start_afresh(Instant now);

  /// From `since` to `now`, input of the line was waiting for the gateway to read it.
  void note_unread(const std::string& line, Instant since, Instant now);

  /// As LostSteps::spoil_window(), for the next decision.
  void note_spoilt_window(std::optional<bool> is_spoilt) { is_window_spoilt_ = is_spoilt; }

  /// Whether a batch that arrives now may have been delayed by the cluster, and not by its source.
  bool has_held_up(Instant now) const { return now < held_until_ + kHiccup; }

 private:
  /// From `at` on, some line had passed every version up to `version`, and so had the clock.
  struct Passage {
    Version version;
    Instant at;
  };
  /// The version that is to be sealed next.
  struct Window {
    Version version;
    Instant closed_at;  ///< When the clock passed it.
    Instant passed_at;  ///< When the clock and one line had.
    bool is_old;        ///< No line passed it in time.
    Instant afresh;     ///< No wait starts before this.

    /// When the cluster's clock showed `time`.
    Instant instant_of(UnixNanos time) const { return closed_at + (time - version); }
    /// The window as it is for a line that could not be heard until `held_until`.
    Window after(Instant held_until, const wire::Settings& settings) const;
  };
  /// A run opened at `since` while no other was active, so others may be about to.
  struct Gathering {
    std::string line;
    Instant since;
  };
  /// When a site last said how it stands, and since when it has been out of reach.
  struct Word {
    UnixNanos time;
    Version holds;
    Instant part_at;  ///< When a part has last come since.
    std::optional<Instant> lost_at;
  };
  /// The version that the last decision was about, and when it is due.
  struct Hold {
    Version version;
    Instant until;
  };
  /// How many declared lines have passed the version that is next, and when a further one last did.
  struct Joiners {
    Version version;
    std::ptrdiff_t lines = 0;
    Instant last_at = Instant::min();
  };
  /// How far the lines have come.
  struct Front {
    Version passed;                      ///< By the line that leads.
    std::optional<Version> passed_idle;  ///< By all the lines that are idle, if any is.
  };

  LineWatch& watch(const wire::LineState& line, const wire::Settings& settings, Instant now);
  Front observe_lines(const Ledger& ledger, Instant now, UnixNanos clock);
  void inherit(const Ledger& ledger, Instant now, UnixNanos clock);
  void note_outage(Instant now);
  void note_lulls(const Ledger& ledger, Instant now, UnixNanos clock);
  void note_backlog(const std::string& line, UnixNanos since, Version sealed, UnixNanos clock);
  void note_joiners(const Ledger& ledger, Version version, Instant now);
  Instant first_passed(Version version, Version frontier, Instant now);
  Seal review_lines(const Ledger& ledger, const Window& window, Instant now, Instant& due);

  bool waits_for_lists(const Ledger& ledger, Instant now);
  bool gives_up_on_results(const Ledger& ledger, Version version, Instant now);
  Instant wait_for_newcomers(const Ledger& ledger, const Window& window) const;
  Instant wait_for_declared(const wire::LineState& line, const Window& window) const;
  bool lacks_word(const wire::LineState& line, const Window& window);
  bool is_held_at(const wire::LineState& line, Version version) const;
  Instant wait_for_word(const wire::LineState& site, Version sealed, const Window& window) const;
  Instant wait_for_line(const wire::LineState& line, const Ledger& ledger,
                        const Window& window) const;
  Instant wait_for_progress(const wire::LineState& line, const Ledger& ledger,
                            const Window& window) const;

  TwinWait wait_for_twins_;
  Instant leading_since_;
  Instant held_until_;
  /// When the leaders before this one last stored a line's progress. The first decision sets it.
  std::optional<UnixNanos> inherited_until_;
  /// The newest version that has been closed for longer than a timely line lags.
  Version overdue_;
  /// Since when some line has kept up with the clock, if one does now.
  std::optional<Instant> timely_since_;
  /// When such a line was last heard from.
  Instant timely_heard_at_ = Instant::min();
  /// When any line was.
  Instant any_heard_at_;
  /// The book is full, so a line that is not history is not being read.
  bool starves_a_line_ = false;
  /// Since when no owed result has come, and no producer that asks for them has been sending.
  std::optional<Instant> owed_since_;
  int owed_ = 0;
  std::optional<Instant> lists_awaited_since_;
  std::int64_t lists_reached_ = 0;
  /// The versions up to this one are not paced, whoever asked for them.
  Version given_up_until_;
  std::optional<bool> is_window_spoilt_ = false;
  Version left_passed_;
  /// When a run last began to send from the past.
  UnixNanos backlog_since_;
  /// The same by line, with empty text for the other logs.
  std::map<std::string, UnixNanos> backlogs_;
  /// When a line last did so for a second time, which begins another round of a backfill.
  UnixNanos round_since_;
  /// The main log's newest version at the last of those starts.
  Version sealed_before_backlog_;
  Joiners joiners_;
  Hold hold_;
  std::optional<Gathering> gathering_;
  Elsewhere elsewhere_;
  std::deque<Passage> passages_;
  std::map<std::string, LineWatch> watches_;
  std::map<std::string, Word> words_;
};

}  // namespace comove
