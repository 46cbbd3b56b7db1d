#include "log/archive/runs.hpp"

#include <algorithm>
#include <map>
#include <utility>

#include "log/archive/ownership.hpp"

namespace comove::archive {
namespace {

using Span = wire::ArchiveRun::Span;

constexpr int kFanOut = 32;
constexpr std::size_t kSliceBytes = 4 << 20;
/// Streams come and go with users' views, so a run of years must not list each.
constexpr std::size_t kMaxSpans = 2048;
/// A read gives its lane up after this many blobs, and is not continued if its caller has left.
constexpr int kBlobsInARead = 8;

std::uint64_t end_of(const wire::ArchiveBlob& blob) { return blob.offset() + blob.bytes(); }

/// A place that is not mounted lacks every object, and has lost none.
bool has_every_place(const Blobs& blobs, const wire::ArchiveRun& leaf) {
  const std::string owner = owner_name(leaf.stem().substr(0, leaf.stem().find('/')));
  return std::ranges::all_of(blobs.stores(),
                             [&](const auto& store) { return store->size(owner).has_value(); });
}

void widen(Span& span, const Span& other) {
  if (span.last_stream() < other.last_stream()) span.set_last_stream(other.last_stream());
  span.set_first_key(std::min(span.first_key(), other.first_key()));
  span.set_last_key(std::max(span.last_key(), other.last_key()));
}

/// Joins the sorted spans that overlap, or whose names agree in their first `letters`.
std::vector<Span> join(const std::vector<Span>& spans, std::size_t letters) {
  std::vector<Span> joined;
  for (const Span& span : spans) {
    if (!joined.empty() &&
        span.first_stream().compare(0, letters, joined.back().last_stream(), 0, letters) <= 0) {
      widen(joined.back(), span);
    } else {
      joined.emplace_back(span).clear_entries();
    }
  }
  return joined;
}

wire::ArchiveRun gather(const wire::ArchiveRuns& children, Draft& index) {
  wire::ArchiveRun run;
  run.set_first(children.runs(0).first());
  run.set_level(children.runs(0).level() + 1);
  *run.mutable_children() = index.add(children);
  std::vector<Span> spans;
  std::size_t letters = 0;
  for (const wire::ArchiveRun& child : children.runs()) {
    run.set_last(child.last());
    run.set_sealed_ns(std::max(run.sealed_ns(), child.sealed_ns()));
    run.set_loose_key(std::max(run.loose_key(), child.loose_key()));
    for (const Span& span : child.spans()) {
      letters = std::max(letters, spans.emplace_back(span).first_stream().size());
    }
  }
  std::ranges::sort(spans, {}, &Span::first_stream);
  for (spans = join(spans, letters); spans.size() > kMaxSpans;) spans = join(spans, --letters);
  run.mutable_spans()->Assign(spans.begin(), spans.end());
  return run;
}

Draft pack_history(const Part& part, wire::ArchiveRun& run) {
  std::map<std::string, wire::LogFetched> streams;
  for (const log::Entry& entry : part.entries) {
    if (!entry->stream().empty()) {
      *streams[entry->stream()].add_entries() = *entry;
    } else if (!entry->barrier()) {
      run.set_loose_key(std::max(run.loose_key(), entry->key()));
    }
  }
  Draft object{run.stem() + kHistory};
  for (const auto& [name, stream] : streams) {
    Span& span = *run.add_spans();
    span.set_first_stream(name);
    span.set_last_stream(name);
    span.set_first_key(stream.entries().begin()->key());
    span.set_last_key(stream.entries().rbegin()->key());
    *span.mutable_entries() = object.add(stream);
  }
  return object;
}

Draft pack_entries(const Part& part, wire::ArchiveRun& run) {
  Draft object{run.stem() + kEntries};
  wire::LogFetched waiting;
  std::size_t bytes = 0;
  for (const log::Entry& entry : part.entries) {
    bytes += log::weight(*waiting.add_entries() = *entry);
    if (bytes < kSliceBytes && entry != part.entries.back()) continue;
    wire::ArchiveRun::Slice& slice = *run.add_slices();
    slice.set_last(entry->index());
    *slice.mutable_entries() = object.add(waiting);
    waiting.Clear();
    bytes = 0;
  }
  return object;
}

}  // namespace

Leaf pack(const Part& part, const std::string& stem) {
  invariant(part.is_thinned || part.entries.size() == part.range.last + 1 - part.range.first,
            "a part that is archived whole has every entry");
  Leaf leaf;
  leaf.run.set_first(part.range.first);
  leaf.run.set_last(part.range.last);
  leaf.run.set_sealed_ns(count(part.sealed));
  leaf.run.set_stem(stem);
  leaf.objects.push_back(pack_history(part, leaf.run));
  if (leaf.run.spans().empty()) leaf.objects.clear();
  if (!part.is_thinned) leaf.objects.push_back(pack_entries(part, leaf.run));
  return leaf;
}

void append(wire::ArchiveRuns& root, wire::ArchiveRun leaf, Draft& index) {
  auto& runs = *root.mutable_runs();
  invariant(runs.empty() || runs.rbegin()->last() + 1 == leaf.first(), "the archive has no gap");
  *runs.Add() = std::move(leaf);
  // Levels never rise towards the end.
  while (runs.size() >= kFanOut && runs[runs.size() - kFanOut].level() == runs.rbegin()->level()) {
    wire::ArchiveRuns children;
    children.mutable_runs()->Assign(runs.end() - kFanOut, runs.end());
    runs.DeleteSubrange(runs.size() - kFanOut, kFanOut);
    *runs.Add() = gather(children, index);
  }
}

const Span* find_span(const wire::ArchiveRun& run, std::string_view stream) {
  const auto found =
      std::partition_point(run.spans().begin(), run.spans().end(),
                           [&](const Span& span) { return span.last_stream() < stream; });
  return found != run.spans().end() && found->first_stream() <= stream ? &*found : nullptr;
}

bool walk(Blobs& blobs, const wire::ArchiveRuns& runs, const RunTest& wants, const RunTest& visit) {
  return std::ranges::all_of(runs.runs(), [&](const wire::ArchiveRun& run) {
    if (!wants(run)) return true;
    return run.level() == 0 ? visit(run) : walk(blobs, run.children(), wants, visit);
  });
}

bool walk(Blobs& blobs, const wire::ArchiveBlob& root, const RunTest& wants, const RunTest& visit) {
  return walk(blobs, *blobs.get<wire::ArchiveRuns>(root), wants, visit);
}

std::string Located::index_name() const {
  return is_lost() ? run->children().object() : run->stem() + kIndex;
}

Located locate(Blobs& blobs, const wire::ArchiveBlob& root, Index entry) {
  Located found{.indexed = {root}};
  for (auto runs = blobs.get<wire::ArchiveRuns>(root);;) {
    const auto run = std::ranges::find_if(runs->runs(), reaching(entry));
    invariant(run != runs->runs().end(), "an entry that is looked for is archived");
    found.run = {runs, &*run};
    if (run->level() == 0) break;
    try {
      runs = blobs.get<wire::ArchiveRuns>(run->children());
    } catch (const Damage&) {
      break;
    }
    found.indexed.push_back(found.run->children());
  }
  std::erase_if(found.indexed,
                [&](const auto& blob) { return blob.object() != found.index_name(); });
  return found;
}

bool is_kept(const wire::ArchiveRun& run, const std::vector<log::Mark>& marks) {
  return std::ranges::any_of(marks, [&](const log::Mark& mark) {
    if (mark.stream.empty()) return run.loose_key() != 0 && run.loose_key() >= mark.key;
    const Span* span = find_span(run, mark.stream);
    return span != nullptr && span->last_key() >= mark.key;
  });
}

wire::ArchiveRuns runs_through(Blobs& blobs, const wire::ArchiveBlob& root, Index last) {
  wire::ArchiveRuns found;
  const auto runs = blobs.get<wire::ArchiveRuns>(root);
  for (const wire::ArchiveRun& run : runs->runs()) {
    if (run.first() > last) break;
    if (run.level() == 0 || run.last() <= last) {
      *found.add_runs() = run;
    } else {
      found.MergeFrom(runs_through(blobs, run.children(), last));
    }
  }
  return found;
}

RunTest holding(const log::Selection& selection) {
  return [selection](const wire::ArchiveRun& run) {
    if (run.last() < selection.first || run.first() > selection.last) return false;
    if (selection.stream.empty()) return true;
    const Span* span = find_span(run, selection.stream);
    return span != nullptr && span->first_key() <= selection.last_key &&
           span->last_key() >= selection.first_key;
  };
}

RunTest reaching(Index first) {
  return [first](const wire::ArchiveRun& run) { return run.last() >= first; };
}

std::optional<std::string> Listed::read(ObjectStore& store) const {
  std::optional<std::string> content = store.get(name, 0, kWholeObject);
  const auto is_there = [&](const wire::ArchiveBlob& blob) { return holds(*content, blob); };
  if (!content || !std::ranges::all_of(blobs, is_there)) return {};
  if (is_index() ? !root_in(name, *content) : content->size() != end_of(blobs.back())) return {};
  return content;
}

bool Listed::exists(ObjectStore& store) const {
  const std::optional<std::uint64_t> bytes = store.size(name);
  return bytes && (is_index() ? bytes != 0 : bytes == end_of(blobs.back()));
}

std::vector<Listed> list_objects(const wire::ArchiveRun& leaf, const wire::ArchiveState& state) {
  std::vector<Listed> objects{{leaf.stem() + kHistory}, {leaf.stem() + kEntries}};
  if (leaf.last() >= state.first_marked()) {
    for (const Span& span : leaf.spans()) objects[0].blobs.push_back(span.entries());
  }
  if (leaf.last() >= state.first_whole()) {
    for (const auto& slice : leaf.slices()) objects[1].blobs.push_back(slice.entries());
  }
  std::erase_if(objects, [](const Listed& object) { return object.blobs.empty(); });
  return objects;
}

Read read_some(Blobs& blobs, const wire::ArchiveRuns& runs, const log::Selection& selection) {
  Read read{.next = selection.first};
  std::size_t bytes = 0;
  int taken = 0;
  const auto take = [&](const wire::ArchiveBlob& blob, Index last) {
    read.damage_ends = selection.stream.empty() ? last + 1 : 0;
    const auto stored = blobs.get<wire::LogFetched>(blob);
    read.damage_ends = 0;
    for (const wire::LogEntry& entry : stored->entries()) {
      if (entry.index() > selection.last) break;
      if (entry.index() < read.next || !selection.wants(entry)) continue;
      read.entries.emplace_back(stored, &entry);
      read.next = entry.index() + 1;
      bytes += log::weight(entry);
      if (bytes >= selection.max_bytes) return false;
    }
    read.next = std::min(last, selection.last) + 1;
    return ++taken < kBlobsInARead && read.next <= selection.last;
  };
  const auto visit = [&](const wire::ArchiveRun& leaf) {
    const auto take_slice = [&](const wire::ArchiveRun::Slice& slice) {
      return slice.last() < read.next || take(slice.entries(), slice.last());
    };
    if (selection.stream.empty()) {
      invariant(!leaf.slices().empty(), "no thinned leaf follows a whole one");
      return std::ranges::all_of(leaf.slices(), take_slice);
    }
    try {
      return take(find_span(leaf, selection.stream)->entries(), leaf.last());
    } catch (const Damage&) {
      // The slices have every entry too, until they expire.
      try {
        if (!leaf.slices().empty()) return std::ranges::all_of(leaf.slices(), take_slice);
      } catch (const Damage&) {  // NOLINT(bugprone-empty-catch): the first is reported.
      }
      if (has_every_place(blobs, leaf)) read.damage_ends = leaf.last() + 1;
      throw;
    }
  };
  try {
    if (walk(blobs, runs, holding(selection), visit)) read.next = selection.last + 1;
  } catch (const Damage& damage) {
    read.error = damage.what();
  } catch (const Error& failure) {
    read.error = failure.what();
    read.damage_ends = 0;
  }
  return read;
}

}  // namespace comove::archive
