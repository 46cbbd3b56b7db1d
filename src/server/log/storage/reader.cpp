#include "log/storage/reader.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace comove::log {

struct Reader::Query {
  /// Shrinks as entries are found.
  Selection rest;
  std::function<void(Found)> callback;
  Found found;
  Handle start;

  void add(Entries entries) {
    for (Entry& entry : entries) {
      if (rest.wants(*entry)) {
        rest.max_bytes -= std::min(rest.max_bytes, weight(*entry));
        found.entries.push_back(std::move(entry));
      }
    }
  }

  void finish(bool more) {
    found.more = more;
    callback(std::move(found));
  }

  /// What was found before the trouble is still an answer.
  void fail(std::string error, Index damage_ends = 0) {
    const bool has_entries = !found.entries.empty();
    found.error = has_entries ? "" : std::move(error);
    found.damage_ends = has_entries ? 0 : damage_ends;
    finish(has_entries);
  }
};

Handle Reader::select(Selection selection, std::function<void(Found)> callback) {
  selection.max_bytes = std::clamp<std::size_t>(selection.max_bytes, 1, kMaxBytes);
  auto query = std::make_shared<Query>(Query{std::move(selection), std::move(callback)});
  query->start = env_.after({}, [this, weak = std::weak_ptr(query)] { advance(weak.lock()); });
  return query;
}

Found Reader::select_cached(Selection selection) const {
  Found found;
  std::size_t bytes = 0;
  for (; selection.first <= selection.last && bytes < selection.max_bytes; ++selection.first) {
    if (const Entry& entry = store_.entry(selection.first); selection.wants(*entry)) {
      bytes += weight(*entry);
      found.entries.push_back(entry);
    }
  }
  found.more = selection.first <= selection.last;
  return found;
}

void Reader::index_cached() {
  const Index base = store_.cache_base();
  const Index last = cached_.last.index;
  // It starts again once half of it is of entries that have left, and after the store's reset.
  if (cached_.after > base || last <= base || last > store_.committed() ||
      store_.position(last) != cached_.last || base - cached_.after > last - base) {
    cached_ = {base, store_.position(base)};
  }
  for (Index index = cached_.last.index + 1; index <= store_.committed(); ++index) {
    const std::string& stream = store_.entry(index)->stream();
    if (!stream.empty()) cached_.indexes[stream].push_back(index);
  }
  cached_.last = store_.position(store_.committed());
}

Found Reader::select_cached_stream(const Selection& selection) {
  index_cached();
  Found found;
  const auto stream = cached_.indexes.find(selection.stream);
  if (stream == cached_.indexes.end()) return found;
  // Keys rise with the index.
  auto next = std::ranges::partition_point(stream->second, [&](Index index) {
    return index < selection.first || store_.entry(index)->key() < selection.first_key;
  });
  for (std::size_t bytes = 0; next != stream->second.end() && *next <= selection.last; ++next) {
    const Entry& entry = store_.entry(*next);
    if (entry->key() > selection.last_key) break;
    found.more = bytes >= selection.max_bytes;
    if (found.more) break;
    bytes += weight(*entry);
    found.entries.push_back(entry);
  }
  return found;
}

std::optional<std::int64_t> Reader::first_key(std::string_view stream) const {
  const auto thinned = store_.history().keys().first_key(stream);
  if (!thinned) return first_key_after_base(stream);
  return std::min(*thinned, store_.sealed_segments().keys().first_key(stream).value_or(*thinned));
}

std::optional<std::int64_t> Reader::first_key_after_base(std::string_view stream) const {
  if (const auto key = store_.sealed_segments().keys().first_key(stream)) {
    return key;
  }
  for (Index index = store_.sealed_segments().last().index + 1; index <= store_.committed();
       ++index) {
    if (store_.entry(index)->stream() == stream) {
      return store_.entry(index)->key();
    }
  }
  return {};
}

void Reader::read_marked_part(Index first, Index last, std::function<void(SegmentRead)> done) {
  const Selection selection = Selection::marked(first, std::min(last, store_.committed()));
  if (is_only_shelved(first)) {
    return store_.shelf().read(
        Selection::marked(first, std::clamp(last, first, store_.base().index)), std::move(done));
  }
  if (first <= store_.base().index) {
    return store_.history().read(Selection::marked(first, std::max(first, last)), std::move(done));
  }
  if (first > selection.last) return done({.next = first});
  if (first <= store_.sealed_segments().last().index) {
    return store_.sealed_segments().read(selection, std::move(done));
  }
  Found found = select_cached(selection);
  const Index next = (found.more ? found.entries.back()->index() : selection.last) + 1;
  done({std::move(found.entries), next});
}

Index Reader::next_marked(Index index) const {
  const Index base = store_.base().index;
  if (index <= base) {
    return std::min({store_.history().next_sound(index + 1).value_or(base + 1),
                     next_shelved(index).value_or(base + 1), base + 1});
  }
  const SealedSegment* segment = store_.sealed_segments().find(index);
  return segment != nullptr && store_.sealed_segments().damaged().contains(segment->last())
             ? segment->last() + 1
             : 0;
}

std::optional<Index> Reader::next_shelved(Index index) const {
  const Shelf::Stock& shelved = store_.shelf().segments();
  const auto next = std::ranges::upper_bound(shelved, index, {}, &SealedSegment::first);
  return next == shelved.end() ? std::nullopt : std::optional(next->first());
}

