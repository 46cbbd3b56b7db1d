#include "log/archive/backup.hpp"

#include <algorithm>
#include <utility>

#include "log/archive/ownership.hpp"
#include "log/archive/succession.hpp"
#include "log/storage/checkpoints.hpp"
#include "wire/log_identity.hpp"

namespace comove::archive {
namespace {

/// Each backup looks for the objects of so many earlier leaves, and the next goes on from there.
constexpr int kEarlierLeaves = 1000;

[[noreturn]] void refuse(std::string_view reason) {
  throw Error("{}. Adding to it would hide what it has, so keep it and give a new place", reason);
}

bool share_a_place(const wire::ArchivePlan& a, const wire::ArchivePlan& b) {
  const auto is_in_b = [&](const std::string& url) {
    return !url.empty() && (url == b.url() || url == b.second_url());
  };
  return is_in_b(a.url()) || is_in_b(a.second_url());
}

/// A restored log follows on only if it has taken the archive over, which a drill has not.
void require_continued(const wire::RestorePoint& held, const Restorable& newest) {
  const wire::Lineage& log = newest.point.lineage();
  const bool is_same = held.lineage().identity() == log.identity();
  if (!is_same && !(is_or_succeeds(log, held.lineage()) &&
                    share_a_place(held.state().plan(), newest.point.state().plan()))) {
    refuse(fmt::format("that backup is of log {}, and this is log {}",
                       wire::format_identity(held.lineage().identity()),
                       wire::format_identity(log.identity())));
  }
  if (!has_all_of(history_of(newest), held)) {
    refuse("that backup has entries that the log lacks, as after a restore to an earlier time");
  }
}

std::string ticket_name(const std::string& folder, std::uint64_t ticket) {
  return fmt::format("{}/backup-{}", folder, ticket);
}

/// The first from `ticket` on that no other run has, unless that saves the very same point.
std::uint64_t take_ticket(ObjectStore& store, const wire::RestorePoint& point,
                          std::uint64_t ticket) {
  const std::string mark = fmt::format("{} {}\n", point.term(), point.state().last());
  for (;; ++ticket) {
    const std::string name = ticket_name(point.state().plan().folder(), ticket);
    if (store.size(name)) continue;
    store.create(name, mark);
    const std::optional<std::string> taken = store.get(name, 0, kWholeObject);
    if (!taken || taken->empty()) throw Error("the place does not give {} back", name);
    if (taken == mark) return ticket;
  }
}

/// The last entry of the newest of `points`, or 0.
Index end_of(const std::vector<wire::RestorePoint>& points) {
  return points.empty() ? 0 : points.front().state().last();
}

/// The entries of `leaf` from `first` on.
Part rest_of(Blobs& blobs, const wire::ArchiveRun& leaf, Index first, bool is_thinned) {
  Part part{{first, leaf.last()}, is_thinned, {}, to_time(leaf.sealed_ns())};
  const auto take = [&](const wire::ArchiveBlob& blob) {
    const auto stored = blobs.get<wire::LogFetched>(blob);
    for (const wire::LogEntry& entry : stored->entries()) {
      if (entry.index() >= first) part.entries.emplace_back(stored, &entry);
    }
  };
  if (is_thinned) {
    for (const auto& span : leaf.spans()) take(span.entries());
  } else {
    for (const auto& slice : leaf.slices()) take(slice.entries());
  }
  return part;
}

class Backup {
 public:
  /// `points` are those that `to` has.
  Backup(const Stores& from, const Restorable& newest, const std::shared_ptr<ObjectStore>& to,
         const std::vector<wire::RestorePoint>& points)
      : newest_(newest),
        source_(newest.point.state()),
        to_(to),
        archive_(from),
        both_(joined(to, from)),
        copying_(archive_, {to}, Inspection::Mode::kFill),
        state_(source_) {
    state_.clear_doomed();
    state_.clear_scrubbed();
    if (points.empty()) return;
    require_continued(points.front(), newest);
    held_ = points.front().state();
    ticket_ = points.front().ticket();
    first_ = held_->last() + 1;
    state_.set_first_marked(held_->first_marked());
    state_.set_first_whole(std::min(held_->first_whole(), first_));
    state_.set_scrubbed(held_->scrubbed());
    *state_.mutable_root() = held_->root();
    both_.fetch(held_->root(), root_);
    if (source_.first_marked() > first_) start_history_at(source_.first_marked());
    if (source_.first_whole() > first_) start_quotes_at(source_.first_whole());
  }

  Tally run(std::uint32_t log_format) {
    claim(*to_, source_.plan().folder(), history_of(newest_));
    ticket_ = take_ticket(*to_, newest_.point, ticket_);
    copy_objects();
    add_leaves();
    if (held_) look_for_earlier();
    wire::RestorePoint point = newest_.point;
    *point.mutable_state() = state_;
    point.set_log_format(log_format);
    point.set_ticket(ticket_);
    require_not_overtaken();
    if (!held_ && source_.plan().history_s() != 0) require_no_later_run();
    save_point(*to_, 0, std::move(point), newest_.checkpoint);
    return std::move(copying_.tally);
  }

 private:
  static Stores joined(const std::shared_ptr<ObjectStore>& first, Stores rest) {
    rest.insert(rest.begin(), first);
    return rest;
  }

  void require_not_overtaken() const {
    if (end_of(list_points(*to_, source_.plan().folder())) == (held_ ? held_->last() : 0)) return;
    throw Error("another backup to that place has ended meanwhile");
  }

  /// First backups start where the archive then does, so two may build other trees under the same
  /// names. The later one goes on.
  void require_no_later_run() const {
    if (!to_->size(ticket_name(source_.plan().folder(), ticket_ + 1))) return;
    throw Error("a later backup to that place has begun, and takes over from this one");
  }

