#pragma once

#include <filesystem>
#include <memory>
#include <string_view>

namespace comove {

/// Where one of comove's CSV tables goes: an OutputFile, which close() publishes. Calls throw
/// Error.
class TableFile {
 public:
  virtual ~TableFile() = default;

  /// Takes whole rows, with the headings first.
  virtual void write(std::string_view rows) = 0;
  virtual void close() = 0;
};

/// It is Parquet if the name ends in .parquet, and compressed if in .gz, .xz or .zst. "-" is
/// standard output.
std::unique_ptr<TableFile> create_table(const std::filesystem::path& path);

}  // namespace comove
