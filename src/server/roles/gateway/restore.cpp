#include "roles/gateway/restore.hpp"

#include <algorithm>
#include <utility>

#include "catalog/archive_key.hpp"
#include "cluster/site.hpp"
#include "comove/record.pb.h"
#include "log/archive/ownership.hpp"
#include "market/stepper.hpp"
#include "roles/gateway/attachments/restoring.hpp"
#include "roles/gateway/log_config.hpp"
#include "roles/gateway/sites/known_sites.hpp"
#include "roles/gateway/state/ledger.hpp"

namespace comove {
namespace {

/// An archive that is further behind than this has raised an alert.
constexpr Duration kLongestUsualLag = 10min;

/// What a checkpoint holds.
struct Saved {
  explicit Saved(const wire::LogCheckpoint& checkpoint) {
    if (!ledger.ParseFromString(checkpoint.state()) || !catalog.ParseFromString(ledger.catalog())) {
      throw Error("the checkpoint is malformed");
    }
    if (checkpoint.index() != 0) require_record_format("checkpoint", ledger.format());
  }

  /// It is added if there is none.
  wire::CatalogEntry& archive_entry() {
    auto& entries = *catalog.mutable_entries();
    const auto found = std::find_if(entries.begin(), entries.end(),
                                    [](const auto& entry) { return entry.key() == kArchiveKey; });
    wire::CatalogEntry& entry = found != entries.end() ? *found : *entries.Add();
    entry.set_key(std::string(kArchiveKey));
    return entry;
  }

  wire::LedgerState ledger;
  wire::CatalogUpdate catalog;
};

log::Config first_gateway_of(const Cluster& cluster) {
  return log_config(cluster, *cluster.with_role(RoleKind::kGateway).front());
}

Restored finish(const log::Folder& into, const log::Config& config, log::Joined joined,
                RestoreUse use, std::uint64_t lot) {
  wire::Roster roster = log::plan_restore(joined, config, lot);
  wire::Restore& restore = *roster.mutable_lineage()->mutable_restore();
  restore.set_leaves_archive(use != RestoreUse::kTakeOver);
  restore.set_is_no_drill(use != RestoreUse::kDrill);
  restore.set_is_drill(use == RestoreUse::kDrill);

  Saved saved(joined.checkpoint);
  const wire::Summary summary = summarize(joined.checkpoint);
  Restored restored{.history = {roster.lineage(), joined.eras, joined.known, joined.last.index},
                    .lines = {summary.lines().begin(), summary.lines().end()},
                    .sealed = PriceTable(saved.ledger.book()).sealed()};
  if (const auto step = joined.last_keys.find(kStepStream); step != joined.last_keys.end()) {
    restored.sealed = std::max(restored.sealed, to_version(step->second));
  }
  if (wire::ArchiveState state; use == RestoreUse::kTakeOver &&
                                state.ParseFromString(saved.archive_entry().value()) &&
                                state.has_plan() && !state.plan().is_read_only()) {
    restored.archive = std::move(state);
  }
  log::finish_folder(into, joined, roster, config);
  restored.joined = std::move(joined);
  return restored;
}

}  // namespace

wire::Summary summarize(const wire::LogCheckpoint& checkpoint) {
  wire::Summary summary;
  if (checkpoint.index() != 0) summarize_sites(Ledger(checkpoint.state()), false, true, summary);
  return summary;
}

std::string find_site_shortfall(const archive::Restorable& main, const std::string& site,
                                const archive::Restorable& own,
                                const std::optional<wire::Lineage>& owner) {
  const Ledger ledger(main.checkpoint.state());
  const wire::LineState* line = ledger.find_line(line_of_site(site));
  if (line == nullptr) return {};
  const wire::Lineage& lineage = own.point.lineage();
  if (line->site().log() != 0 && line->site().log() != wire::origin_of(lineage)) {
    return "it was founded anew, and that place has only its former log";
  }
  if (const auto said = ledger.claims().find(line->name()); said != ledger.claims().end()) {
    wire::Lineage running;
    running.set_identity(said->second.restored_as());
    if (running.identity() != 0 && !archive::is_or_succeeds(lineage, running) &&
        !(owner && archive::is_or_succeeds(*owner, running))) {
      return "it was restored from elsewhere, and that place has nothing of it since";
    }
  }
  const wire::ArchiveState& state = own.point.state();
  const Duration lag = to_time(main.point.state().point_ns()) - to_time(state.point_ns());
  if (lag > std::chrono::seconds{state.plan().period_s()} + kLongestUsualLag &&
      line->site().number() > Ledger(own.checkpoint.state()).site().number()) {
    return fmt::format("that place lacks what it took in the last {} minutes", lag / 1min);
  }
  return {};
}

std::string find_shared_line(const Restored& restored, std::span<const std::string> others) {
  const auto shared = std::ranges::find_first_of(others, restored.lines);
  return shared == others.end() ? "" : *shared;
}

Restored restore_from_folders(Disk& into, const Cluster& cluster,
                              std::span<const log::NamedDisk> from, RestoreUse use,
                              std::uint64_t lot, UnixNanos now) {
  const log::Config config = first_gateway_of(cluster);
  const log::Folder folder(into, config.cluster_id);
  std::set<std::string> opened;
  const auto note_line = [&](const wire::LogEntry& entry) {
    wire::Record record;
    if (record.ParseFromString(entry.payload()) && record.has_run() && !record.run().site()) {
      opened.insert(record.run().line());
    }
  };
  log::Joined joined = log::join_folders(from, folder, config, now, note_line);
  Saved saved(joined.checkpoint);
  std::vector<std::string> lost =
      restore_attachments(from, folder, config.cluster_id, saved.catalog);
  // An archive has those that the folders lack.
  if (saved.archive_entry().value().empty()) joined.lost_attachments = std::move(lost);
  Restored restored = finish(folder, config, std::move(joined), use, lot);
  restored.lines.merge(opened);
  return restored;
}

Restored restore_from_archive(Disk& into, const Cluster& cluster, archive::Restorable from,
                              const archive::Inheritance& places, RestoreUse use,
                              std::uint64_t lot) {
  const wire::ArchiveState state = archive::inherit(from, places, use != RestoreUse::kTakeOver);
  Saved saved(from.checkpoint);
  // The first checkpoint may be older than the archive.
  saved.archive_entry().set_value(state.SerializeAsString());
  saved.ledger.set_catalog(saved.catalog.SerializeAsString());
  from.checkpoint.set_state(saved.ledger.SerializeAsString());
  const log::Config config = first_gateway_of(cluster);
  return finish({into, config.cluster_id}, config,
                log::start_after(std::move(from.checkpoint), from.point.lineage(), "an archive"),
                use, lot);
}

}  // namespace comove
