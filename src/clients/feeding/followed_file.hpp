#pragma once

#include "base/quote_source.hpp"
#include "feeding/followed_input.hpp"
#include "files/quote_stream.hpp"

namespace comove::feeding {

/// The quotes of a pipe or of a growing file, in the order of its rows, each as soon as its row is
/// whole. Unlike those of other sources, their times may step back.
class FollowedFile : public QuoteSource {
 public:
  /// `keep_waiting` is asked while there is nothing to read. When it says no, the source ends.
  FollowedFile(const std::filesystem::path& path, const ReadOptions& options,
               std::function<bool()> keep_waiting)
      : input_(path, std::move(keep_waiting)), stream_(input_.name(), options) {}

  std::span<const Quote> next() override {
    while (!has_ended_) {
      const std::optional<std::string_view> bytes = input_.read();
      has_ended_ = !bytes || bytes->empty();
      // The last row of a pipe needs no line end, but a row that is still being written is left.
      if (!bytes) break;
      const std::span<const Quote> quotes = has_ended_ ? stream_.finish() : stream_.add(*bytes);
      if (!quotes.empty()) return quotes;
    }
    return {};
  }

  std::span<const std::string> symbols() const override { return stream_.symbols(); }
  const ReadReport& report() const { return stream_.report(); }

 private:
  FollowedInput input_;
  QuoteStream stream_;
  bool has_ended_ = false;
};

}  // namespace comove::feeding
