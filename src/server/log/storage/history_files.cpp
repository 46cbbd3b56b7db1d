#include "log/storage/history_files.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace comove::log {
namespace {

constexpr Duration kRetryDelay = 500ms;
/// Longer than any caller waits before it tries again. One that does not has no more need to.
constexpr Duration kErrorLife = 3s;

std::int64_t period_of(UnixNanos time) {
  return time.time_since_epoch() / HistoryFiles::kFilePeriod;
}

}  // namespace

HistoryFiles::HistoryFiles(Env& env, const Folder& folder, std::uint64_t file_bytes)
    : env_(env),
      folder_(folder),
      file_bytes_(file_bytes),
      read_lane_(env.make_lane("history-read")),
      write_lane_(env.make_lane("history-write")) {
  std::vector<Range> names = list_history(folder.disk());
  // Of two that start together, the longer comes first.
  std::ranges::sort(names, {}, [](Range range) { return std::pair(range.first, ~range.last); });
  for (const Range named : names) {
    const Index covered = empty() ? 0 : extent().last;
    if (named.last <= covered) {
      change([this, named] { remove(named); });
      continue;
    }
    insert({named,
            {std::max(named.first, covered + 1), named.last},
            inspect_file(folder, history_name(named))});
  }
  find_holes();
}

HistoryFiles::Files::const_iterator HistoryFiles::seek(Index index) const {
  return std::ranges::lower_bound(files_, index, {}, [](const Stock& f) { return f.held.last; });
}

const HistoryFiles::Stock* HistoryFiles::find(Index index) const {
  const auto file = seek(index);
  return file != files_.end() && file->held.first <= index ? &*file : nullptr;
}

std::optional<Index> HistoryFiles::next_sound(Index index) const {
  const auto file = std::find_if(seek(index), files_.end(),
                                 [this](const Stock& f) { return !damaged_.contains(f.held); });
  return file == files_.end() ? std::nullopt : std::optional(std::max(index, file->held.first));
}

std::optional<UnixNanos> HistoryFiles::sealed_at(Index index) const {
  const Stock* file = find(index);
  if (file == nullptr || !file->state.summary) return {};
  return to_time(file->state.summary->sealed_ns());
}

std::optional<UnixNanos> HistoryFiles::oldest_sealed_at(UnixNanos now) const {
  const auto dated = std::ranges::find_if(files_, [now](const Stock& f) {
    return f.state.summary && to_time(f.state.summary->sealed_ns()) < now;
  });
  return dated == files_.end() ? std::nullopt : sealed_at(dated->held.last);
}

std::vector<UnixNanos> HistoryFiles::stamps() const {
  std::vector<UnixNanos> all;
  for (const Stock& file : files_) {
    if (file.state.summary) all.push_back(to_time(file.state.summary->sealed_ns()));
  }
  return all;
}

bool HistoryFiles::holds(Range range) const {
  while (range.first <= range.last) {
    const Stock* file = find(range.first);
    if (file == nullptr || damaged_.contains(file->held)) return false;
    range.first = file->held.last + 1;
  }
  return true;
}

void HistoryFiles::read(Selection selection, std::function<void(SegmentRead)> done) {
  const Stock* file = find(selection.first);
  const std::optional<Range> named = file != nullptr ? std::optional(file->named) : std::nullopt;
  if (named) selection.last = std::min(selection.last, named->last);
  auto read = std::make_shared<SegmentRead>(SegmentRead{.next = selection.first});
  read_lane_->post(
      [this, read, named, selection] {
        if (named) *read = read_history(folder_, *named, selection);
      },
      [this, read, named, selection, done = std::move(done)] {
        if (const Stock* now = find(selection.first); now != nullptr && read->damaged) {
          // It may have been joined to a longer file meanwhile, and removed.
          if (now->named != named) return this->read(selection, done);
          note_damage(*now);
        }
        done(std::move(*read));
      });
}

void HistoryFiles::add(const std::shared_ptr<Draft>& draft, SegmentRead read, UnixNanos sealed,
                       std::function<void()> done) {
  invariant(read.next > draft->range.last + 1, "a piece covers at least one entry");
  auto piece = std::make_shared<Piece>();
  write_lane_->post(
      [piece, read = std::move(read)] { *piece = pack_piece(read.entries, read.next - 1); },
      [piece, draft, sealed, done = std::move(done)] {
        draft->range.last = piece->head.last();
        draft->oldest = std::min(draft->oldest.value_or(sealed), sealed);
        draft->newest = std::max(draft->newest, sealed);
        draft->bytes += piece->chunks.size();
        draft->pieces.push_back(std::move(*piece));
        done();
      });
}

void HistoryFiles::store(std::shared_ptr<const Draft> draft, std::uint64_t reserve_bytes,
                         std::function<void(const std::string&)> done) {
  change([this, draft = std::move(draft), reserve_bytes, done = std::move(done)] {
    write(draft, reserve_bytes, done);
  });
}

