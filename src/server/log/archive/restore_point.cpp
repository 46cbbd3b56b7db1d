#include "log/archive/restore_point.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "log/storage/store.hpp"
#include "wire/roster.hpp"

namespace comove::archive {
namespace {

constexpr std::uint32_t kFormat = 1;
constexpr std::size_t kMaxHeadBytes = 128 << 10;

std::string point_name(const std::string& folder, std::size_t place) {
  return fmt::format("{}/restore-{}", folder, place);
}

/// Calls `each` with every object that the state refers to, and the name of any twin of it.
void for_each_object(Blobs& blobs, const wire::ArchiveState& state,
                     const std::function<void(const Listed&, const std::string& twin)>& each) {
  std::map<std::string, Listed> indexes;
  const auto note = [&](const wire::ArchiveBlob& blob) {
    indexes[blob.object()].blobs.push_back(blob);
  };
  note(state.root());
  const auto wants = [&](const wire::ArchiveRun& run) {
    const bool is_kept = run.last() >= state.first_marked();
    if (is_kept && run.level() > 0) note(run.children());
    return is_kept;
  };
  walk(blobs, state.root(), wants, [&](const wire::ArchiveRun& leaf) {
    for (const Listed& object : list_objects(leaf, state)) each(object, {});
    return true;
  });
  for (auto& [name, index] : indexes) {
    std::ranges::sort(index.blobs, {}, &wire::ArchiveBlob::offset);
    each({name, index.blobs}, copy_of(name));
    each({copy_of(name), index.blobs}, name);
  }
}

}  // namespace

std::string folder_of(std::string_view site) {
  return site.empty() ? "main" : fmt::format("site-{}", site);
}

void save_point(ObjectStore& store, wire::RestorePoint point, const wire::LogCheckpoint& checkpoint,
                const std::vector<wire::RestorePoint>& present) {
  const auto age = [&](const std::string& name) {
    return std::ranges::find(present, name, [](auto& it) { return it.checkpoint().object(); });
  };
  const std::string& folder = point.state().plan().folder();
  const std::size_t place = std::size_t{2} * point.state().uploader();
  Draft object{
      std::ranges::max({point_name(folder, place), point_name(folder, place + 1)}, {}, age)};
  point.set_format(kFormat);
  *point.mutable_checkpoint() = object.add(checkpoint);
  std::string head;
  log::put_block(head, point);
  invariant(head.size() <= kMaxHeadBytes, "the head of a restore point is within its bound");
  object.content.insert(0, head);
  object.upload(store);
}

std::vector<wire::RestorePoint> list_points(ObjectStore& store, const std::string& folder) {
  std::vector<wire::RestorePoint> points;
  for (std::size_t place = 0; place < 2 * wire::kMaxSeats; ++place) {
    const std::string name = point_name(folder, place);
    const std::optional<std::string> head = store.get(name, 0, kMaxHeadBytes);
    if (!head) continue;
    std::string_view rest = *head;
    wire::RestorePoint point;
    if (!log::take_block(rest, point)) {
      spdlog::warn("{} is damaged in the archive", name);
      continue;
    }
    if (point.format() != kFormat) {
      throw Error("{} has format {}, but this comove reads format {}: run a newer comove", name,
                  point.format(), kFormat);
    }
    point.mutable_checkpoint()->set_offset(head->size() - rest.size());
    points.push_back(std::move(point));
  }
  std::ranges::stable_sort(points, std::greater{}, [](const wire::RestorePoint& point) {
    return std::tuple(point.lineage().ancestors_size(), point.term(), point.state().last());
  });
  return points;
}

void require_own(const std::vector<wire::RestorePoint>& points, const wire::Lineage& lineage) {
  for (const wire::RestorePoint& point : points) {
    const wire::LogIdentity owner = point.lineage().identity();
    if (owner == lineage.identity() || wire::descends_from(lineage, owner)) continue;
    throw Error(
        "{} belongs to log {}, and this is log {}. If that one has ended for good, move its "
        "restore-* objects away",
        point.checkpoint().object(), wire::format_identity(owner),
        wire::format_identity(lineage.identity()));
  }
}

std::optional<Restorable> find_newest(ObjectStore& store, const std::string& folder) {
  for (wire::RestorePoint& point : list_points(store, folder)) {
    try {
      Restorable found{std::move(point)};
      fetch(store, found.point.checkpoint(), found.checkpoint);
      wire::ArchiveRuns root;
      fetch(store, found.point.state().root(), root);
      return found;
    } catch (const Damage& damage) {
      spdlog::warn("{}", damage.what());
    }
  }
  return {};
}

Restorable load_newest(ObjectStore& store, const std::string& folder) {
  if (auto found = find_newest(store, folder)) return std::move(*found);
  throw Error("there is no archive or backup there: it has no sound {}/restore-N", folder);
}

Tally verify(Blobs& blobs, const wire::ArchiveState& state) {
  Tally tally;
  for_each_object(blobs, state, [&](const Listed& object, const std::string&) {
    ++tally.objects;
    tally.bytes += object.bytes();
    if (!object.read(blobs.store())) tally.damaged.push_back(object.name);
  });
  return tally;
}

Tally copy(Blobs& from, const wire::ArchiveState& state, ObjectStore& to) {
  Tally tally;
  for_each_object(from, state, [&](const Listed& object, const std::string& twin) {
    if (object.read(to)) return;
    std::optional<std::string> content = object.read(from.store());
    if (!content && !twin.empty()) content = Listed{twin, object.blobs}.read(from.store());
    if (!content) return tally.damaged.push_back(object.name);
    Draft{object.name, std::move(*content)}.upload(to);
    ++tally.objects;
    tally.bytes += object.bytes();
  });
  return tally;
}

Tally back_up(Blobs& from, const Restorable& newest, ObjectStore& to) {
  const wire::ArchiveState& state = newest.point.state();
  const std::vector<wire::RestorePoint> present = list_points(to, state.plan().folder());
  require_own(present, newest.point.lineage());
  Tally tally = copy(from, state, to);
  save_point(to, newest.point, newest.checkpoint, present);
  return tally;
}

void write_folder(const log::Folder& folder, const Restorable& from, const wire::Seat& seat) {
  wire::Roster roster;
  roster.set_format(wire::kRosterFormat);
  *roster.mutable_lineage() = from.point.lineage();
  (*roster.add_seats() = seat).set_votes(true);
  log::Store::create(folder, from.checkpoint,
                     {.roster = std::make_shared<const wire::Roster>(std::move(roster)),
                      .halt = "its folder has been restored"});
}

}  // namespace comove::archive
