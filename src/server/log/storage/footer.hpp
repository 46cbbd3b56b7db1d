#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "comove/log_files.pb.h"
#include "log/storage/blocks.hpp"

// Sealed segments and history files end alike: with a table, a summary, and the summary's offset.
// Functions that take a File or a Folder block.
namespace comove::log {

/// The end of a file whose table is to go at `summary.table_offset()`.
std::string make_footer(const Stored& table, const wire::SegmentSummary& summary);

/// False if the table, or the summary that leads to it, is damaged.
bool load_table(File& file, Stored& table);

/// What start-up learns of such a file.
struct Inspection {
  std::uint64_t bytes = 0;
  /// Empty if it could not be read.
  std::optional<wire::SegmentSummary> summary;
  bool damaged = false;
};

/// Reads only the header and the summary. Throws as Folder::take_header() does.
Inspection inspect_file(const Folder& folder, const std::string& name);

}  // namespace comove::log
