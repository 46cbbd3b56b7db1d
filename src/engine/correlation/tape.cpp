#include "correlation/tape.hpp"

#include <algorithm>
#include <bit>

#include "base/error.hpp"
#include "base/quote.hpp"
#include "correlation/digest.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// The spacing of the data is judged from at least and at most this many arrivals.
constexpr std::size_t kMinArrivals = 4;
constexpr std::size_t kMaxArrivals = 16;

/// Far beyond any date, and small enough that no difference of versions overflows.
constexpr std::int64_t kMaxVersion = std::int64_t{1} << 40;

const SlicePtr& empty_slice() {
  static const SlicePtr empty = std::make_shared<Slice>();
  return empty;
}

SlicePtr make_slice(std::vector<std::int32_t> returns, const Symbols& symbols) {
  if (std::ranges::all_of(returns, [](std::int32_t x) { return x == 0; })) return empty_slice();
  auto slice = std::make_shared<Slice>();
  for (const std::int32_t x : returns) slice->market += x;
  slice->hash = hash_returns(returns, symbols);
  slice->returns = std::move(returns);
  return slice;
}

/// Whether windows under both settings hold the same numbers.
bool same_windows(const wire::Settings& a, const wire::Settings& b) {
  const auto same_series = [](const wire::View& x, const wire::View& y) {
    return x.horizon() == y.horizon() && x.market_neutral() == y.market_neutral();
  };
  return a.window() == b.window() && std::ranges::equal(a.views(), b.views(), same_series);
}

std::shared_ptr<const wire::Step> without_returns(const wire::Step& step) {
  auto head = std::make_shared<wire::Step>();
  head->set_version(step.version());
  head->set_previous(step.previous());
  *head->mutable_settings() = step.settings();
  head->set_quiet(step.quiet());
  *head->mutable_missing_lines() = step.missing_lines();
  head->set_sealed_at_ns(step.sealed_at_ns());
  return head;
}

}  // namespace

void Tape::push(const wire::Step& step) {
  check(step);
  name_instruments(step);
  const SlicePtr slice = make_slice({step.returns().begin(), step.returns().end()}, *symbols_);

  const bool follows = step_ && step.previous() == step_->version();
  if (follows) {
    const std::int64_t empty = (step.version() - step.previous()) / step.settings().step_s() - 1;
    for (auto left = std::min(empty, std::ssize(slices_)); left > 0; --left) append(empty_slice());
    append(slice);
  } else {
    slices_ = {slice};
  }
  const bool continues = follows && same_windows(step_->settings(), step.settings());
  step_ = without_returns(step);
  if (!continues) restart_tracks();

  const auto spacing = note_arrival(step, slice != empty_slice());
  windows_.clear();
  for (Track& track : tracks_) {
    track.window.step_ = step_;
    track.window.symbols_ = symbols_;
    track.window.spacing_ = spacing;
    windows_.push_back(std::make_shared<Window>(track.window));
  }
}

WindowPtr Tape::window(std::string_view view) const {
  for (const WindowPtr& window : windows_) {
    if (window->view().name() == view) return window;
  }
  return nullptr;
}

void Tape::check(const wire::Step& step) const {
  wire::validate(step.settings());
  const std::int64_t version = step.version();
  if (version <= (step_ ? step_->version() : -kMaxVersion) || version >= kMaxVersion ||
      version % step.settings().step_s() != 0) {
    throw Error("step {} is out of order, or not a multiple of the step", version);
  }
  const std::size_t instruments = step.returns_size();
  const std::size_t known = symbols_->names.size();
  const std::size_t added = step.new_symbols_size();
  if (instruments > kMaxInstruments || instruments < std::max(known, added) ||
      instruments > known + added) {
    throw Error("step {} has {} returns, for {} known and {} new instruments", version, instruments,
                known, added);
  }
  const auto in_range = [](std::int32_t x) { return -kReturnLimit <= x && x <= kReturnLimit; };
  if (!std::ranges::all_of(step.returns(), in_range)) {
    throw Error("step {} has a return beyond 10%", version);
  }
}

void Tape::name_instruments(const wire::Step& step) {
  const std::size_t instruments = step.returns_size();
  if (instruments == symbols_->names.size()) return;
  auto symbols = std::make_shared<Symbols>(*symbols_);
  const auto& added = step.new_symbols();
  for (auto name = added.end() - (instruments - symbols->names.size()); name != added.end();
       ++name) {
    symbols->names.push_back(*name);
    symbols->keys.push_back(symbol_key(*name));
  }
  symbols_ = std::move(symbols);
  for (Track& track : tracks_) {
    track.window.moments_.resize(instruments);
    track.window.moves_.resize(instruments);
    track.totals.resize(instruments);
  }
}

void Tape::append(SlicePtr slice) {
  slices_.push_back(std::move(slice));
  for (Track& track : tracks_) slide(track, slices_.size() - 1);
  slices_.pop_front();
}

void Tape::slide(Track& track, std::size_t position) const {
  const SlicePtr& newest = slices_[position];
  const std::uint32_t horizon = track.window.view().horizon();
  if (horizon == 1) return track.window.slide(newest, newest);

  const Slice& expired = position >= horizon ? *slices_[position - horizon] : *empty_slice();
  std::vector<std::int32_t> returns(track.totals.size());
  for (Vertex v = 0; v < returns.size(); ++v) {
    track.totals[v] += (*newest)[v] - expired[v];
    returns[v] = std::clamp(track.totals[v], -kReturnLimit, kReturnLimit);
  }
  track.window.slide(make_slice(std::move(returns), *symbols_), newest);
}

void Tape::restart_tracks() {
  const wire::Settings& settings = step_->settings();
  const std::size_t versions = reach(settings);
  while (slices_.size() > versions) slices_.pop_front();
  while (slices_.size() < versions) slices_.push_front(empty_slice());

  const std::size_t instruments = symbols_->names.size();
  tracks_.assign(settings.views_size(), {});
  for (int view = 0; view < settings.views_size(); ++view) {
    Track& track = tracks_[view];
    track.window.step_ = step_;
    track.window.view_index_ = view;
    track.window.slices_.assign(settings.window(), empty_slice());
    track.window.step_slices_ = track.window.slices_;
    track.window.moments_.resize(instruments);
    track.window.moves_.resize(instruments);
    track.totals.resize(instruments);
    for (std::size_t position = 0; position < versions; ++position) slide(track, position);
  }
}

std::chrono::seconds Tape::note_arrival(const wire::Step& step, bool moved) {
  // Prices further apart than max_gap give no returns, so they show only as the end of a silence.
  const std::int64_t max_gap_s = std::int64_t{step.settings().max_gap()} * step.settings().step_s();
  const bool was_silent = all_quiet_ || step.previous() <= step.version() - max_gap_s;
  int quiet = 0;
  for (const unsigned char byte : step.quiet()) quiet += std::popcount(byte);
  all_quiet_ = quiet >= step.returns_size();
  if (moved || (was_silent && !all_quiet_)) arrivals_.push_back(to_version(step.version()));
  if (arrivals_.size() > kMaxArrivals) arrivals_.pop_front();

  if (arrivals_.size() < kMinArrivals) return 0s;
  auto spacing = std::chrono::seconds::max();
  for (std::size_t i = 1; i < arrivals_.size(); ++i) {
    spacing = std::min(spacing, arrivals_[i] - arrivals_[i - 1]);
  }
  return spacing;
}

}  // namespace comove
