#pragma once

#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "base/quote_source.hpp"
#include "feeding/followed_input.hpp"
#include "files/quote_stream.hpp"

namespace comove::feeding {

/// The number that a row starts with, or 0, and the rest of the row.
std::pair<std::uint64_t, std::string_view> leading_number(std::string_view row);

/// The quotes of a pipe or of a growing file, in the order of its rows, each as soon as its row is
/// whole. Unlike those of other sources, their times may step back.
class FollowedFile : public QuoteSource {
 public:
  /// `keep_waiting` is asked while there is nothing to read. When it says no, the source ends. With
  /// `is_numbered`, the first column holds a rising number for each row's quote.
  FollowedFile(const std::filesystem::path& path, const ReadOptions& options,
               FollowedInput::KeepWaiting keep_waiting, bool is_numbered = false);

  std::span<const Quote> next() override;
  std::span<const std::string> symbols() const override { return stream_.symbols(); }
  std::span<const ShareSplit> splits() const override { return stream_.splits(); }

  /// Those of the last block's quotes, if the rows have numbers.
  std::span<const std::uint64_t> numbers() const { return numbers_; }
  Duration bar_delay() const { return stream_.bar_delay(); }
  const ReadReport& report() const { return stream_.report(); }

 private:
  void take_number(std::string_view row, std::uint64_t line, std::size_t quotes);

  FollowedInput input_;
  QuoteStream stream_;
  bool has_ended_ = false;

  std::uint64_t first_number_ = 0;
  std::uint64_t last_number_ = 0;
  std::vector<std::uint64_t> numbers_;
};

}  // namespace comove::feeding
