#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "view/columns.hpp"
#include "view/renumbering.hpp"
#include "view/track.hpp"
#include "view/window.hpp"

namespace comove {

/// Turns the chain of steps into a Window for every view in force.
///
/// It remembers wire::reach() places and no more, so when new settings reach further back, what
/// lies beyond the old reach counts as 0. Hence a tape that was fed only the steps within a
/// version's reach gives the same windows for it as one that was fed them all.
class Tape {
 public:
  /// A tape for whoever raises events. It also keeps the Window::kMostBefore places that left the
  /// reach last. They count in Window::before() and in nothing else.
  static Tape with_lead_in();

  /// Takes a later step. If it does not follow the last one, the earlier returns are forgotten.
  /// The first step, and one after such a break, must name the holder of every slot.
  /// Throws Error, and changes nothing, if the step is malformed.
  void push(const wire::Step& step);

  /// The same for a step of only a part of the market, with the whole market's return in its view.
  void push(const wire::Step& step, std::optional<std::int64_t> market);

  /// Takes a step as push() does, but makes no window, and does no work for a view until open() has
  /// been asked for it. This is the quick way to reach a version, or to follow only some views.
  void absorb(const wire::Step& step);

  /// For the windows that are made from now on, lists' included. No graph depends on it.
  void set_past(usual::PastPtr past) { past_ = std::move(past); }
  const usual::PastPtr& past() const { return past_; }

  /// Does ahead what it can of the next push(), for a caller that waits for it. It may be left out.
  void prepare();

  /// The last step's window in one view, or null if the step has no such view. The first call for
  /// a view takes time in proportion to the size of its window.
  WindowPtr open(std::string_view view);

  /// Forgets the views' state, which costs time at every step, until they are next needed.
  void close_views() { views_.clear(); }

  /// The version of the last step, or 0 before the first.
  Version version() const { return step_ ? to_version(step_->version()) : Version{}; }

  /// The last step's. Not before the first.
  const wire::Settings& settings() const { return step_->settings(); }

  const Columns& columns() const { return columns_; }
  const std::deque<TapeEntry>& entries() const { return entries_; }

  /// The windows that the last step's push() made, in the order of its views.
  std::span<const WindowPtr> windows() const { return windows_; }

  /// Null if the last step has no such view.
  WindowPtr window(std::string_view view) const;

  /// Whether it has been given every step that those windows depend on.
  bool is_whole() const { return step_ && unseen_ == 0; }

 private:
  friend class ListTape;
  friend class MarketReturns;

  /// The state of one view, which lives as long as the view is in force.
  struct View {
    Track recent;
    std::optional<Track> earlier;
    /// With a lead-in: the places that left `recent` last, oldest first.
    std::deque<Place> left;
  };

  /// kHasNoSlot if the column's instrument holds none.
  Vertex slot_of(Column column) const {
    return index(column) < slots_.size() ? slots_[index(column)] : kHasNoSlot;
  }

  /// As Window::quiet(), with or without a slot.
  bool is_quiet(Column column) const;

  void check(const wire::Step& step) const;
  void keep_as_given(std::size_t entries);
  void forget();
  void assign_slots(const wire::Step& step);
  SlicePtr make_slice(const wire::Step& step);
  SlicePtr make_residuals(const wire::Step& step) const;
  void follow_quiet(const wire::Step& step);
  void take_places(const wire::Step& step, SlicePtr slice);
  void pass_over(const Slice& slice, std::vector<Jump> changes);
  void append(TapeEntry entry);
  void drop_oldest();
  void fit_reach(const wire::Settings& settings);
  void apply_settings();
  View fit_view(const wire::View& definition, std::optional<View> kept) const;
  WindowPtr open(int view_index);
  std::deque<Place> places_of(const Track::Shape& shape) const;
  Track make_track(const Track::Shape& shape) const;
  void describe_feed(Window& window, std::size_t places) const;
  auto flawed_among(std::size_t places) const;
  std::vector<wire::LineReport> lines_over(std::size_t places) const;
  void note_arrival(const wire::Step& step, bool moved);
  std::chrono::seconds spacing() const;

  std::shared_ptr<const wire::Step> step_;
  Columns columns_;
  std::shared_ptr<const Symbols> symbols_ = std::make_shared<Symbols>();
  /// By column.
  std::vector<Vertex> slots_;
  /// By column, for those that hold no slot.
  std::vector<bool> is_quiet_;
  /// A copy of the symbols, for the next step that changes a holder.
  std::optional<Symbols> spare_symbols_;
  /// Oldest first: wire::reach() of them.
  std::deque<TapeEntry> entries_;
  /// Those before them, oldest first, with only their versions and returns. They hold no column,
  /// but one that they use rests until they are gone.
  std::deque<TapeEntry> lead_in_;
  bool keeps_lead_in_ = false;
  /// How many of the newest places have come from steps, and do not merely stand in for them.
  std::size_t given_ = 0;
  std::uint64_t position_ = 0;
  /// Counts the times that the entries have changed otherwise than by moving on.
  std::uint64_t epoch_ = 0;
  /// The position of the newest entry with late quotes of either kind, or with gaps left out.
  std::uint64_t flawed_at_ = 0;
  /// How many of the oldest entries stand in for versions before the first step that it was given.
  std::size_t unseen_ = 0;
  /// The newest of those versions.
  Version unseen_until_;
  /// Those of the views in force that have been opened.
  std::map<std::string, View> views_;
  std::vector<WindowPtr> windows_;
  /// The last few versions at which prices arrived.
  std::deque<Version> arrivals_;
  bool all_quiet_ = true;
  /// TapeEntry::market of the step that is being taken.
  std::optional<std::int64_t> market_;
  usual::PastPtr past_;
};

}  // namespace comove
