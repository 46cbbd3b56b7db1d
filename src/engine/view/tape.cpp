#include "view/tape.hpp"

#include <algorithm>
#include <bit>
#include <ranges>
#include <utility>

#include "base/error.hpp"
#include "base/quote.hpp"
#include "base/random.hpp"
#include "usual/scale.hpp"
#include "view/digest.hpp"
#include "view/moves.hpp"
#include "view/vectorised.hpp"
#include "wire/quiet.hpp"
#include "wire/rules.hpp"
#include "wire/settings.hpp"
#include "wire/view.hpp"

namespace comove {
namespace {

/// The spacing of the data is judged from at least and at most this many arrivals.
constexpr std::size_t kMinArrivals = 4;
constexpr std::size_t kMaxArrivals = 16;

/// Far beyond any date, and small enough that no difference of versions overflows.
constexpr std::int64_t kMaxVersion = std::int64_t{1} << 40;

std::shared_ptr<const wire::Step> without_returns(const wire::Step& step) {
  auto head = std::make_shared<wire::Step>();
  head->set_version(step.version());
  head->set_previous(step.previous());
  *head->mutable_settings() = step.settings();
  head->set_quiet(step.quiet());
  *head->mutable_missing_lines() = step.missing_lines();
  head->set_sealed_at_ns(step.sealed_at_ns());
  head->set_instruments(step.has_instruments() ? step.instruments() : step.returns_size());
  head->set_no_quotes(step.no_quotes());
  *head->mutable_lines() = step.lines();
  head->set_slot_limit(step.slot_limit());
  head->set_left_out(step.left_out());
  head->set_in_turn(step.in_turn());
  head->set_after_hours(step.after_hours());
  head->set_rules(step.rules());
  head->set_first_group_id(step.first_group_id());
  if (step.has_usual()) *head->mutable_usual() = step.usual();
  head->set_factors_from(step.factors_from());
  return head;
}

/// Whether no price in the step is recent. A step of format 1 shows it only by its quiet bits.
bool is_all_quiet(const wire::Step& step) {
  if (step.has_instruments()) return step.no_quotes();
  int quiet = 0;
  for (const unsigned char byte : step.quiet()) quiet += std::popcount(byte);
  return quiet >= step.returns_size();
}

bool is_within(const google::protobuf::RepeatedField<std::int32_t>& returns, std::int32_t limit) {
  return vectorised([limit, all = std::span(returns.data(), returns.size())] {
    std::int32_t lowest = 0;
    std::int32_t highest = 0;
    for (const std::int32_t x : all) {
      lowest = std::min(lowest, x);
      highest = std::max(highest, x);
    }
    return -limit <= lowest && highest <= limit;
  });
}

std::vector<Jump> gaps_of(const wire::Step& step) {
  std::vector<Jump> gaps;
  gaps.reserve(step.gap_symbols_size());
  for (int i = 0; i < step.gap_symbols_size(); ++i) {
    gaps.push_back({symbol_key(step.gap_symbols(i)), growth_of(step.gap_returns(i))});
  }
  return gaps;
}

}  // namespace

Tape Tape::with_lead_in() {
  Tape tape;
  tape.keeps_lead_in_ = true;
  tape.columns_ = Columns(Window::kMostBefore);
  return tape;
}

void Tape::push(const wire::Step& step) {
  absorb(step);
  for (int i = 0; i < step.settings().views_size(); ++i) windows_.push_back(open(i));
}

void Tape::push(const wire::Step& step, std::optional<std::int64_t> market) {
  market_ = market;
  push(step);
  market_.reset();
}

void Tape::absorb(const wire::Step& step) {
  check(step);
  const bool follows = step_ && step.previous() == step_->version();
  if (!follows || step.settings().trading_time() != step_->settings().trading_time()) {
    forget();
    entries_.push_back({step.settings().trading_time() ? Version{} : to_version(step.previous())});
    fit_reach(step.settings());
    unseen_until_ = follows ? Version{} : to_version(step.previous());
    unseen_ = unseen_until_ == Version{} ? 0 : entries_.size();
  }
  assign_slots(step);
  SlicePtr slice = make_slice(step);
  follow_quiet(step);
  note_arrival(step, !slice->is_zero());
  take_places(step, std::move(slice));
  if (step.previous() == 0) keep_as_given(1);
  if (to_version(step.reaches_from()) > unseen_until_) unseen_ = 0;
  step_ = without_returns(step);
  apply_settings();
  windows_.clear();
}

void Tape::prepare() {
  if (!spare_symbols_) spare_symbols_ = *symbols_;
  for (auto& [name, view] : views_) {
    view.recent.prepare();
    if (view.earlier) view.earlier->prepare();
  }
}

WindowPtr Tape::open(std::string_view view) {
  for (int i = 0; step_ && i < step_->settings().views_size(); ++i) {
    if (step_->settings().views(i).name() == view) return open(i);
  }
  return nullptr;
}

WindowPtr Tape::open(int view_index) {
  const wire::View& definition = step_->settings().views(view_index);
  if (!views_.contains(definition.name())) {
    views_.emplace(definition.name(), fit_view(definition, {}));
  }
  View& view = views_.at(definition.name());
  Window window = view.recent.window(step_, view_index, position_);
  if (view.earlier) {
    window.earlier_ = std::make_shared<Window>(view.earlier->window(step_, view_index, position_));
  }
  const std::size_t own = reach(definition, step_->settings());
  const std::size_t before = std::min(view.left.size(), given_ - std::min(given_, own));
  window.before_.assign(view.left.end() - static_cast<std::ptrdiff_t>(before), view.left.end());
  describe_feed(window, own);
  window.past_ = past_;
  window.id_ = identify(window);
  return std::make_shared<Window>(std::move(window));
}

/// The places of a window that may lie in the lead-in.
std::deque<Place> Tape::places_of(const Track::Shape& shape) const {
  std::deque<TapeEntry> all = lead_in_;
  all.insert(all.end(), entries_.begin(), entries_.end());
  while (all.size() >= shape.lag + shape.length + shape.horizon) all.pop_front();
  const Track track(shape, all, columns_.keys());
  return {track.places().begin(), track.places().end()};
}

/// Tells the window how the data of that many of the newest places came.
/// So many of the newest entries, without the last ones if those have no flaw.
auto Tape::flawed_among(std::size_t places) const {
  places = std::min(places, entries_.size());
  const std::size_t without = std::min<std::uint64_t>(places, position_ - flawed_at_);
  return std::ranges::subrange(entries_.end() - places, entries_.end() - without);
}

void Tape::describe_feed(Window& window, std::size_t places) const {
  window.spacing_ = spacing();
  window.lines_ = lines_over(places);
  for (const TapeEntry& entry : flawed_among(places)) {
    window.gaps_left_out_ += entry.gaps_left_out;
  }
}

WindowPtr Tape::window(std::string_view view) const {
  for (const WindowPtr& window : windows_) {
    if (window->view().name() == view) return window;
  }
  return nullptr;
}

void Tape::check(const wire::Step& step) const {
  if (step.rules() > wire::kRules) {
    throw Error("a later release sealed version {}: upgrade this program", step.version());
  }
  wire::validate(step.settings());
  const std::int64_t version = step.version();
  if (version <= (step_ ? step_->version() : -kMaxVersion) || version >= kMaxVersion ||
      version % step.settings().step_s() != 0 || step.previous() <= -kMaxVersion ||
      step.previous() >= kMaxVersion) {
    throw Error("step {} is out of order, or not a multiple of the step", version);
  }
  const std::size_t slots = step.returns_size();
  const std::size_t known = symbols_->names.size();
  const std::size_t named = step.new_symbols_size();
  const auto is_slot = [&](const auto& change) { return change.slot() < slots; };
  if (slots > kMaxInstruments || named > slots || slots > known + named ||
      !std::ranges::all_of(step.reassigned(), is_slot) ||
      step.unslotted_symbols_size() != step.unslotted_returns_size() ||
      step.gap_symbols_size() != step.gap_returns_size() ||
      (!step.residuals().empty() &&
       step.residuals().size() != slots + step.unslotted_returns_size())) {
    throw Error("step {} has {} returns, which do not fit its symbols", version, slots);
  }
  const std::int32_t limit = step.settings().whole_returns() ? kWholeReturnLimit : kReturnLimit;
  if (!is_within(step.returns(), limit) || !is_within(step.unslotted_returns(), limit)) {
    throw Error("step {} has a return beyond the limit", version);
  }
}

/// All but so many of the newest entries stand in for steps from now on.
void Tape::keep_as_given(std::size_t entries) {
  given_ = std::min(given_, entries);
  lead_in_.clear();
}

void Tape::forget() {
  keep_as_given(0);
  while (!entries_.empty()) drop_oldest();
  views_.clear();
}

void Tape::assign_slots(const wire::Step& step) {
  const std::size_t slots = step.returns_size();
  if (slots == symbols_->names.size() && step.new_symbols().empty() && step.reassigned().empty()) {
    return;
  }
  if (!spare_symbols_) spare_symbols_ = *symbols_;
  auto symbols = std::make_shared<Symbols>(*std::exchange(spare_symbols_, std::nullopt));
  // Columns are let go only at the end, so that none changes hands within one step.
  std::vector<Column> vacated;
  const auto assign = [&](Vertex slot, const std::string& name) {
    if (symbols->names[slot] == name) return;
    const auto slot_hash = [&] { return mix(symbols->keys[slot] * (2 * slot + 1)); };
    if (symbols->columns[slot] != kNoColumn) {
      vacated.push_back(symbols->columns[slot]);
      is_quiet_.resize(columns_.keys().size());
      is_quiet_[index(vacated.back())] = step_ && wire::is_quiet(*step_, slot);
    }
    if (slot_of(symbols->columns[slot]) == slot) slots_[index(symbols->columns[slot])] = kHasNoSlot;
    symbols->hash ^= slot_hash();
    symbols->names[slot] = name;
    symbols->keys[slot] = symbol_key(name);
    symbols->columns[slot] = name.empty() ? kNoColumn : columns_.hold(name);
    symbols->hash ^= slot_hash();
    slots_.resize(columns_.keys().size(), kHasNoSlot);
    if (!name.empty()) slots_[index(symbols->columns[slot])] = slot;
  };
  for (Vertex slot = slots; slot < symbols->names.size(); ++slot) assign(slot, {});
  symbols->names.resize(slots);
  symbols->keys.resize(slots);
  symbols->columns.resize(slots, kNoColumn);
  Vertex slot = slots - step.new_symbols_size();
  for (const std::string& name : step.new_symbols()) assign(slot++, name);
  for (const auto& change : step.reassigned()) assign(change.slot(), change.symbol());
  for (const Column column : vacated) columns_.release(column);

  symbols_ = std::move(symbols);
  for (auto& [name, view] : views_) {
    view.recent.set_symbols(symbols_);
    if (view.earlier) view.earlier->set_symbols(symbols_);
  }
}

/// Takes a hold on the column of each return that is not 0, which drop_oldest() lets go.
SlicePtr Tape::make_slice(const wire::Step& step) {
  std::vector<Column> unslotted;
  for (const std::string& name : step.unslotted_symbols()) unslotted.push_back(columns_.hold(name));
  std::vector<std::int32_t> returns(columns_.keys().size());
  for (const std::int32_t* value = step.returns().data(); const Column column : symbols_->columns) {
    returns[index(column)] = *value++;
  }
  is_quiet_.resize(returns.size());
  for (int i = 0; i < step.unslotted_returns_size(); ++i) {
    returns[index(unslotted[i])] = step.unslotted_returns(i);
    is_quiet_[index(unslotted[i])] = false;
  }
  returns[index(kNoColumn)] = 0;
  SlicePtr slice = Slice::make(std::move(returns), columns_.keys());
  columns_.hold(*slice);
  for (const Column column : unslotted) columns_.release(column);
  return slice;
}

/// For a step whose returns hold their columns.
SlicePtr Tape::make_residuals(const wire::Step& step) const {
  if (step.residuals().empty()) return Slice::zero();
  std::vector<std::int32_t> residuals(columns_.keys().size());
  const char* byte = step.residuals().data();
  const auto put = [&](Column column, std::int32_t whole) {
    const auto residual = static_cast<std::int8_t>(*byte++);
    if (whole != 0) residuals[index(column)] = std::int32_t{residual};
  };
  for (int slot = 0; slot < step.returns_size(); ++slot) {
    put(symbols_->columns[slot], step.returns(slot));
  }
  for (int i = 0; i < step.unslotted_returns_size(); ++i) {
    put(columns_.find(step.unslotted_symbols(i)), step.unslotted_returns(i));
  }
  residuals[index(kNoColumn)] = 0;
  return Slice::make(std::move(residuals), columns_.keys());
}

void Tape::follow_quiet(const wire::Step& step) {
  const auto find = [this](const std::string& name) {
    const Column column = columns_.find(name);
    return column != kNoColumn ? std::optional{index(column)} : std::nullopt;
  };
  wire::follow_quiet_turns(step, step_ ? step_->settings().max_gap() : 0, is_quiet_, find);
}

bool Tape::is_quiet(Column column) const {
  const Vertex slot = slot_of(column);
  if (slot != kHasNoSlot) return wire::is_quiet(*step_, slot);
  return column == kNoColumn || is_quiet_[index(column)];
}

/// Gives the step and the empty versions before it their places, if they take any.
void Tape::take_places(const wire::Step& step, SlicePtr slice) {
  const Version version = to_version(step.version());
  const Version previous = to_version(step.previous());
  const auto stride = wire::step_of(step.settings());
  const bool trading_time = step.settings().trading_time();
  if (!trading_time) {
    const std::int64_t since = previous == Version{} ? INT64_MAX : (version - previous) / stride;
    for (auto back = std::min(since - 1, std::ssize(entries_)); back > 0; --back) {
      append({version - back * stride});
    }
  }
  if (trading_time && (slice->is_zero() || step.after_hours())) {
    pass_over(*slice, gaps_of(step));
  } else {
    append({.version = version,
            .returns = std::move(slice),
            .gaps = add_jumps({}, gaps_of(step)),
            .market = market_,
            .scale = usual::scale_of(step),
            .residuals = make_residuals(step)});
  }
  entries_.back().gaps_left_out += step.gaps_left_out();
  // Late quotes in a step that takes no place belong to an earlier one, so they go with the last.
  for (const wire::LineReport& line : step.lines()) {
    if (line.late_quotes() == 0) continue;
    entries_.back().late_quotes[line.name()] += line.late_quotes();
    flawed_at_ = position_;
  }
  if (step.gaps_left_out() > 0 || !step.lingering().empty()) flawed_at_ = position_;
  for (const wire::LineReport& line : step.lingering()) {
    std::uint64_t& quotes = entries_.back().lingering[line.name()];
    quotes = std::max(quotes, line.late_quotes());
  }
}

/// Keeps the changes of price of a step that takes no place, with the last one that did.
void Tape::pass_over(const Slice& slice, std::vector<Jump> changes) {
  slice.for_each_move([&](Column column, std::int32_t value) {
    changes.push_back({columns_.keys()[index(column)], growth_of(value)});
    columns_.release(column);
  });
  TapeEntry& last = entries_.back();
  if (changes.empty() || last.version == Version{}) return;
  last.passed_over = add_jumps(last.passed_over, std::move(changes));
  for (auto& [name, view] : views_) view.recent.set_passed_over(last.passed_over);
}

void Tape::append(TapeEntry entry) {
  entries_.push_back(std::move(entry));
  ++position_;
  ++given_;
  columns_.tick();
  for (auto& [name, view] : views_) {
    if (keeps_lead_in_) {
      view.left.push_back(view.recent.places().front());
      view.left.pop_front();
    }
    view.recent.slide(entries_, entries_.size() - 1, columns_.keys());
    if (view.earlier) view.earlier->slide(entries_, entries_.size() - 1, columns_.keys());
  }
  drop_oldest();
}

void Tape::drop_oldest() {
  const TapeEntry& oldest = entries_.front();
  columns_.release(*oldest.returns);
  if (keeps_lead_in_ && given_ >= entries_.size()) {
    lead_in_.push_back({oldest.version, oldest.returns});
    if (lead_in_.size() > Window::kMostBefore) lead_in_.pop_front();
  }
  entries_.pop_front();
  given_ = std::min(given_, lead_in_.size() + entries_.size());
  if (unseen_ > 0) --unseen_;
}

void Tape::fit_reach(const wire::Settings& settings) {
  const std::size_t places = reach(settings);
  if (entries_.size() != places) ++epoch_;
  while (entries_.size() > places) drop_oldest();
  if (entries_.size() < places) keep_as_given(entries_.size());
  while (entries_.size() < places) {
    const Version oldest = entries_.front().version;
    entries_.push_front({settings.trading_time() ? Version{} : oldest - wire::step_of(settings)});
    if (unseen_ > 0) ++unseen_;
  }
}

/// Drops the state of views that the newest settings lack, and fits that of the others to them.
void Tape::apply_settings() {
  const wire::Settings& settings = step_->settings();
  fit_reach(settings);
  std::map<std::string, View> before = std::exchange(views_, {});
  for (const wire::View& definition : settings.views()) {
    if (auto kept = before.extract(definition.name())) {
      views_.emplace(definition.name(), fit_view(definition, std::move(kept.mapped())));
    }
  }
}

/// A view's state under the newest settings, with as much of `kept` as still fits.
Tape::View Tape::fit_view(const wire::View& definition, std::optional<View> kept) const {
  const wire::Settings& settings = step_->settings();
  const Track::Shape shape = Track::Shape::of(definition, settings);
  const bool is_new = !kept || kept->recent.shape() != shape;
  View view = kept ? std::move(*kept) : View{.recent = make_track(shape)};
  if (view.recent.shape() != shape) view.recent = make_track(shape);
  if (is_new && keeps_lead_in_) {
    Track::Shape past = shape;
    past.lag = std::exchange(past.length, Window::kMostBefore);
    view.left = places_of(past);
  }

  const std::optional<Track::Shape> earlier = Track::Shape::earlier(definition, settings);
  if (!earlier) {
    view.earlier.reset();
  } else if (!view.earlier || view.earlier->shape() != *earlier) {
    view.earlier = make_track(*earlier);
  }
  return view;
}

Track Tape::make_track(const Track::Shape& shape) const {
  Track track(shape, entries_, columns_.keys());
  track.set_symbols(symbols_);
  return track;
}

std::vector<wire::LineReport> Tape::lines_over(std::size_t places) const {
  std::map<std::string, wire::LineReport> by_name;
  for (const wire::LineReport& line : step_->lines()) {
    (by_name[line.name()] = line).clear_late_quotes();
  }
  for (const TapeEntry& entry : flawed_among(places)) {
    for (const auto& [name, late] : entry.late_quotes) {
      wire::LineReport& line = by_name[name];
      line.set_name(name);
      line.set_late_quotes(line.late_quotes() + late);
    }
  }
  // The step that took these in may be in the window too, and they must not count twice.
  for (const TapeEntry& entry : flawed_among(places)) {
    for (const auto& [name, late] : entry.lingering) {
      wire::LineReport& line = by_name[name];
      line.set_name(name);
      line.set_late_quotes(std::max(line.late_quotes(), late));
    }
  }
  std::vector<wire::LineReport> lines;
  lines.reserve(by_name.size());
  for (auto& [name, line] : by_name) lines.push_back(std::move(line));
  return lines;
}

void Tape::note_arrival(const wire::Step& step, bool moved) {
  // Prices further apart than max_gap give no returns, so they show only as the end of a silence.
  const std::int64_t max_gap_s = std::int64_t{step.settings().max_gap()} * step.settings().step_s();
  const bool was_silent = all_quiet_ || step.previous() <= step.version() - max_gap_s;
  all_quiet_ = is_all_quiet(step);
  if (moved || (was_silent && !all_quiet_)) arrivals_.push_back(to_version(step.version()));
  if (arrivals_.size() > kMaxArrivals) arrivals_.pop_front();
}

std::chrono::seconds Tape::spacing() const {
  if (arrivals_.size() < kMinArrivals) return 0s;
  auto least = std::chrono::seconds::max();
  for (std::size_t i = 1; i < arrivals_.size(); ++i) {
    least = std::min(least, arrivals_[i] - arrivals_[i - 1]);
  }
  return least;
}

}  // namespace comove
