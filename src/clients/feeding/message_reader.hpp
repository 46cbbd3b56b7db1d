#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "files/quote_stream.hpp"
#include "files/read_report.hpp"

namespace comove::feeding {

/// Reads messages that each hold whole rows of JSON or CSV, with the checks of a followed file.
class MessageReader {
 public:
  MessageReader(std::string name, ReadOptions options)
      : name_(std::move(name)), options_(std::move(options)) {}

  /// Valid until the next call. Throws Error with the offset if the message is bad, unless bad rows
  /// are to be skipped.
  std::span<const Quote> read(std::int64_t offset, std::string_view message);

  /// Whether any message has given a quote. The next two need that.
  bool has_quotes() const { return has_quotes_; }
  std::span<const std::string> symbols() const { return stream_->symbols(); }
  bool joins_rows() const { return stream_->joins_rows(); }

 private:
  std::span<const Quote> parse(std::string_view message);
  void note_skipped(std::int64_t offset, std::string_view why);

  std::string name_;
  ReadOptions options_;
  std::optional<QuoteStream> stream_;
  std::string text_;
  bool is_json_ = false;
  bool has_quotes_ = false;
  std::map<Skip, std::uint64_t> rows_skipped_;
  std::uint64_t skipped_ = 0;
};

}  // namespace comove::feeding
