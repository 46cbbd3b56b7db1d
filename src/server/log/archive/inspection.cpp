#include "log/archive/inspection.hpp"

#include <algorithm>
#include <utility>

namespace comove::archive {

bool Inspection::check(const wire::ArchiveState& state, const Located& leaf) {
  const std::size_t known = tally.damaged.size();
  const auto note = [&](const std::string& name) {
    wire::ArchiveDamage& damage = tally.damaged.emplace_back();
    damage.set_object(name);
    damage.set_first(leaf.run->first());
    damage.set_last(leaf.run->last());
  };
  const Listed index{leaf.index_name(), leaf.indexed};
  const Listed twin{copy_of(index.name), leaf.indexed};
  if (leaf.is_lost()) {
    for (const std::string& name : {index.name, twin.name}) note(name);
    return false;
  }
  for (const Listed& object : list_objects(*leaf.run, state)) {
    const auto find = [&] {
      Copy content = find_copy(object);
      return content || !object.name.ends_with(kHistory) ? content
                                                         : remake_history(*leaf.run, object);
    };
    if (!check(object, find)) note(object.name);
  }
  const auto find_index = [&] {
    Copy content = find_copy(index);
    if (!content) content = find_copy(twin);
    return content ? content : remake_index(state.root(), leaf);
  };
  for (const Listed& object : {index, twin}) {
    if (!check(object, find_index)) note(object.name);
  }
  return tally.damaged.size() == known;
}

void Inspection::check(const wire::ArchiveState& state, log::Range range) {
  const Index last = std::min(range.last, state.last());
  for (Index next = std::max(range.first, state.first_marked()); next <= last;) {
    const Located leaf = locate(sources_, state.root(), next);
    check(state, leaf);
    next = leaf.run->last() + 1;
  }
}

bool Inspection::check(const Listed& object) {
  return check(object, [&] { return find_copy(object); });
}

bool Inspection::check(const Listed& object, const std::function<Copy()>& find) {
  for (const auto& place : places_) {
    if (is_sound(object, *place)) continue;
    Copy content = mode_ == Mode::kRead ? Copy{} : find();
    if (!content) return false;
    ++tally.objects;
    tally.bytes += content->size();
    Draft{object.name, std::move(*content)}.upload(*place);
    tally.mended.push_back(object.name);
  }
  return true;
}

bool Inspection::is_sound(const Listed& object, ObjectStore& place) {
  if (mode_ == Mode::kFill) return object.exists(place);
  try {
    const Copy content = object.read(place);
    if (!content) return false;
    ++tally.objects;
    tally.bytes += content->size();
    return true;
  } catch (const ColdObject&) {
    ++tally.cold;
    return object.exists(place);
  }
}

Inspection::Copy Inspection::find_copy(const Listed& object) const {
  std::exception_ptr failure;
  for (const auto& source : sources_.by_preference()) {
    try {
      if (Copy content = object.read(*source)) return content;
    } catch (const Error&) {
      failure = std::current_exception();
    }
  }
  if (failure) std::rethrow_exception(failure);
  return {};
}

Inspection::Copy Inspection::remake_history(const wire::ArchiveRun& leaf,
                                            const Listed& object) const try {
  Part part{.range = {leaf.first(), leaf.last()}, .is_thinned = true};
  for (const wire::ArchiveRun::Slice& slice : leaf.slices()) {
    wire::LogFetched stored;
    sources_.fetch(slice.entries(), stored);
    for (wire::LogEntry& entry : *stored.mutable_entries()) {
      if (!entry.stream().empty()) part.entries.push_back(log::share(std::move(entry)));
    }
  }
  Leaf again = pack(part, leaf.stem());
  const auto is_there = [&](const auto& blob) { return holds(again.objects[0].content, blob); };
  if (again.objects.empty() || !std::ranges::all_of(object.blobs, is_there)) return {};
  return std::move(again.objects[0].content);
} catch (const Damage&) {
  return {};
}

/// The leaf was found, so the tree's blobs in its index are at hand, if only in the cache.
Inspection::Copy Inspection::remake_index(const wire::ArchiveBlob& root,
                                          const Located& leaf) const {
  Draft index{leaf.index_name()};
  const bool has_root = root.object() == index.name;
  for (auto blob = leaf.indexed.rbegin(); blob != leaf.indexed.rend() - (has_root ? 1 : 0);
       ++blob) {
    index.add(*sources_.get<wire::ArchiveRuns>(*blob));
  }
  index.add_root(runs_through(sources_, root, leaf.run->last()));
  const auto is_there = [&](const wire::ArchiveBlob& blob) { return holds(index.content, blob); };
  return std::ranges::all_of(leaf.indexed, is_there) ? Copy(std::move(index.content)) : Copy{};
}

}  // namespace comove::archive
