#include "http/changes.hpp"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <utility>

#include "documents/documents.hpp"
#include "http/access.hpp"
#include "risk/books/book.hpp"
#include "screen/json.hpp"
#include "users/keyring.hpp"
#include "users/view_rights.hpp"
#include "wire/settings.hpp"

namespace comove::http {
namespace {

void require_name(std::string_view kind, std::string_view name) {
  if (!wire::is_name(documents::name_of(name))) {
    throw Error("the name of a {} is 1 to 64 letters, digits, dots, dashes and underscores", kind);
  }
  if (const std::string_view own = documents::name_of(name); own == "." || own == "..") {
    throw Error("no URL can name a {} {}; choose another name", kind, own);
  }
}

users::Thing thing_in(const Call& call, const wire::CatalogEntry& entry) {
  if (call.kind == KeyKind::kBook) return risk::BookHead(entry).thing();
  if (call.kind == KeyKind::kView) {
    if (const lists::Definition list = lists::definition_in(&entry)) return users::thing_of(*list);
  }
  // Whoever may clear away a leaver's books may do so with the rules too.
  return {users::Thing::Kind::kBook, std::string{owner_in(call.id)}};
}

}  // namespace

std::string own_id(const users::Caller& who, std::string_view name) {
  if (who.name == users::kAnyone) return std::string{name};
  return fmt::format("{}{}{}", name, documents::kOwnerMark, who.name);
}

std::string id_meant(const users::Caller& who, std::string_view name) {
  const std::string_view bare = documents::name_of(name);
  if (bare == name) return own_id(who, name);
  // What was made before the cluster was secured has no owner in its id.
  return std::string{owner_in(name) == users::kAnyone ? bare : name};
}

std::string_view owner_in(std::string_view id) {
  const std::size_t mark = id.find(documents::kOwnerMark);
  return mark != std::string_view::npos ? id.substr(mark + 1) : users::kAnyone;
}

bool still_holds(const users::Registry& registry, users::Caller who) {
  return !who.is_in_doubt && registry.confirm(who) && !who.is_in_doubt;
}

Preconditions::Preconditions(const Request& request)
    : only_creates_(request.count(Field::if_none_match) > 0) {
  for (std::string_view tag : split(request, Field::if_match, ',')) {
    if (tag.starts_with('"')) tag.remove_prefix(1);
    if (tag.ends_with('"')) tag.remove_suffix(1);
    if_match_.emplace_back(tag);
  }
  if (only_creates_ && (request[Field::if_none_match] != "*" || request.method() != Verb::put)) {
    throw Error("If-None-Match goes with a PUT, and must be *");
  }
  if (const auto seen = request.find("Seen-Revision");
      seen != request.end() && !absl::SimpleAtoi(std::string{seen->value()}, &seen_.emplace())) {
    throw Error("Seen-Revision must be the revision that /v1/views gives");
  }
}

bool Preconditions::hold(std::uint64_t revision) const {
  if (revision == 0) return if_match_.empty();
  const auto fits = [&](const auto& tag) { return tag == "*" || tag == std::to_string(revision); };
  return !only_creates_ && (if_match_.empty() || std::ranges::any_of(if_match_, fits));
}

Call::Call(const Request& request, users::Caller caller, KeyKind of, std::string_view asked)
    : who(std::move(caller)),
      kind(of),
      name(asked),
      id(kind == KeyKind::kDestination ? name : id_meant(who, name)),
      key(prefix_of(kind) + id),
      is_delete(request.method() == Verb::delete_),
      body_bytes(request.body().size()) {
  if (only_reads(request)) return;
  const bool is_owned = kind != KeyKind::kDestination;
  require(who, is_owned ? users::Action::kCreate : users::Action::kOperate);
  require_name(noun(), is_owned || documents::name_of(name) == name ? name : "");
  preconditions = Preconditions{request};
}

std::string_view Call::noun() const { return std::string_view{key}.substr(0, key.find('/')); }

bool Call::is_own() const { return id == own_id(who, documents::name_of(name)); }

std::optional<Response> Call::refusal_by(const Catalog& catalog) const {
  const wire::CatalogEntry* entry = catalog.find(key);
  if (entry == nullptr || kind == KeyKind::kDestination) return std::nullopt;
  const users::Thing thing = thing_in(*this, *entry);
  if (users::may(who, users::Action::kManage, thing)) return std::nullopt;
  if (kind != KeyKind::kRule && users::may(who, users::Action::kRead, thing)) {
    return only_readable(noun(), name);
  }
  if (is_delete) return no_content();
  return kind == KeyKind::kView ? no_such_view(name) : no_such(noun(), name);
}

Response tagged(const boost::json::object& fields, std::uint64_t revision, Status status) {
  Response response = json_response(screen::compact(fields), status);
  response.set(Field::etag, fmt::format("\"{}\"", revision));
  return response;
}

Response no_content() {
  Response response;
  response.result(Status::no_content);
  return response;
}

Response changed(std::string_view kind, std::string_view name) {
  return error_response(Status::precondition_failed,
                        fmt::format("{} {} is not as you expect; read it again", kind, name),
                        "changed");
}

Response overtaken(std::uint64_t revision) {
  return adding("revision", revision,
                error_response(Status::precondition_failed,
                               "another request may have come after your Seen-Revision; send yours "
                               "again with this revision",
                               "overtaken"));
}

Response adding(std::string_view field, boost::json::value value, const Response& refusal) {
  boost::json::object fields = boost::json::parse(refusal.body()).as_object();
  fields[field] = std::move(value);
  return json_response(screen::compact(fields), refusal.result());
}

Response no_such(std::string_view kind, std::string_view name) {
  return error_response(Status::not_found,
                        fmt::format("there is no {0} {1}; /v1/{0}s lists them", kind, name),
                        fmt::format("no such {}", kind));
}

Response only_readable(std::string_view kind, std::string_view name) {
  return error_response(Status::forbidden,
                        fmt::format("you may read {} {}, but not change it", kind, name));
}

Response no_such_view(std::string_view view) {
  return error_response(
      Status::not_found,
      fmt::format("there is no view {}; /v1/cluster and /v1/views list the views", view),
      "no such view");
}

Response too_often(std::string_view limit, std::string_view reason) {
  Response response = limit_response(Status::too_many_requests, limit, reason);
  response.set(Field::retry_after, "1");
  return response;
}

Response undecided() {
  return error_response(Status::service_unavailable,
                        "the log has not confirmed the change, which may or may not have been "
                        "made; send it again");
}

Response cut_off() {
  return error_response(Status::service_unavailable,
                        "this publisher cannot reach most gateways; try another");
}

Response catalog_full(std::string_view kind) {
  return limit_response(Status::too_many_requests, "catalog",
                        fmt::format("the cluster holds all the {}s that it can; drop some", kind));
}

}  // namespace comove::http
