#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "files/bytes/members.hpp"
#include "files/bytes/table_types.hpp"

namespace comove {

/// The bytes of a file, of each file in an archive (tar, zip, 7z) or of each file below a folder,
/// decompressed (gzip, bzip2, xz, zstd, lz4) whatever their names. Parquet comes as CSV. "-" is
/// standard input.
///
/// A folder's files come in name order, an archive's in stored order. Links in a folder are
/// followed. Every failure is an Error that names the file.
class Input {
 public:
  explicit Input(const std::filesystem::path& path, LeftOut left_out = {});
  Input(const Input&) = delete;
  Input& operator=(const Input&) = delete;
  ~Input();

  /// Moves to the next file, the first included. False after the last.
  bool next_file();

  /// The current file, as "archive/member" if it is inside one.
  const std::string& name() const;

  /// Whether the current file was found in a folder or an archive.
  bool is_member() const;

  /// Null unless the current file is Parquet.
  const TableTypes* types() const;

  /// The next bytes of the current file, valid until the next call. Empty at its end.
  std::string_view read();

  /// Bytes as stored, for showing progress. A pipe's total is 0.
  std::uint64_t bytes_read() const;
  std::uint64_t bytes_total() const { return bytes_total_; }

 private:
  class Layer;

  LeftOut left_out_;
  std::vector<std::filesystem::path> paths_;
  std::size_t next_path_ = 0;
  bool is_folder_ = false;
  std::uint64_t bytes_total_ = 0;
  std::uint64_t bytes_finished_ = 0;
  /// The open file, then the member that is open inside it, and so on.
  std::vector<std::unique_ptr<Layer>> layers_;
};

/// The lines of one file, compressed or not.
class LineReader {
 public:
  /// A longer line is an Error.
  static constexpr std::size_t kMaxLineBytes = 16 << 20;

  /// Reads the first file at `path`, or with `name` the one that Input calls so.
  explicit LineReader(const std::filesystem::path& path, std::string_view name = {});

  /// The next line without its end, valid until the next call. Nothing after the last. Lines end
  /// in LF or CRLF, or in CR if the first bytes have only that.
  std::optional<std::string_view> next();

  /// The number of the line that next() last returned, from 1.
  std::uint64_t line() const { return line_; }
  const std::string& name() const { return input_.name(); }

 private:
  Input input_;
  std::string_view unread_;
  std::string joined_;
  std::uint64_t line_ = 0;
  bool ended_ = false;
  char line_end_ = '\n';
};

}  // namespace comove
