#pragma once

#include <boost/json/array.hpp>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <string>
#include <string_view>

#include "screen/message.hpp"

/// The lean stream, whose results give their groups as edits of the result before. See docs/api.md.
namespace comove::screen {

/// The edits that turn one list of names into another. They are right for any two lists, and short
/// if both are sorted.
template <typename Names>
boost::json::array edits(const Names& from, const Names& to) {
  boost::json::array list;
  const auto extend_run = [&](std::int64_t sign) {
    if (list.empty() || list.back().is_string() || list.back().get_int64() * sign < 0) {
      list.emplace_back(0);
    }
    list.back().get_int64() += sign;
  };
  auto old = from.begin();
  for (const std::string& name : to) {
    for (; old != from.end() && *old < name; ++old) extend_run(-1);
    if (old != from.end() && *old == name) {
      extend_run(1);
      ++old;
    } else {
      list.emplace_back(name);
    }
  }
  return list;
}

/// Turns the groups of lean results into the text that a whole result would have had.
///
/// It remembers its last few answers. So thousands of connections on one thread can share one, and
/// each distinct message is then parsed once, while any difference between messages still shows.
class Expander {
 public:
  /// One result's groups, whole.
  struct Groups {
    /// The list as a whole result would write it, ready for Message::groups.
    std::string text;
    boost::json::array parsed;
  };
  using GroupsPtr = std::shared_ptr<const Groups>;

  /// `base` is null for a result that has none. Throws Error if `sent` does not fit it.
  GroupsPtr expand(const GroupsPtr& base, std::string_view sent);

 private:
  /// Enough for every view at two versions, each both whole and lean.
  static constexpr std::size_t kRemembered = 32;

  struct Answer {
    GroupsPtr base;
    std::string sent;
    GroupsPtr whole;
  };

  /// Newest first.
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

 private:
  Expander* expander_;
  Version version_;
  Expander::GroupsPtr groups_;
};

}  // namespace comove::screen
