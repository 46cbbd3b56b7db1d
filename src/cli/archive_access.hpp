#pragma once

#include <CLI/CLI.hpp>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cli/catalog_session.hpp"
#include "cli/logs.hpp"
#include "log/archive/restore_point.hpp"
#include "objects/stores.hpp"
#include "system/system_env.hpp"

/// What `archive`, `backup` and `restore` share. Calls block, and throw Error.
namespace comove::cli {

/// An archive or a backup, as the command line names it.
struct Place {
  std::string given;
  std::string region = objects::default_region();

  /// Returns the flag, which is required.
  CLI::Option* add_to(CLI::App& command, const std::string& flag);
  std::string url() const;
  std::shared_ptr<ObjectStore> open() const;
};

std::string format_utc(UnixNanos time);
/// Says up to when a restore from it has the data.
std::string describe(const std::string& site, const archive::Restorable& found);

/// What a running log says of its archive.
class ArchiveSession {
 public:
  ArchiveSession(SystemEnv& env, const Cluster& log);

  /// As it is now. Empty if the log has no archive.
  std::optional<wire::ArchiveState> read();
  /// False if it has changed since read(). An empty one switches the archive off.
  bool write(const std::optional<wire::ArchiveState>& state);

 private:
  std::string name_;
  CatalogSession catalog_;
};

}  // namespace comove::cli
