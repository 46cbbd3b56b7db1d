#pragma once

#include <filesystem>

#include "cluster/cluster.hpp"

// `restore --data DIR` writes DIR/NAME, as `up` needs. A gateway that is run alone keeps its log in
// DIR itself, and takes that folder in. These functions block, and throw Error.
namespace comove::cli {

/// Whether `restore` has left a folder for this gateway in `data`, and has let go of it.
bool has_restored_folder(const std::filesystem::path& data, const Cluster& log,
                         const NodeSpec& gateway);

/// Makes the files of any such folder those of `data`, which must have no log of its own.
void take_restored_folder(const std::filesystem::path& data, const Cluster& log,
                          const NodeSpec& gateway);

/// For `restore`: throws if `data` is itself the folder of a gateway that has a log. Returns
/// whether an empty one runs on it.
bool require_no_log_in(const std::filesystem::path& data, const Cluster& log);

}  // namespace comove::cli
