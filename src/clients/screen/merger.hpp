#pragma once

#include <chrono>
#include <cstddef>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "screen/encode.hpp"
#include "screen/message.hpp"

namespace comove::screen {

/// The logic of a screen, free of I/O. It turns the messages of one or more connections to
/// publishers ("links", numbered from 0) into one stream that covers each version once, in order.
///
/// It never reads a wall clock. A publisher's statement of the time was made after we asked for
/// it, so that time plus all that has passed since we asked is an upper bound on cluster time,
/// however long the statement or any later message lay in a buffer.
class Merger {
 public:
  /// A link that brings nothing for this long is given up.
  static constexpr Duration kMaxSilence = 2 * kHeartbeatPeriod;
  /// Each attempt that times out doubles the next one's time, up to this. Otherwise a crowd whose
  /// handshakes queue for longer than the limit would give up and queue again for ever.
  static constexpr Duration kMaxDialTime = 24s;
  /// A result is overdue from this long after the time at which the last would have had it come.
  static constexpr Duration kOverdue = 250ms;
  static constexpr Duration kProbePeriod = 5s;
  /// A late version makes all publishers stale, and screens that left them would get it later
  /// still.
  static constexpr Duration kStalePatience = 5s;

  Merger(std::chrono::seconds step, std::size_t links, Instant now,
         std::optional<Version> after = {}, std::string view = {});

  /// The view that every new connection must name. If none was given, it is empty until a publisher
  /// has named one, and then never changes.
  const std::string& view() const { return view_; }

  /// What a new connection passes as `after`.
  std::optional<Version> covered() const { return covered_; }

  /// What it passes as `graphs_after`, if a result that was shown still awaits its graph.
  std::optional<Version> graphs_covered() const;

  /// Call before each attempt to connect, and closed() when the attempt or connection ends.
  void dialing(std::size_t link, Instant now);
  void closed(std::size_t link);
  /// The link is closed, and the screen does without it until it is dialled again.
  void put_aside(std::size_t link) { links_.at(link) = {.is_unused = true}; }

  /// What to show now: results, skips and graphs, and perhaps a stale message. Ages are corrected.
  /// Graphs are shown once and in order, each after its result.
  std::vector<Message> receive(std::size_t link, Message message, Instant now);

  /// Call several times a second. Gives a stale message when the screen goes stale, and again if
  /// it learns of another reason.
  std::optional<Message> check(Instant now);

  /// Call when our own process has not run for a while. What it missed is then blamed on nobody
  /// else.
  void note_pause(Instant now);

  /// Whether to send a probe on this link now. The caller must do so if it says yes.
  bool take_probe(std::size_t link, Instant now);

  /// The link's publisher has said that the attempt is in its queue, so it gets kMaxDialTime.
  void queued(std::size_t link) { links_.at(link).patience = kMaxDialTime; }

  bool is_silent(std::size_t link, Instant now) const;

  /// The last result, if the next is overdue and nobody has said why.
  std::optional<Version> overdue_after(Instant now) const;

  /// Whether the link carries another view. It is not listened to, and must be dialled anew.
  bool is_astray(std::size_t link) const { return links_.at(link).astray; }

  /// Whether it has begun after a result whose graph is awaited. It must be dialled anew, or its
  /// publisher would seem to have passed over that graph.
  bool misses_graphs(std::size_t link) const { return links_.at(link).misses_graphs; }

  /// Whether the link's publisher follows the log, and says that it has nothing new.
  bool lacks_news(std::size_t link) const;

  /// Whether it has long been stale, for a reason that may be its own.
  bool is_in_doubt(std::size_t link, Instant now) const;

  /// Whether it says that it has no quorum.
  bool lacks_log(std::size_t link) const;

  /// Whether to leave it for another publisher. That takes another link which does better, so a
  /// screen keeps its links through the night. Only the last link in use goes to look for the log.
  bool should_move(std::size_t link, Instant now) const;

  /// Whether the link can follow a publisher's advice now: all others are serving meanwhile.
  bool may_leave(std::size_t link, Instant now) const;

 private:
  struct LinkState {
    Instant dialed;
    Instant heard;
    Duration patience = kMaxSilence;
    /// It was dialled with no `after`, and has yet to bring a result.
    bool starts_anywhere = false;
    bool misses_graphs = false;
    bool open = false;
    Version newest;  ///< Of its results.
    bool astray = false;
    bool is_unused = false;
    /// The publisher's reason, while it says that it is stale.
    std::optional<std::string> stale;
    Instant stale_since;
    /// When it brought its first message, or was last stale.
    Instant current_since;
    std::optional<Instant> probed;
    bool probe_pending = false;
    Version graphed;  ///< Of its last graph. They come in order.
  };

  void record_time(LinkState& state, UnixNanos time);
  void correct_age(const LinkState& state, Message& result, Instant now);
  void hold_graph(Message graph);
  std::vector<Message> release_graphs(const LinkState& heard, Instant now);
  std::vector<Message> cover(Message message);

  std::chrono::seconds step_;
  std::string view_;
  std::vector<LinkState> links_;
  std::optional<Version> covered_;
  Version last_result_{};
  /// The results that were shown without their graphs, and the graphs that await earlier ones.
  std::map<Version, std::optional<Message>> awaited_;
  /// Recent upper bounds on cluster time minus our monotonic clock.
  std::deque<Duration> offsets_;
  Instant fresh_until_;
  Instant trusted_until_;
  Instant heard_;
  /// Until then, newer results are taken to be waiting on their way to us.
  Instant held_until_;
  /// The reason last shown, while the screen is stale.
  std::optional<std::string> stale_;
};

}  // namespace comove::screen
