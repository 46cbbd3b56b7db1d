#include "cli/restored_folder.hpp"

#include <memory>

#include "base/error.hpp"
#include "client/seat_survey.hpp"
#include "log/restore/stopped_folder.hpp"
#include "log/storage/abandoned.hpp"
#include "roles/gateway/log_config.hpp"
#include "system/folder_disk.hpp"

namespace comove::cli {
namespace {

namespace fs = std::filesystem;

bool has_log(const fs::path& folder, Disk& disk, const Cluster& log, const NodeSpec& gateway) {
  return log::find_cluster_id(disk) &&
         !log::StoppedFolder(folder.string(), disk, log_config(log, gateway)).is_empty();
}

}  // namespace

bool has_restored_folder(const fs::path& data, const Cluster& log, const NodeSpec& gateway) {
  const fs::path restored = data / gateway.name;
  if (!has_files(restored) || is_folder_in_use(restored)) return false;
  const std::unique_ptr<Disk> disk = open_folder(restored);
  return log::load_vote({*disk, log.log_id()}).members.awaits_leader;
}

void take_restored_folder(const fs::path& data, const Cluster& log, const NodeSpec& gateway) {
  if (!has_restored_folder(data, log, gateway)) return;
  const std::unique_ptr<Disk> own = open_folder(data);
  if (has_log(data, *own, log, gateway)) {
    throw Error("{} has a log, and a restored one in {}; move away the one that is not wanted",
                data.string(), gateway.name);
  }
  for (const std::string& name : own->list()) {
    if (log::is_of_the_log(name)) own->remove(name);
  }
  own->sync_names();
  move_up_folder(data / gateway.name);
}

bool require_no_log_in(const fs::path& data, const Cluster& log) {
  if (!fs::is_directory(data)) return false;
  const NodeSpec& gateway = *log.with_role(RoleKind::kGateway).front();
  if (is_folder_in_use(data)) {
    SystemEnv env(log.credentials);
    const SeatSurvey asked = ask_seat(env, log, gateway.address, {});
    if (!asked.reports.empty() && asked.reports.begin()->second.is_blank()) return true;
  } else if (!has_files(data) || !has_log(data, *open_folder_to_read(data), log, gateway)) {
    return false;
  }
  throw Error("{} is a node's own folder, and is not empty; stop that, and move the folder away",
              data.string());
}

}  // namespace comove::cli
