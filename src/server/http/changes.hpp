// What the requests that change views, books, rules and destinations share.
#pragma once

#include <boost/json/object.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.hpp"
#include "http/message.hpp"
#include "users/registry.hpp"

namespace comove::http {

inline bool only_reads(const Request& request) {
  return request.method() == Verb::get || request.method() == Verb::head;
}

/// The id that a thing of this name has if it is the caller's.
std::string own_id(const users::Caller& who, std::string_view name);
/// The id that the caller means by a name or an id.
std::string id_meant(const users::Caller& who, std::string_view name);

/// The owner of the thing with that id.
std::string_view owner_in(std::string_view id);

/// Whether the credential held beyond doubt when the request came, and does so now. A caller who
/// came in doubt may read nothing private, so an answer would deny what is there.
bool still_holds(const users::Registry& registry, users::Caller who);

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

/// A request about one view, book, rule or destination.
struct Call {
  /// Throws Refusal or Error if it is a change that this caller could make to no such thing.
  Call(const Request& request, users::Caller caller, KeyKind of, std::string_view asked);

  /// Such as "book".
  std::string_view noun() const;
  bool is_own() const;
  /// The answer, if the thing is there and the caller may not manage it.
  std::optional<Response> refusal_by(const Catalog& catalog) const;

  users::Caller who;
  KeyKind kind;
  /// As the request has it, and then the thing's id and key.
  std::string name;
  std::string id;
  std::string key;
  Preconditions preconditions;
  bool is_delete;
  std::size_t body_bytes;
};

/// JSON whose ETag is that revision.
Response tagged(const boost::json::object& fields, std::uint64_t revision,
                Status status = Status::ok);
Response no_content();
Response changed(std::string_view kind, std::string_view name);
Response overtaken(std::uint64_t revision);
/// The same refusal, with one more field in its body.
Response adding(std::string_view field, boost::json::value value, const Response& refusal);
/// `kind` is such as "book".
Response no_such(std::string_view kind, std::string_view name);
Response only_readable(std::string_view kind, std::string_view name);
Response no_such_view(std::string_view view);
Response too_often(std::string_view limit, std::string_view reason);
Response undecided();
Response cut_off();
Response catalog_full(std::string_view kind);

}  // namespace comove::http
