#include "log/archive/restore_point.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <exception>
#include <tuple>
#include <utility>

#include "log/archive/ownership.hpp"
#include "log/storage/store.hpp"
#include "wire/format.hpp"
#include "wire/roster.hpp"

namespace comove::archive {
namespace {

constexpr std::uint32_t kFormat = 1;
constexpr std::size_t kPointNames = 2 * wire::kMaxSeats;
constexpr std::size_t kMaxHeadBytes = 128 << 10;

std::string point_name(const std::string& folder, std::size_t number) {
  return fmt::format("{}/restore-{}", folder, number);
}

std::string format_name(const std::string& folder, std::uint32_t log_format) {
  return fmt::format("{}/restore-format-{}", folder, log_format);
}

std::string displaced_name(const std::string& folder, std::size_t number) {
  return fmt::format("{}/displaced-{}", folder, number);
}

/// Points are saved before `newest`, so reading that first finds none of them behind it.
std::vector<std::string> all_names(const std::string& folder) {
  std::vector<std::string> names{newest_name(folder)};
  for (std::size_t i = 0; i < kPointNames; ++i) names.push_back(point_name(folder, i));
  const wire::Formats own = wire::own_formats();
  for (auto format = own.oldest; format <= own.newest; ++format) {
    names.push_back(format_name(folder, format));
  }
  return names;
}

/// The larger is the newer.
auto recency(const wire::RestorePoint& point) {
  const wire::ArchiveState& state = point.state();
  return std::tuple(point.lineage().ancestors_size(), point.term(), state.last(),
                    state.first_whole(), state.first_marked());
}

/// A backup that was held up may name its log the owner after a later one has saved an heir's
/// point.
bool counts_under(const wire::Lineage& owner, const wire::RestorePoint& point) {
  return is_or_succeeds(owner, point.lineage()) ||
         (point.log_format() != 0 && is_or_succeeds(point.lineage(), owner));
}

/// An object of a fixed name.
struct Slot {
  /// Its ColdObject, if it is in cold storage.
  std::exception_ptr cold;
  std::optional<std::string> content;
  /// Its first block, if that is sound.
  std::optional<wire::RestorePoint> point;

