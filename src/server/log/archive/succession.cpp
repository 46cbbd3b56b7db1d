#include "log/archive/succession.hpp"

#include "log/archive/ownership.hpp"
#include "wire/log_identity.hpp"

namespace comove::archive {
namespace {

using Owner = std::optional<wire::Lineage>;

void require_heir(const wire::Lineage& log, const wire::Lineage& owner, const std::string& folder) {
  if (is_or_succeeds(log, owner)) return;
  throw Foreign("{} belongs to log {}{}, and this is log {}. Give this one a place of its own",
                folder, wire::format_identity(owner.identity()),
                is_or_succeeds(owner, log) ? ", which has taken it over" : "",
                wire::format_identity(log.identity()));
}

/// The newest of `points`, if `log` lacks any of it. An owner has answered for its ancestors'
/// points, and so for its heirs.
std::optional<wire::RestorePoint> find_further(const std::vector<wire::RestorePoint>& points,
                                               const Owner& owner, const History& log) {
  if (points.empty() || has_all_of(log, points.front())) return {};
  const bool is_answered_for = owner && is_or_succeeds(log.lineage, *owner) &&
                               points.front().lineage().identity() != owner->identity();
  return is_answered_for ? std::nullopt : std::optional(points.front());
}

}  // namespace

History history_of(const Restorable& from) {
  return {from.point.lineage(), log::eras_of(from.checkpoint), log::known_by(from.checkpoint),
          from.checkpoint.index()};
}

bool has_all_of(const History& log, const wire::RestorePoint& point) {
  const Index last = point.state().last();
  if (!is_or_succeeds(log.lineage, point.lineage()) || last > log.last.value_or(last)) return false;
  const wire::Era era = log::era_at(log.eras, last);
  if (era == 0) return log.lineage.identity() == point.lineage().identity();
  if (era != wire::era_of(point.term())) return false;
  if (!log.last && era == log.eras.rbegin()->era()) return true;
  const auto oldest = log.known.last_by_term.upper_bound(0);
  const bool is_forgotten = oldest == log.known.last_by_term.end() || point.term() < oldest->first;
  return is_forgotten || log.known.has({point.term(), last});
}

void claim(ObjectStore& store, const std::string& folder, const History& log) {
  Owner owner = read_owner(store, folder);
  if (owner) require_heir(log.lineage, *owner, folder);
  if (owner && owner->identity() == log.lineage.identity()) {
    const std::optional<wire::RestorePoint> last_saved = read_last_saved(store, folder);
    if (last_saved && has_all_of(log, *last_saved)) return;
  }
  const std::vector<wire::RestorePoint> points = list_points(store, folder, owner);
  if (!owner && !points.empty()) require_heir(log.lineage, points.front().lineage(), folder);
  if (find_further(points, owner, log)) {
    throw Foreign(
        "{} has entries that this log lacks, so nothing is added to it. Restore from there, or "
        "give the gateways' folders to `comove restore --take-over --accept-loss`",
        folder);
  }
  if (!owner) {
    create_owner(store, folder, log.lineage);
    owner = read_owner(store, folder);
    if (owner) require_heir(log.lineage, *owner, folder);
  }
  if (!owner || owner->identity() != log.lineage.identity()) {
    write_owner(store, folder, log.lineage);
  }
}

Finding look_at(ObjectStore& store, const wire::ArchiveState& state, const History& log) try {
  const std::string& folder = state.plan().folder();
  const Owner owner = read_owner(store, folder);
  const std::vector<wire::RestorePoint> points = list_points(store, folder, owner);
  if (points.empty() && state.point() != 0) {
    return {.why_unread = "it has no restore point, as when it is not mounted"};
  }
  return {find_further(points, owner, log)};
} catch (const Error& failure) {
  return {.why_unread = failure.what()};
}

/// A log checks the owner between saving a point and deleting what that no longer has.
std::optional<std::size_t> take_over(ObjectStore& store, const std::string& folder,
                                     const History& heir,
                                     const std::optional<wire::RestorePoint>& accepted) {
  const Owner former = read_owner(store, folder);
  std::optional<std::size_t> number;
  const auto keep_newest = [&] {
    const std::optional<Restorable> newest = find_newest(store, folder, former);
    if (newest && !has_all_of(heir, newest->point)) number = keep_displaced(store, *newest);
  };
  if (accepted) keep_newest();
  write_owner(store, folder, heir.lineage);
  const auto further = find_further(list_points(store, folder, former), former, heir);
  if (!further || (accepted && !is_newer(*further, *accepted))) return number;
  // The new owner hides it from the next attempt.
  if (!is_or_succeeds(heir.lineage, further->lineage())) keep_newest();
  throw Error("the old cluster was still adding to the archive, and no longer can: run this again");
}

}  // namespace comove::archive
