#pragma once

#include <functional>
#include <memory>
#include <string>

#include "runtime/disk.hpp"

// Tells damage, which lasts, from a failure that may pass and that nothing is given up for.
// Both functions block, and throw Error for the second kind.
namespace comove::log {

/// Null if the file is missing. Any other failure to open it says nothing about its content.
std::unique_ptr<File> open_if_there(Disk& disk, const std::string& name);

/// Runs `read`. False if it meets a bad sector: it fails again and again, while other files of
/// the disk can be read.
bool try_read(Disk& disk, const std::function<void()>& read);

}  // namespace comove::log
