#include "view/list_tape.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "view/digest.hpp"
#include "view/moves.hpp"
#include "view/renumbering.hpp"
#include "wire/settings.hpp"
#include "wire/view.hpp"

namespace comove {
namespace {

/// A list trades if one in this many of its symbols moves, or kManyMovers do. So a few that have
/// other hours do not keep it open.
constexpr std::size_t kSymbolsPerMover = 50;
constexpr std::size_t kManyMovers = 20;

}  // namespace

ListTape::ListTape(std::vector<std::string> symbols)
    : keys_{0}, market_columns_(symbols.size(), kNoColumn) {
  auto own = std::make_shared<Symbols>();
  for (const std::string& symbol : symbols) {
    own->columns.push_back(static_cast<Column>(keys_.size()));
    own->keys.push_back(keys_.emplace_back(symbol_key(symbol)));
  }
  own->names = std::move(symbols);
  sorted_keys_ = own->keys;
  std::ranges::sort(sorted_keys_);
  symbols_ = std::move(own);
}

WindowPtr ListTape::follow(const Tape& tape, const wire::View& view, MarketReturns* market) {
  if (market != nullptr) market->follow(tape);
  find_symbols(tape);
  is_residual_ = view.residual();
  const std::size_t size = tape.entries_.size();
  const bool moves_on = can_move_on(tape, view);
  for (auto lag = moves_on ? tape.position_ - tape_position_ : 0; lag > 0; --lag) {
    take(tape, size - lag, part_of(*tape.entries_[size - lag].returns), market);
  }
  tape_position_ = tape.position_;
  // A list that seldom trades forgets what the tape does, and so does the market's return.
  const bool is_short = market != nullptr && positions_.size() < entries_.size();
  std::vector<Place> before;
  if (!moves_on || count_spanned() + (is_short ? view.horizon() - 1 : 0) > size) {
    before = start_afresh(tape, view, market);
  }
  set_passed_over(add_jumps(passed_over_, part_of(tape.entries_.back().passed_over)));

  const std::shared_ptr<const wire::Step> step = narrow_step(tape, view);
  Window window = recent_->window(step, 0, position_);
  if (earlier_) window.earlier_ = std::make_shared<Window>(earlier_->window(step, 0, position_));
  window.before_ = std::move(before);
  window.is_of_list_ = true;
  window.unknown_ = unknown_;
  window.past_ = tape.past_;
  tape.describe_feed(window, std::max(entries_.size(), count_spanned()));
  return std::make_shared<Window>(std::move(window));
}

/// How many of the tape's places lie between the oldest entry and now, both included.
std::size_t ListTape::count_spanned() const {
  return positions_.empty() ? 0 : tape_position_ - positions_.front() + 1;
}

void ListTape::prepare() {
  if (recent_) recent_->prepare();
  if (earlier_) earlier_->prepare();
}

void ListTape::find_symbols(const Tape& tape) {
  const Columns& columns = tape.columns_;
  if (std::exchange(column_changes_, columns.changes()) == columns.changes()) return;
  unknown_.clear();
  for (Vertex v = 0; v < market_columns_.size(); ++v) {
    Column& column = market_columns_[v];
    if (!columns.is_held(column) || columns.keys()[index(column)] != symbols_->keys[v]) {
      column = columns.find(symbols_->names[v]);
    }
    if (column == kNoColumn) unknown_.push_back(v);
  }
}

bool ListTape::can_move_on(const Tape& tape, const wire::View& view) const {
  const wire::Settings& settings = tape.settings();
  return recent_ && tape_epoch_ == tape.epoch_ &&
         tape.position_ - tape_position_ < entries_.size() &&
         recent_->shape() == Track::Shape::of(view, settings) &&
         (earlier_ ? std::optional(earlier_->shape()) : std::nullopt) ==
             Track::Shape::earlier(view, settings);
}

/// Returns Window::before().
std::vector<Place> ListTape::start_afresh(const Tape& tape, const wire::View& view,
                                          MarketReturns* market) {
  const wire::Settings& settings = tape.settings();
  const std::size_t own = wire::reach(view, settings);
  const std::size_t kept = tape.lead_in_.size() + tape.entries_.size();
  const bool looks_back = !view.emerging() && !view.residual();
  const std::size_t reach = looks_back ? std::min(own + Window::kMostBefore, kept) : own;
  // Newest first, as far back as fills the view.
  std::vector<SlicePtr> parts;
  for (std::size_t places = 0; const TapeEntry& entry : std::views::reverse(tape.entries_)) {
    const Slice& part = *parts.emplace_back(part_of(*entry.returns));
    if ((!settings.trading_time() || trades(part, *entry.returns)) && ++places == reach) break;
  }
  recent_.reset();
  earlier_.reset();
  entries_.assign(reach, {.market = 0});
  positions_.clear();
  passed_over_.reset();
  for (std::size_t at = tape.entries_.size() - parts.size(); !parts.empty(); parts.pop_back()) {
    take(tape, at++, std::move(parts.back()), market);
  }
  if (reach > own && positions_.size() >= own) take_lead_in(tape, market);
  Track::Shape past = Track::Shape::of(view, settings);
  past.lag = std::exchange(past.length, reach - own);
  std::vector<Place> before;
  if (reach > own) {
    const Track track(past, entries_, keys_);
    before.assign(track.places().begin(), track.places().end());
  }
  while (entries_.size() > own) entries_.pop_front();
  while (positions_.size() > own) positions_.pop_front();

  const auto make_track = [this](const Track::Shape& shape) {
    Track track(shape, entries_, keys_);
    track.set_symbols(symbols_);
    return track;
  };
  recent_ = make_track(Track::Shape::of(view, settings));
  if (const auto shape = Track::Shape::earlier(view, settings)) earlier_ = make_track(*shape);
  // No window from before is to be taken for a neighbour of the next.
  position_ += wire::kMaxWindow;
  tape_epoch_ = tape.epoch_;
  return before;
}

/// Fills those of the oldest entries that the tape's reach has left empty.
void ListTape::take_lead_in(const Tape& tape, MarketReturns* market) {
  std::size_t empty = entries_.size() - positions_.size();
  if (tape.lead_in_.empty()) return;
  for (std::size_t i = 0; market != nullptr && i < positions_.size(); ++i) {
    const std::size_t at = tape.entries_.size() - 1 - (tape.position_ - positions_[i]);
    if (at + 1 >= market->kind().horizon) break;
    entries_[empty + i].market = market->in_lead_in(tape, tape.lead_in_.size() + at);
  }
  for (std::size_t at = tape.lead_in_.size(); at > 0 && empty > 0; --at) {
    const TapeEntry& entry = tape.lead_in_[at - 1];
    SlicePtr part = part_of(*entry.returns);
    if (tape.settings().trading_time() && !trades(*part, *entry.returns)) continue;
    entries_[--empty] = {.version = entry.version,
                         .returns = std::move(part),
                         .market = market != nullptr ? market->in_lead_in(tape, at - 1) : 0};
  }
}

SlicePtr ListTape::part_of(const Slice& slice) const {
  if (slice.is_zero()) return Slice::zero();
  std::vector<std::int32_t> returns(keys_.size());
  slice.read(market_columns_, &returns[1]);
  return Slice::make(std::move(returns), keys_, /*may_be_narrow=*/true);
}

std::vector<Jump> ListTape::part_of(const Jumps& jumps) const {
  std::vector<Jump> part;
  if (!jumps) return part;
  if (jumps->size() < sorted_keys_.size()) {
    for (const Jump& jump : *jumps) {
      if (std::ranges::binary_search(sorted_keys_, jump.key)) part.push_back(jump);
    }
    return part;
  }
  for (const std::uint64_t key : sorted_keys_) {
    if (const std::int64_t value = jump_of(jumps, key); value != 0) part.push_back({key, value});
  }
  return part;
}

/// A list that has all who moved trades whenever the market does.
bool ListTape::trades(const Slice& part, const Slice& whole) const {
  const std::size_t needed =
      std::min(1 + (sorted_keys_.size() - 1) / kSymbolsPerMover, kManyMovers);
  return part.moves() >= needed || (part.moves() > 0 && part.moves() == whole.moves());
}

/// Takes the tape's entry at that index, of whose returns `part` is the list's.
void ListTape::take(const Tape& tape, std::size_t at, SlicePtr part, MarketReturns* market) {
  const TapeEntry& entry = tape.entries_[at];
  if (!positions_.empty()) {
    passed_over_ = add_jumps(passed_over_, part_of(tape.entries_[at - 1].passed_over));
  }
  std::vector<Jump> changes = part_of(entry.gaps);
  if (tape.settings().trading_time() && !trades(*part, *entry.returns)) {
    part->for_each_move([&](Column column, std::int32_t value) {
      changes.push_back({keys_[index(column)], growth_of(value)});
    });
    if (!positions_.empty()) passed_over_ = add_jumps(passed_over_, std::move(changes));
    return;
  }
  set_passed_over(std::exchange(passed_over_, nullptr));
  entries_.push_back({.version = entry.version,
                      .returns = std::move(part),
                      .gaps = add_jumps({}, std::move(changes)),
                      .market = market != nullptr ? market->at(tape, at) : 0,
                      .scale = entry.scale,
                      .residuals = is_residual_ ? part_of(*entry.residuals) : Slice::zero()});
  ++position_;
  if (recent_) recent_->slide(entries_, entries_.size() - 1, keys_);
  if (earlier_) earlier_->slide(entries_, entries_.size() - 1, keys_);
  entries_.pop_front();
  positions_.push_back(tape.position_ - (tape.entries_.size() - 1 - at));
  if (positions_.size() > entries_.size()) positions_.pop_front();
}

void ListTape::set_passed_over(Jumps jumps) {
  Jumps& held = entries_.back().passed_over;
  if (positions_.empty() || jumps == held) return;
  held = std::move(jumps);
  if (recent_) recent_->set_passed_over(held);
}

/// The tape's step as it would be if the market were the list, and this its only view.
std::shared_ptr<const wire::Step> ListTape::narrow_step(const Tape& tape,
                                                        const wire::View& view) const {
  const wire::Step& whole = *tape.step_;
  auto step = std::make_shared<wire::Step>();
  step->set_version(whole.version());
  step->set_previous(whole.previous());
  step->set_sealed_at_ns(whole.sealed_at_ns());
  step->set_no_quotes(whole.no_quotes());
  step->set_first_group_id(whole.first_group_id());
  step->set_factors_from(whole.factors_from());
  step->set_after_hours(whole.after_hours());
  // The figures of a list need no more than this.
  if (whole.usual().days() > 0) {
    wire::Usual& usual = *step->mutable_usual();
    usual.set_size(whole.usual().size());
    usual.set_usual_size(whole.usual().usual_size());
    usual.set_days(whole.usual().days());
  }
  *step->mutable_missing_lines() = whole.missing_lines();
  step->set_instruments(market_columns_.size() - unknown_.size());
  *step->mutable_settings() = whole.settings();
  step->mutable_settings()->clear_views();
  *step->mutable_settings()->add_views() = view;

  std::string& quiet = *step->mutable_quiet();
  quiet.resize((market_columns_.size() + 7) / 8);
  for (Vertex v = 0; v < market_columns_.size(); ++v) {
    if (tape.is_quiet(market_columns_[v])) {
      quiet[v / 8] = static_cast<char>(quiet[v / 8] | 1 << v % 8);
    }
  }
  return step;
}

}  // namespace comove