UnixNanos Reader::sealed_at(Index index) const {
  std::optional<UnixNanos> time = index <= store_.base().index
                                      ? store_.history().sealed_at(index)
                                      : store_.sealed_segments().sealed_at(index);
  if (is_only_shelved(index)) time = store_.shelf().find(index)->sealed_at();
  return time ? *time : store_.clock().stamp();
}

bool Reader::is_only_shelved(Index index) const {
  return index <= store_.base().index && store_.shelf().find(index) != nullptr &&
         !store_.history().holds({index, index});
}

std::optional<Index> Reader::seek_history(const Selection& selection) const {
  const HistoryFiles& history = store_.history();
  const Index base = store_.base().index;
  if (selection.stream.empty() || selection.first > base || history.empty()) return {};
  std::optional<Index> next = history.keys().seek(selection);
  const auto newest = history.keys().last_key(selection.stream);
  if (!next && (!newest || *newest < selection.last_key)) {
    next = std::max(selection.first, history.extent().last + 1);  // A hole may follow the files.
  }
  if (!next || *next > std::min(base, selection.last)) return {};
  // Keys rise, so nothing before the log is wanted if the log has the first key or an earlier one.
  const auto oldest_whole = first_key_after_base(selection.stream);
  return oldest_whole && *oldest_whole <= selection.first_key ? std::nullopt : next;
}

void Reader::advance(const std::shared_ptr<Query>& query) {
  Selection& rest = query->rest;
  const bool uses_shelf = rest.kind == Selection::Kind::kPayloadsAndLosses;
  Index oldest = rest.stream.empty() ? store_.base().index + 1 : store_.first_marked();
  if (uses_shelf) oldest = store_.first_kept();
  if (rest.first < oldest && !query->found.entries.empty()) {
    return query->finish(true);  // Retention has overtaken the query: leave no hole in an answer.
  }
  if (uses_shelf) rest.first = std::max(rest.first, oldest);
  if (uses_shelf && rest.first <= std::min(rest.last, store_.base().index)) {
    return rest.max_bytes == 0 ? query->finish(true) : read_shelf(query);
  }
  if (const std::optional<Index> thinned = seek_history(rest)) {
    rest.first = *thinned;
    if (rest.max_bytes == 0) return query->finish(true);
    const std::set<Range>& gaps = store_.history().gaps();
    const auto gap = std::ranges::find_if(
        gaps, [&](Range range) { return range.first <= rest.first && rest.first <= range.last; });
    if (gap == gaps.end()) return read_file(query);
    if (!query->found.entries.empty()) return query->finish(true);
    if (!rest.crosses_gaps) {
      return query->fail(fmt::format("entry {} is no longer kept", rest.first), gap->last + 1);
    }
    rest.first = gap->last + 1;
    return advance(query);
  }
  rest.first = std::max(rest.first, store_.base().index + 1);
  if (!rest.stream.empty() && rest.first <= store_.cache_base()) {
    rest.first = store_.sealed_segments().keys().seek(rest).value_or(
        store_.sealed_segments().last().index + 1);
  }
  if (rest.first <= std::min(rest.last, store_.cache_base())) {
    return rest.max_bytes == 0 ? query->finish(true) : read_file(query);
  }
  Found cached = rest.stream.empty() ? select_cached(rest) : select_cached_stream(rest);
  query->add(std::move(cached.entries));
  query->finish(cached.more);
}

void Reader::read_shelf(const std::shared_ptr<Query>& query) {
  if (store_.shelf().find(query->rest.first) != nullptr) return read_file(query);
  // A gap is an answer by itself, so that the reader can try another replica first.
  if (!query->found.entries.empty()) return query->finish(true);
  const SealedSegment* next = store_.shelf().seek(query->rest.first);
  const bool is_before_base = next != nullptr && next->first() <= store_.base().index;
  const Index end = is_before_base ? next->name.after.index : store_.base().index;
  // No stored entry lacks a term.
  query->add({make_loss({.index = end}, end)});
  query->finish(end < query->rest.last);
}

void Reader::read_file(const std::shared_ptr<Query>& query) {
  if (waiting_ >= kMaxWaiting) {
    return query->fail("too many reads are waiting for the disk");
  }
  ++waiting_;
  const bool is_early = query->rest.first <= store_.base().index;
  const bool is_thinned = is_early && !query->rest.stream.empty();
  const auto take = [this, is_early, is_thinned, weak = std::weak_ptr(query)](SegmentRead read) {
    --waiting_;
    const auto waiter = weak.lock();
    if (!waiter) {
      return;
    }
    waiter->add(std::move(read.entries));
    const bool stuck = std::exchange(waiter->rest.first, read.next) == read.next;
    const Index oldest = is_early ? store_.first_marked() : store_.base().index + 1;
    if (stuck && read.next >= oldest) {
      return waiter->fail(fmt::format("entry {} is damaged here and awaits repair", read.next),
                          is_thinned ? next_marked(read.next) : end_of_damage(read));
    }
    advance(waiter);
  };
  if (is_thinned) return store_.history().read(query->rest, take);
  is_early ? store_.shelf().read(query->rest, take)
           : store_.sealed_segments().read(query->rest, take);
}

Index Reader::end_of_damage(const SegmentRead& read) const {
  const SealedSegment* segment = store_.sealed_segments().find(read.next);
  if (segment == nullptr) segment = store_.shelf().find(read.next);
  if (segment == nullptr || !read.damaged) return 0;
  return (read.has_table ? read.next : segment->last()) + 1;
}

}  // namespace comove::log
