#pragma once

#include <sys/types.h>

#include <functional>
#include <string>
#include <string_view>

namespace comove::cli {

/// The whole lines of a pipe, or of a file that is still being written. A file that is replaced,
/// rewritten or cut short is read again from its start, with a warning unless it was replaced. Each
/// call throws Error if it cannot read.
class GrowingLines {
 public:
  /// A longer line may be given without its middle.
  static constexpr std::size_t kLongestLine = 4096;

  /// "-" is standard input. With `ends`, a file is read only as far as it goes.
  GrowingLines(std::string path, bool ends);
  GrowingLines(GrowingLines&&) = delete;
  ~GrowingLines();

  /// Waits a moment for lines, and gives all that are there, with their numbers. Returns false at
  /// the end.
  bool read(const std::function<void(std::string_view line, std::size_t number)>& take);

  /// What has come of the next line.
  const std::string& rest() const { return rest_; }

 private:
  void open();
  bool still_has(const std::string& bytes, off_t offset) const;
  bool is_rewritten() const;
  bool is_replaced() const;

  std::string path_;
  bool ends_;
  int file_ = -1;
  bool is_regular_ = false;
  std::string rest_;
  /// How far the file has been read, and its first and last bytes before there.
  off_t offset_ = 0;
  std::string first_;
  std::string last_;
  std::size_t lines_ = 0;
};

}  // namespace comove::cli
