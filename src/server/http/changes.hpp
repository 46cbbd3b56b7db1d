// What the requests that change views, books, rules and destinations share.
#pragma once

#include <boost/json/object.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "http/message.hpp"
#include "users/rights.hpp"

namespace comove::http {

inline bool only_reads(const Request& request) {
  return request.method() == Verb::get || request.method() == Verb::head;
}

/// The id that a thing of this name has if it is the caller's.
std::string own_id(const users::Caller& who, std::string_view name);
/// The id that the caller means by a name or an id.
std::string id_meant(const users::Caller& who, std::string_view name);

/// Throws Error unless that is a name or an id. `kind` is such as "view".
void require_name(std::string_view kind, std::string_view name);

/// A request's If-Match, If-None-Match and Seen-Revision.
class Preconditions {
 public:
  Preconditions() = default;
  /// Throws Error if they are malformed.
  explicit Preconditions(const Request& request);

  /// `revision` is 0 if there is no such thing.
  bool hold(std::uint64_t revision) const;

  bool only_creates() const { return only_creates_; }
  /// The catalog's revision before the caller sent the request.
  std::optional<std::uint64_t> seen() const { return seen_; }

 private:
  std::vector<std::string> if_match_;
  bool only_creates_ = false;
  std::optional<std::uint64_t> seen_;
};

/// JSON whose ETag is that revision.
Response tagged(const boost::json::object& fields, std::uint64_t revision,
                Status status = Status::ok);
Response no_content();
Response changed(std::string_view kind, std::string_view name);
Response overtaken();
Response only_readable(std::string_view kind, std::string_view name);
Response too_often(std::string_view limit, std::string_view reason);
Response undecided();
Response cut_off();
Response catalog_full();

}  // namespace comove::http