  Slot(ObjectStore& store, const std::string& name, std::uint64_t bytes = kMaxHeadBytes) {
    try {
      content = store.get(name, 0, bytes);
    } catch (const ColdObject&) {
      cold = std::current_exception();
    }
    if (!content) return;
    std::string_view rest = *content;
    if (!log::take_block(rest, point.emplace())) {
      point.reset();
      return;
    }
    if (point->format() != kFormat) {
      throw Error("{} has format {}, but this comove reads format {}: run a newer comove", name,
                  point->format(), kFormat);
    }
    point->mutable_checkpoint()->set_offset(content->size() - rest.size());
  }
};

/// Returns the first block.
std::string write_point(ObjectStore& store, const std::string& name, wire::RestorePoint point,
                        const wire::LogCheckpoint& checkpoint) {
  Draft object{name};
  point.set_format(kFormat);
  *point.mutable_checkpoint() = object.add(checkpoint);
  std::string head;
  log::put_block(head, point);
  invariant(head.size() <= kMaxHeadBytes, "the head of a restore point is within its bound");
  object.content.insert(0, head);
  object.upload(store);
  return head;
}

std::optional<Restorable> first_sound(ObjectStore& store,
                                      const std::vector<wire::RestorePoint>& points) {
  const wire::Formats own = wire::own_formats();
  const wire::RestorePoint* lost = nullptr;
  std::string loss;
  for (const wire::RestorePoint& point : points) {
    if (point.log_format() > own.newest) continue;
    try {
      Restorable found{point};
      fetch(store, point.checkpoint(), found.checkpoint);
      wire::ArchiveRuns root;
      fetch(store, point.state().root(), root);
      if (lost != nullptr && lost->state().last() != point.state().last()) found.passed_over = loss;
      if (points.front().log_format() > own.newest)
        found.later_format = points.front().log_format();
      return found;
    } catch (const Damage& damage) {
      if (lost != nullptr) continue;
      lost = &point;
      loss = damage.what();
    }
  }
  if (!points.empty() && points.front().log_format() > own.newest) {
    throw Error("{}", wire::why_unspoken(own, points.front().log_format()));
  }
  return {};
}

}  // namespace

std::string folder_of(std::string_view site) {
  return site.empty() ? "main" : fmt::format("site-{}", site);
}

std::string newest_name(const std::string& folder) { return folder + "/newest"; }

void save_point(ObjectStore& store, std::size_t rank, wire::RestorePoint point,
                const wire::LogCheckpoint& checkpoint) {
  const std::string folder = point.state().plan().folder();
  std::string name = point_name(folder, 2 * rank);
  if (point.log_format() != 0) {
    name = point_name(folder, point.ticket() % kPointNames);
    write_point(store, format_name(folder, point.log_format()), point, checkpoint);
  } else if (const auto first = Slot(store, name).point) {
    const std::string other = point_name(folder, 2 * rank + 1);
    const auto second = Slot(store, other).point;
    if (!second || recency(*second) < recency(*first)) name = other;
  }
  Draft{newest_name(folder), write_point(store, name, std::move(point), checkpoint)}.upload(store);
}

std::optional<wire::RestorePoint> read_last_saved(ObjectStore& store, const std::string& folder) {
  return Slot(store, newest_name(folder)).point;
}

std::vector<wire::RestorePoint> list_points(ObjectStore& store, const std::string& folder) {
  return list_points(store, folder, read_owner(store, folder));
}

std::vector<wire::RestorePoint> list_points(ObjectStore& store, const std::string& folder,
                                            const std::optional<wire::Lineage>& owner) {
  std::vector<wire::RestorePoint> points;
  bool knows_last_saved = false;
  for (const std::string& name : all_names(folder)) {
    Slot slot(store, name);
    if (name == newest_name(folder)) knows_last_saved = slot.point.has_value();
    if (slot.cold && !knows_last_saved) std::rethrow_exception(slot.cold);
    if (slot.point && (!owner || counts_under(*owner, *slot.point))) {
      points.push_back(std::move(*slot.point));
    }
  }
  std::ranges::stable_sort(points, std::greater{}, recency);
  return points;
}

std::optional<Restorable> find_newest(ObjectStore& store, const std::string& folder) {
  return find_newest(store, folder, read_owner(store, folder));
}

std::optional<Restorable> find_newest(ObjectStore& store, const std::string& folder,
                                      const std::optional<wire::Lineage>& owner) {
  // A running log may replace a point while it is being read.
  for (auto points = list_points(store, folder, owner); !points.empty();) {
    std::optional<Restorable> found = first_sound(store, points);
    if (found && found->passed_over.empty()) return found;
    const auto tried = recency(points.front());
    points = list_points(store, folder, owner);
    if (!points.empty() && recency(points.front()) == tried) return found;
  }
  return {};
}

Restorable load_newest(ObjectStore& store, const std::string& folder) {
  if (auto found = find_newest(store, folder)) return std::move(*found);
  if (const std::size_t kept = count_displaced(store, folder); kept > 0) {
    throw Error("the log that took {} over has saved nothing yet; `--displaced {}` is from before",
                folder, kept);
  }
  throw Error("there is no archive or backup there: it has no sound {}/restore-N", folder);
}

std::size_t keep_displaced(ObjectStore& store, const Restorable& hidden) {
  const std::string& folder = hidden.point.state().plan().folder();
  const std::size_t kept = count_displaced(store, folder);
  const auto last = Slot(store, displaced_name(folder, kept)).point;
  const bool is_repeated = last && recency(*last) == recency(hidden.point);
  const std::size_t number = is_repeated ? kept : kept + 1;
  write_point(store, displaced_name(folder, number), hidden.point, hidden.checkpoint);
  return number;
}

std::size_t count_displaced(ObjectStore& store, const std::string& folder) {
  std::size_t kept = 0;
  while (store.size(displaced_name(folder, kept + 1))) ++kept;
  return kept;
}

Restorable load_displaced(ObjectStore& store, const std::string& folder, std::size_t number) {
  const std::string name = displaced_name(folder, number);
  const Slot slot(store, name);
  if (slot.cold) std::rethrow_exception(slot.cold);
  std::optional<Restorable> found = slot.point ? first_sound(store, {*slot.point}) : std::nullopt;
  if (!found) throw Error("{} is missing or damaged, or what it rests on has expired", name);
  return std::move(*found);
}

std::vector<std::string> find_damaged_points(ObjectStore& store, const std::string& folder) {
  std::vector<std::string> damaged;
  const auto require = [&](const std::string& name) {
    if (!store.size(name)) damaged.push_back(name);
  };
  std::size_t sound = 0;
  for (const std::string& name : all_names(folder)) {
    const Slot slot(store, name, kWholeObject);
    if (!slot.content) continue;
    const wire::ArchiveBlob blob = slot.point.value_or(wire::RestorePoint{}).checkpoint();
    const bool is_head = name == newest_name(folder);
    if (!slot.point || slot.content->size() != blob.offset() + (is_head ? 0 : blob.bytes()) ||
        (!is_head && !holds(*slot.content, blob))) {
      damaged.push_back(name);
      continue;
    }
    ++sound;
    if (!is_head) continue;
    require(blob.object());
    if (slot.point->log_format() != 0) require(format_name(folder, slot.point->log_format()));
  }
  if (sound > 1) require(newest_name(folder));
  try {
    store.get(owner_name(folder), 0, 1);
    if (!read_owner(store, folder)) damaged.push_back(owner_name(folder));
  } catch (const ColdObject&) {
    require(owner_name(folder));
  }
  return damaged;
}

void mend_points(ObjectStore& store, const Restorable& newest) {
  const std::string& folder = newest.point.state().plan().folder();
  if (!read_owner(store, folder)) write_owner(store, folder, newest.point.lineage());
  save_point(store, 0, newest.point, newest.checkpoint);
  for (const std::string& name : find_damaged_points(store, folder)) store.remove(name);
}

bool is_at_home(const wire::RestorePoint& point, const std::string& url) {
  const wire::ArchivePlan& plan = point.state().plan();
  return point.log_format() == 0 && (url == plan.url() || url == plan.second_url());
}

wire::ArchiveState inherit(const Restorable& from, const Inheritance& places, bool is_read_only) {
  wire::ArchiveState state = from.point.state();
  wire::ArchivePlan& plan = *state.mutable_plan();
  if (!is_read_only && !is_at_home(from.point, places.url)) {
    plan.clear_quotes_s();
    plan.clear_history_s();
    state.clear_doomed();
  }
  if (!places.keeps_both) {
    plan.set_url(places.url);
    plan.clear_second_url();
    state.clear_lag();
  }
  plan.set_region(places.region);
  plan.set_is_read_only(is_read_only);
  state.set_released(state.last());
  state.set_released_index(state.root().object());
  state.clear_damaged();
  return state;
}

bool is_newer(const wire::RestorePoint& point, const wire::RestorePoint& other) {
  return recency(point) > recency(other);
}

}  // namespace comove::archive
