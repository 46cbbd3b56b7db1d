#pragma once

#include <array>
#include <cstddef>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "roles/publisher/bulletin.hpp"
#include "roles/publisher/subscription.hpp"
#include "runtime/env.hpp"

namespace comove::publisher {

/// The screens that one thread serves, and the order in which it does.
///
/// A new result goes to screens' first connections, and then to their spare ones. Only then come
/// graphs, heartbeats and all else, in the same order. The thread asks for one screen at a time, so
/// a result overtakes whatever was under way. No result waits for a timer, or for a look at
/// the list views that have none.
class Audience {
 public:
  /// How long a turn can be overtaken by the one above it, and so what keeps results in quick
  /// succession from starving it.
  static constexpr Duration kPatience = 200ms;

  explicit Audience(BulletinPtr bulletin) : bulletin_(std::move(bulletin)) {}

  /// What the screens are to be told from.
  const Bulletin& bulletin() const { return *bulletin_; }

  /// Writes a screen's messages until there is none. If others may be waiting for the same result,
  /// it `is_urgent`, and goes no further than the `newest`.
  using Wake = std::function<void(bool is_urgent)>;

  /// `wake` is called whenever the subscription may have a new message, until the handle is
  /// dropped, which must be before either is destroyed.
  [[nodiscard]] Handle seat(const Subscription& subscription, Wake wake);

  /// Makes the screens due that may have news.
  void take(BulletinPtr bulletin, Instant now);

  /// Wakes the screen whose turn it is. False if none is due.
  bool serve_next();

 private:
  class Seat;

  /// One visit to every seat of a row. Rounds go in the order of their deadlines.
  struct Round {
    /// Empty unless it is due.
    std::optional<Instant> deadline;
    /// That of another, which became due before this had ended.
    std::optional<Instant> again;
    std::size_t at = 0;
  };

  /// The screens that have news at the same time, and are equally urgent.
  struct Row {
    bool is_unused() const {
      return free.size() == seats.size() && !result.deadline && !rest.deadline;
    }

    std::string view;
    Form form = Form::kWhole;
    bool spare = false;
    /// For a list view, in place of `view`.
    WatchPtr watch;
    /// Null where they are free.
    std::vector<const Seat*> seats;
    std::vector<std::size_t> free;
    /// For a new result, and for anything else.
    Round result;
    Round rest;
    /// None of its screens needs a heartbeat before this.
    Instant quiet_until;
    /// That of its results, if they were current at the last look and have not changed since.
    std::optional<Term> term;
    std::uint64_t settings_changes = 0;
  };

  /// Null unless the row's view of the whole market is in force.
  static const Channel* channel_of(const Row& row, const Bulletin& bulletin);
  Row& row_for(const Wish& wish);
  void begin(Row& row, Round& round, Instant by);
  void begin_result(Row& row);
  /// Makes the row due if its screens may be owed anything but a result.
  void look_at(Row& row, const Moment& moment);
  void review_lists();

  BulletinPtr bulletin_;
  Instant taken_at_;
  std::list<Row> market_rows_;
  /// By the slots of their watches: that of first connections, and that of spare ones.
  std::vector<std::array<std::unique_ptr<Row>, 2>> list_rows_;
  /// The look at all of these has a deadline like a round's. Empty unless it is due.
  std::optional<Instant> review_by_;
  /// The rounds that are due, by their deadlines.
  std::multimap<Instant, std::pair<Row*, Round*>> due_;
};

}  // namespace comove::publisher
