#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "files/bytes/input.hpp"
#include "files/checks/copies.hpp"
#include "files/json/json_rows.hpp"
#include "files/read/layout.hpp"
#include "files/read_options.hpp"
#include "files/read_report.hpp"

namespace comove {

/// Whole rows of one file, which can be parsed apart from the rest.
struct Block {
  std::shared_ptr<const Layout> layout;
  std::string text;
  /// In a file's first block: how many lines of the file come before the text.
  std::optional<std::uint64_t> header_lines;
  bool ends_file = false;
};

/// Cuts the files of an input into blocks, and works out each file's layout on the way.
class BlockReader {
 public:
  static constexpr std::size_t kBlockBytes = 2 << 20;

  /// Counts skipped files and adds notes in `report`. It and `options` must outlive this.
  BlockReader(const std::filesystem::path& path, const ReadOptions& options, ReadReport& report);

  /// Nothing after the last. `buffer` is storage to use again.
  std::optional<Block> next(std::string buffer);

  const Input& input() const { return input_; }

 private:
  std::optional<Block> open_file(std::string& buffer);
  /// Skips a file that has no headings, or throws Error if it may hold what must be read.
  void pass_over(std::string_view start, const ReadOptions& options);
  void check_split_list() const;
  ReadOptions open_lobster(const std::string& book);
  std::shared_ptr<const Symbology> symbology_beside(const std::string& file);
  void read_rows(std::string& text, bool is_start);
  void pass_lines(std::string& text, std::uint64_t lines);
  void convert_json(std::string& text);
  /// Notes that a last row is unfinished, and that it comes at `time` or later.
  void hold_from(std::optional<UnixNanos> time);
  std::optional<UnixNanos> last_time_in(std::string_view rows) const;
  void judge_last_row(std::string& text);
  void join_lobster_rows(std::string& text);

  std::filesystem::path path_;
  const ReadOptions& options_;
  ReadReport& report_;
  Input input_;
  std::uint64_t files_ = 0;
  Copies copies_;
  std::shared_ptr<const Layout> layout_;
  bool file_ended_ = true;
  /// A file of splits that was skipped, which only adjusted prices can do without.
  std::string split_list_;
  bool has_unadjusted_ = false;
  /// The start of a row that the last block did not finish.
  std::string carried_;
  std::optional<JsonRows> json_;
  bool has_torn_message_ = false;
  /// While a LOBSTER message file is open: its book file.
  std::optional<LineReader> book_;
  /// The list of ids that was last looked for, which serves a whole folder.
  std::filesystem::path symbology_name_;
  std::shared_ptr<const Symbology> symbology_;
};

}  // namespace comove
