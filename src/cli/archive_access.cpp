#include "cli/archive_access.hpp"

#include <absl/time/time.h>

#include "catalog/archive_key.hpp"
#include "comove/record.pb.h"
#include "market/stepper.hpp"
#include "objects/stores.hpp"

namespace comove::cli {

CLI::Option* Place::add_to(CLI::App& command, const std::string& flag) {
  CLI::Option* option =
      command.add_option(flag, given, "A folder, or https://HOST/BUCKET/PREFIX")->required();
  command.add_option("--region", region, "The bucket's region")->capture_default_str();
  return option;
}

std::string Place::url() const { return objects::normal_place(given); }

std::shared_ptr<ObjectStore> Place::open() const {
  return objects::open_store_for_command(url(), region);
}

std::string format_utc(UnixNanos time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixNanos(count(time)),
                          absl::UTCTimeZone());
}

std::string describe(const std::string& site, const archive::Restorable& found) {
  wire::LedgerState tally;
  if (!tally.ParseFromString(found.checkpoint.state())) throw Error("a checkpoint is malformed");
  require_record_format("checkpoint", tally.format());
  return fmt::format("{}: up to version {}, as it was at {}", name_log(site),
                     count(PriceTable(tally.book()).sealed()),
                     format_utc(to_time(found.point.state().point_ns())));
}

ArchiveSession::ArchiveSession(SystemEnv& env, const Cluster& log)
    : name_(name_log(log.site)), catalog_(env, log, {std::string(kArchiveKey)}) {}

std::optional<wire::ArchiveState> ArchiveSession::read() {
  catalog_.catch_up();
  const wire::CatalogEntry* entry = catalog_.copy().find(kArchiveKey);
  wire::ArchiveState state;
  if (entry == nullptr || !state.ParseFromString(entry->value())) return {};
  return state;
}

bool ArchiveSession::write(const std::optional<wire::ArchiveState>& state) {
  wire::CatalogChange change =
      change_of_archive(catalog_.copy(), state ? state->SerializeAsString() : "");
  change.mutable_writes(0)->set_removed(!state);
  return catalog_.try_change(
      change, state ? fmt::format("set the archive in {}, for the {}", state->plan().url(), name_)
                    : fmt::format("switched the archive off, for the {}", name_));
}

}  // namespace comove::cli