const HistoryFiles::Stock* HistoryFiles::file_to_join(const Draft& draft) const {
  const Stock* before = find(draft.range.first - 1);
  const bool fits = before != nullptr && !damaged_.contains(before->held) &&
                    before->state.bytes + draft.bytes <= file_bytes_ &&
                    period_of(*sealed_at(before->held.last)) == period_of(draft.newest);
  return fits ? before : nullptr;
}

void HistoryFiles::write(const std::shared_ptr<const Draft>& draft, std::uint64_t reserve_bytes,
                         const std::function<void(const std::string&)>& done) {
  const Range range = draft->range;
  const auto next = seek(range.first);
  const bool repairs = next != files_.end() && next->held == range;
  const bool has_place =
      range.first > dropped_ && (repairs || next == files_.end() || next->held.first > range.last);
  const Stock* replaced = !has_place ? nullptr : repairs ? &*next : file_to_join(*draft);
  const std::optional<Stock> old = replaced != nullptr ? std::optional(*replaced) : std::nullopt;
  const bool joins = old && !repairs;

  auto file = std::make_shared<Stock>(Stock{range, range});
  if (joins) *file = {{old->named.first, range.last}, {old->held.first, range.last}};
  const auto work = [=, this] {
    if (!has_place) throw Error("its entries have been stored or dropped meanwhile");
    folder_.require_room(reserve_bytes);
    auto pieces = joins ? load_pieces(folder_, old->named) : std::vector<Piece>{};
    if (!pieces) throw Error("{} is damaged", history_name(old->named));
    pieces->insert(pieces->end(), draft->pieces.begin(), draft->pieces.end());
    file->state = write_history(folder_, file->named, *pieces, draft->newest);
  };
  attempt(*write_lane_, work, [=, this](const std::string& error) {
    if (has_place) {
      error_ = error.empty() ? "" : fmt::format("cannot store {}: {}", history_name(range), error);
      error_expires_ = env_.now() + kErrorLife;
    }
    if (error.empty()) {
      if (old) erase(old->held.last);
      insert(*file);
      find_holes();
    } else if (joins) {
      // If the fault lies with that file, this notes it, and the next try leaves it alone.
      read({old->held.first, old->held.last, ~std::size_t{0}}, [](const SegmentRead&) {});
    }
    error.empty() && old && old->named != file->named ? remove(old->named) : finish_change();
    done(error);
  });
}

void HistoryFiles::drop_oldest() {
  invariant(!empty() && !is_busy(), "the oldest history file is dropped while none changes");
  const Range named = files_.front().named;
  note_dropped(named.last);
  erase(named.last);
  find_holes();
  change([this, named] { remove(named); });
}

void HistoryFiles::remove(Range named) {
  attempt(
      *write_lane_, [this, named] { remove_file(folder_.disk(), history_name(named)); },
      [this, named](const std::string& error) {
        if (error.empty()) return finish_change();
        spdlog::warn("log: cannot remove {} yet: {}", history_name(named), error);
        remove_retry_ = env_.after(kRetryDelay, [this, named] { remove(named); });
      });
}

void HistoryFiles::change(std::function<void()> start) {
  changes_.push_back(std::move(start));
  if (changes_.size() == 1) changes_.front()();
}

void HistoryFiles::finish_change() {
  changes_.pop_front();
  if (is_busy()) changes_.front()();
}

void HistoryFiles::insert(Stock file) {
  bytes_ += file.state.bytes;
  keys_.add(file.held.first, file.held.last, file.state.summary);
  if (file.state.damaged) note_damage(file);
  const auto place = seek(file.held.last);
  files_.insert(place, std::move(file));
}

void HistoryFiles::erase(Index index) {
  const auto file = seek(index);
  bytes_ -= file->state.bytes;
  keys_.remove(file->held.last);
  damaged_.erase(file->held);
  files_.erase(file);
}

void HistoryFiles::note_damage(const Stock& file) {
  if (damaged_.insert(file.held).second) {
    spdlog::warn("log: {} is damaged", history_name(file.named));
  }
}

/// To the index of keys, a hole is a file that may hold any key between those of its neighbours.
void HistoryFiles::find_holes() {
  for (const Range hole : std::exchange(holes_, {})) {
    const Stock* filler = find(hole.last);
    if (filler == nullptr || filler->state.summary) keys_.forget_unknown(hole.last);
  }
  for (std::size_t i = 1; i < files_.size(); ++i) {
    const Range hole{files_[i - 1].held.last + 1, files_[i].held.first - 1};
    if (hole.first > hole.last) continue;
    holes_.push_back(hole);
    keys_.add(hole.first, hole.last, std::nullopt);
  }
}

}  // namespace comove::log
