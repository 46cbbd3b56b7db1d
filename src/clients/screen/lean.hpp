#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <string>
#include <string_view>

#include "screen/listing.hpp"
#include "screen/message.hpp"

/// The lean stream, whose results give their groups as edits of the result before. See spec/api.md.
namespace comove::screen {

/// Reads messages, and turns the groups of lean results into the text that a whole result would
/// have had.
///
/// It remembers its last few answers. So thousands of connections on one thread can share one, and
/// each distinct message is then parsed once, while any difference between messages still shows.
class Expander {
 public:
  /// One result's groups, whole.
  struct Groups {
    /// Its text is ready for Message::groups.
    Listing listing;
    std::uint64_t hash = 0;
  };
  using GroupsPtr = std::shared_ptr<const Groups>;

  /// As decode().
  Message read(std::string_view text);

  /// `base` is null for a result that has none. Throws Error if `sent` does not fit it.
  GroupsPtr expand(const GroupsPtr& base, std::string_view sent);

 private:
  /// Enough for one view at two versions, each both whole and lean, from two publishers.
  static constexpr std::size_t kRemembered = 8;

  /// A message up to its groups. Results that were written in one millisecond have the same.
  struct Head {
    std::string text;
    Message message;
  };

  struct Answer {
    GroupsPtr base;
    std::string sent;
    GroupsPtr whole;
  };

  /// Newest first.
  std::deque<Head> heads_;
  std::deque<Answer> answers_;
};

/// Reads the messages of one lean connection.
class LeanReader {
 public:
  /// `expander` outlives this.
  explicit LeanReader(Expander& expander) : expander_(&expander) {}

  /// As decode(), but a result's groups are whole, and valid until the next result is read.
  /// Throws Error if the connection must be given up.
  Message read(std::string_view text);

  /// Of the last result, or 0.
  Version version() const { return version_; }

 private:
  Expander* expander_;
  Version version_;
  Expander::GroupsPtr groups_;
};

}  // namespace comove::screen
