#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "files/json/json_fields.hpp"
#include "files/read_options.hpp"

namespace comove {

/// Of the levels of a book only the first is a quote, but in a list of trades each is one.
bool may_be_level(std::string_view path);

/// `bid` for `data.0.bid`.
std::string_view last_name_of(std::string_view path);

/// The part of a JSON message that is the quote: all of it, an object in it, or each item of a
/// list.
class JsonBody {
 public:
  /// The whole message.
  JsonBody() = default;
  /// From another's path().
  explicit JsonBody(std::string_view numbered);

  /// From a record whose paths number every item. Nothing if it has no price, or has prices in two
  /// places.
  static std::optional<JsonBody> find(JsonFields::Record record, const ReadOptions& options);

  /// The paths at which each item of a list is a quote, or holds some.
  const JsonFields::Lists& lists() const { return lists_; }

  /// The path that means the same field in every item: `data.p` for `data.0.p`.
  std::string in_each_item(std::string_view path) const;

  /// Such as `data.0.` for each item of a list.
  const std::string& path() const { return numbered_; }

  /// What the paths of the body's own fields start with.
  const std::string& stem() const { return stem_; }

  /// How much of a path leads to the innermost object that holds both its field and the body.
  std::size_t shared_with(std::string_view path) const;

 private:
  std::string numbered_;
  std::string stem_;
  JsonFields::Lists lists_;
};

}  // namespace comove
