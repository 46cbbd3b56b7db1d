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
  void fail(std::string error) {
    const bool has_entries = !found.entries.empty();
    found.error = has_entries ? "" : std::move(error);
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

std::optional<std::int64_t> Reader::first_key(std::string_view stream) const {
  if (const auto key = store_.archive().keys().first_key(stream)) {
    return key;
  }
  for (Index index = store_.archive().last().index + 1; index <= store_.committed(); ++index) {
    if (store_.entry(index)->stream() == stream) {
      return store_.entry(index)->key();
    }
  }
  return {};
}

void Reader::advance(const std::shared_ptr<Query>& query) {
  Selection& rest = query->rest;
  if (rest.first <= store_.base().index && !query->found.entries.empty()) {
    return query->finish(true);  // Retention has overtaken the query: leave no hole in an answer.
  }
  rest.first = std::max(rest.first, store_.base().index + 1);
  if (!rest.stream.empty() && rest.first <= store_.cache_base()) {
    rest.first = store_.archive().keys().seek(rest).value_or(store_.archive().last().index + 1);
  }
  if (rest.first <= std::min(rest.last, store_.cache_base())) {
    return rest.max_bytes == 0 ? query->finish(true) : read_archive(query);
  }
  Found cached = select_cached(rest);
  query->add(std::move(cached.entries));
  query->finish(cached.more);
}

void Reader::read_archive(const std::shared_ptr<Query>& query) {
  if (waiting_ >= kMaxWaiting) {
    return query->fail("too many reads are waiting for the disk");
  }
  ++waiting_;
  store_.archive().read(query->rest, [this, weak = std::weak_ptr(query)](SegmentRead read) {
    --waiting_;
    const auto waiter = weak.lock();
    if (!waiter) {
      return;
    }
    waiter->add(std::move(read.entries));
    const bool stuck = std::exchange(waiter->rest.first, read.next) == read.next;
    if (stuck && read.next > store_.base().index) {
      return waiter->fail(fmt::format("entry {} is damaged here and awaits repair", read.next));
    }
    advance(waiter);
  });
}

}  // namespace comove::log