  /// What has that name already, and other bytes, is of a run that was cut short or is still going.
  void store(const Draft& object) const {
    to_->create(object.name, object.content);
    try {
      if (to_->get(object.name, 0, kWholeObject) == object.content) return;
    } catch (const ColdObject&) {  // NOLINT(bugprone-empty-catch): it is replaced.
    }
    require_not_overtaken();
    require_no_later_run();
    object.upload(*to_);
  }

  void start_history_at(Index first) {
    if (held_) refuse("the archive no longer has the history that follows that backup");
    root_.Clear();
    state_.set_first_marked(first_ = first);
    state_.set_first_whole(std::max(state_.first_whole(), first));
  }

  void start_quotes_at(Index first) {
    if (held_ && held_->first_whole() <= held_->last()) {
      refuse("the archive no longer has the quotes that follow that backup");
    }
    state_.set_first_whole(std::max(state_.first_whole(), first));
  }

  /// For an object that the archive lacks. It has expired, or counts as damaged.
  void do_without(const std::string& name, const wire::ArchiveRun& run) {
    const auto points = list_points(*archive_.stores().front(), source_.plan().folder());
    const wire::ArchiveState& now = points.empty() ? source_ : points.front().state();
    const bool is_quotes = name.ends_with(kEntries);
    if (run.last() >= (is_quotes ? now.first_whole() : now.first_marked())) {
      return copying_.tally.damaged.emplace_back().set_object(name);
    }
    if (!is_quotes && is_kept(run, log::kept_marks(newest_.checkpoint))) {
      throw Error("the archive expires faster than it can be copied");
    }
    is_quotes ? start_quotes_at(run.last() + 1) : start_history_at(run.last() + 1);
  }

  /// The newest come first, so that expiry cannot stay ahead of a first backup.
  void copy_objects() {
    for (Index last = source_.last(); last >= first_;) {
      const Located leaf = locate(archive_, source_.root(), last);
      if (leaf.run->first() < first_) return;
      last = leaf.run->first() - 1;
      if (leaf.is_lost()) continue;
      for (const Listed& object : list_objects(*leaf.run, state_)) {
        if (!copying_.check(object)) do_without(object.name, *leaf.run);
      }
    }
  }

  void add_leaves() {
    for (Index next = first_; next <= source_.last();) {
      const Located leaf = locate(archive_, source_.root(), next);
      if (leaf.is_lost()) do_without(leaf.index_name(), *leaf.run);
      if (leaf.run->last() >= first_) add(*leaf.run, next);
      next = leaf.run->last() + 1;
    }
  }

  void add(wire::ArchiveRun run, Index first) {
    std::vector<Draft> objects;
    if (run.level() > 0) {
      run.set_first(first);
    } else if (run.first() < first) {
      // The archive was begun anew, or went back, so its uploads have other bounds.
      Leaf rest = pack(rest_of(archive_, run, first, first < state_.first_whole()),
                       fmt::format("{}-{}", run.stem(), first));
      run = std::move(rest.run);
      objects = std::move(rest.objects);
    }
    Draft index{(run.level() > 0 ? run.children().object() + "-lost" : run.stem()) + kIndex};
    append(root_, std::move(run), index);
    *state_.mutable_root() = index.add_root(root_);
    objects.push_back({copy_of(index.name), index.content});
    objects.push_back(std::move(index));
    for (const Draft& object : objects) {
      store(object);
      ++copying_.tally.objects;
      copying_.tally.bytes += object.content.size();
    }
  }

  void look_for_earlier() {
    Inspection filling(both_, {to_}, Inspection::Mode::kFill);
    filling.tally = std::move(copying_.tally);
    Index next = std::max(state_.scrubbed() + 1, state_.first_marked());
    try {
      for (int left = kEarlierLeaves; left > 0 && next <= held_->last(); --left) {
        const Located leaf = locate(both_, state_.root(), next);
        filling.check(state_, leaf);
        next = leaf.run->last() + 1;
      }
    } catch (const ColdObject&) {
      next = held_->last() + 1;  // What is under a cold index is left to `verify`.
    }
    state_.set_scrubbed(next > held_->last() ? 0 : next - 1);
    copying_.tally = std::move(filling.tally);
  }

  const Restorable& newest_;
  const wire::ArchiveState& source_;
  std::shared_ptr<ObjectStore> to_;
  Blobs archive_;
  Blobs both_;
  Inspection copying_;
  /// The backup's state before, if it had one, and after.
  std::optional<wire::ArchiveState> held_;
  wire::ArchiveState state_;
  wire::ArchiveRuns root_;
  std::uint64_t ticket_ = 0;
  /// The first entry to add.
  Index first_ = source_.first_marked();
};

}  // namespace

Tally back_up(const Stores& from, const Restorable& newest, std::uint32_t log_format,
              const std::shared_ptr<ObjectStore>& to) {
  const std::string& folder = newest.point.state().plan().folder();
  for (std::vector<wire::RestorePoint> points = list_points(*to, folder);;) {
    if (points.empty() && to->size(newest_name(folder)) && list_points(*to, folder).empty()) {
      refuse("no restore point of that backup can be read");
    }
    if (end_of(points) > newest.point.state().last() && points.front().log_format() != 0 &&
        points.front().lineage().identity() == newest.point.lineage().identity() &&
        has_all_of(history_of(load_newest(*to, folder)), newest.point)) {
      return {};  // A later run has done it all.
    }
    try {
      return Backup(from, newest, to, points).run(log_format);
    } catch (const Error&) {
      // If another run has saved a point meanwhile, this one goes on from that.
      const Index before = end_of(std::exchange(points, list_points(*to, folder)));
      if (end_of(points) == before) throw;
    }
  }
}

}  // namespace comove::archive
