#include "log/archive/joined_reader.hpp"

#include <algorithm>
#include <utility>

namespace comove::archive {
namespace {

constexpr std::size_t kMaxJobsInALane = 64;

}  // namespace

void JoinedReader::note_change(std::shared_ptr<Blobs> blobs) {
  if (blobs != blobs_) released_.reset();
  blobs_ = std::move(blobs);
  fetching_released_.reset();
  std::erase_if(oldest_, [this](const auto& each) {
    return !blobs_ || each.second->index() < store_.archived()->first_marked();
  });
  if (!store_.joins_archive()) return;
  const Index last = std::max(store_.archived()->released(), store_.base().index);
  if (last == log::kOrigin.index) return;
  const auto runs = std::make_shared<wire::ArchiveRuns>();
  const auto fetch = [runs, last, blobs = blobs_, root = store_.archived()->root()] {
    *runs = runs_through(*blobs, root, last);
    return Read{};
  };
  fetching_released_ = post(fetch, [this, runs](const Read& read) {
    if (read.error.empty() && !runs->runs().empty()) released_ = runs;
  });
}

JoinedReader::Runs JoinedReader::runs_before_base() const {
  return released_ && released_->runs().rbegin()->last() >= store_.base().index ? released_
                                                                                : nullptr;
}

Handle JoinedReader::select(log::Selection selection, std::function<void(log::Found)> callback) {
  selection.max_bytes = std::clamp<std::size_t>(selection.max_bytes, 1, log::Reader::kMaxBytes);
  const auto query = std::make_shared<Query>(Query{std::move(selection), std::move(callback)});
  advance(query);
  return query;
}

Index JoinedReader::start_of(const log::Selection& selection) const {
  const wire::ArchiveState& state = *store_.archived();
  if (selection.stream.empty()) return std::max(selection.first, state.first_whole());
  // Keys rise, so nothing before the base is wanted if the first key or an earlier one follows it.
  const auto oldest = reader_.first_key_after_base(selection.stream);
  const bool is_here = oldest && *oldest <= selection.first_key;
  return std::max(selection.first, is_here ? store_.base().index + 1 : state.first_marked());
}

void JoinedReader::advance(const std::shared_ptr<Query>& query) {
  if (!store_.joins_archive()) return read_replica(query);
  log::Selection part = query->rest;
  part.first = start_of(part);
  part.last = std::min(part.last, store_.base().index);
  const Runs known = runs_before_base();
  if (part.first <= part.last && (!known || std::ranges::any_of(known->runs(), holding(part)))) {
    return read_archive(query, part);
  }
  query->rest.first = std::max(query->rest.first, store_.base().index + 1);
  read_replica(query);
}

void JoinedReader::read_replica(const std::shared_ptr<Query>& query) {
  query->waiting =
      reader_.select(query->rest, [this, weak = std::weak_ptr(query)](log::Found found) {
        const auto waiter = weak.lock();
        // The replica passes over whatever it has deleted meanwhile.
        if (store_.joins_archive() && waiter->rest.first <= store_.base().index)
          return advance(waiter);
        waiter->callback(std::move(found));
      });
}

void JoinedReader::read_archive(const std::shared_ptr<Query>& query, const log::Selection& part) {
  const auto work = [part](Blobs& blobs, const wire::ArchiveRuns& runs) {
    return read_some(blobs, runs, part);
  };
  const bool wants_oldest = !part.stream.empty() && part.max_bytes == 1 && part.first_key == 0 &&
                            part.first == store_.archived()->first_marked();
  const auto take = [this, wants_oldest, weak = std::weak_ptr(query)](Read read) {
    const auto waiter = weak.lock();
    if (!read.entries.empty()) {
      if (wants_oldest && !oldest_.contains(waiter->rest.stream)) {
        oldest_[waiter->rest.stream] = log::share(wire::LogEntry(*read.entries.front()));
      }
      return waiter->callback({std::move(read.entries), read.next <= waiter->rest.last});
    }
    if (!read.error.empty()) {
      return waiter->callback({.error = read.error, .damage_ends = read.damage_ends});
    }
    waiter->rest.first = read.next;
    advance(waiter);
  };
  const auto known = wants_oldest ? oldest_.find(part.stream) : oldest_.end();
  const log::Entry oldest = known != oldest_.end() ? known->second : nullptr;
  query->waiting = oldest && oldest->index() >= part.first && part.wants(*oldest)
                       ? env_.after({}, std::bind_front(take, Read{{oldest}, oldest->index() + 1}))
                       : search(work, take);
}

Handle JoinedReader::seek(const log::Mark& mark, log::ReplicatedLog::SeekCallback callback) {
  const Index here = seek_replica(mark);
  if (!store_.joins_archive())
    return env_.after({}, std::bind_front(std::move(callback), here, ""));
  const auto wants = [mark, whole = store_.archived()->first_whole(),
                      base = store_.base().index](const wire::ArchiveRun& run) {
    const auto* span = find_span(run, mark.stream);
    return run.last() >= whole && run.first() <= base &&
           (run.loose_key() >= mark.key || (span != nullptr && span->last_key() >= mark.key));
  };
  const auto work = [here, wants](Blobs& blobs, const wire::ArchiveRuns& runs) {
    Read found{.next = here};
    walk(blobs, runs, wants, [&](const wire::ArchiveRun& leaf) {
      found.next = leaf.first();
      return false;
    });
    return found;
  };
  return search(work, [callback = std::move(callback)](const Read& found) {
    callback(found.next, found.error);
  });
}

Index JoinedReader::seek_replica(const log::Mark& mark) const {
  const auto reaches = [&](const wire::SegmentSummary::Stream& stream) {
    return stream.name() == mark.stream && stream.last_key() >= mark.key;
  };
  for (Index first = store_.base().index + 1;;) {
    const log::SealedSegment* segment = store_.sealed_segments().find(first);
    if (segment == nullptr || !segment->summary || segment->summary->loose_key() >= mark.key ||
        std::ranges::any_of(segment->summary->streams(), reaches)) {
      return first;
    }
    first = segment->last() + 1;
  }
}

Handle JoinedReader::search(std::function<Read(Blobs&, const wire::ArchiveRuns&)> work,
                            std::function<void(Read)> done) {
  return post(
      [work = std::move(work), blobs = blobs_, known = runs_before_base(),
       root = store_.archived()->root()] {
        return work(*blobs, *(known ? known : blobs->get<wire::ArchiveRuns>(root)));
      },
      std::move(done));
}

Handle JoinedReader::post(std::function<Read()> work, std::function<void(Read)> done) {
  Worker& worker = *std::ranges::min_element(workers_, {}, &Worker::jobs);
  if (worker.jobs == kMaxJobsInALane) {
    const Read refusal{.error = "too many reads are waiting for the archive"};
    return env_.after({}, std::bind_front(std::move(done), refusal));
  }
  if (!worker.lane) worker.lane = env_.make_lane("archive-read");
  ++worker.jobs;
  const auto waiter = std::make_shared<std::function<void(Read)>>(std::move(done));
  const std::weak_ptr weak = waiter;
  const auto read = std::make_shared<Read>();
  const auto run = [weak, read, work = std::move(work)] {
    if (!weak.expired()) *read = work();
  };
  log::attempt(*worker.lane, run, [weak, read, &worker](const std::string& error) {
    --worker.jobs;
    if (!error.empty()) read->error = error;
    if (const auto callback = weak.lock()) (*callback)(std::move(*read));
  });
  return waiter;
}

}  // namespace comove::archive
