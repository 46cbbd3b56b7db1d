#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "client/feed.hpp"
#include "files/read_options.hpp"

/// A line has traded prices or adjusted ones. Once an input has shown which, the log keeps that. A
/// log in format 7 does not, so a note in the line's cursor says it too: in a bookmark, after a
/// topic's offsets, or by itself.
namespace comove::feeding {

/// Empty for no kind.
std::string prices_note(std::optional<PriceKind> kind);
std::optional<PriceKind> prices_in(std::string_view cursor);
/// What comes before the note.
std::string_view before_prices(std::string_view cursor);

/// The kind of one run's prices.
class LinePrices {
 public:
  /// `feed` must outlive this. It waits until the line is open.
  explicit LinePrices(Feed& feed);

  /// Takes what the input has shown so far, ahead of its next quotes. Throws Error if the line has
  /// the other kind.
  void join(std::optional<PriceKind> input);
  std::optional<PriceKind> kind() const { return kind_; }

 private:
  Feed& feed_;
  std::optional<PriceKind> kind_;
};

}  // namespace comove::feeding
