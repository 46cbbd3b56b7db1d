#include "http/changes.hpp"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "documents/documents.hpp"
#include "screen/json.hpp"
#include "users/keyring.hpp"
#include "wire/settings.hpp"

namespace comove::http {

std::string own_id(const users::Caller& who, std::string_view name) {
  if (who.name == users::kAnyone) return std::string{name};
  return fmt::format("{}{}{}", name, documents::kOwnerMark, who.name);
}

std::string id_meant(const users::Caller& who, std::string_view name) {
  return documents::name_of(name) == name ? own_id(who, name) : std::string{name};
}

void require_name(std::string_view kind, std::string_view name) {
  if (!wire::is_name(documents::name_of(name))) {
    throw Error("the name of a {} is 1 to 64 letters, digits, dots, dashes and underscores", kind);
  }
  if (const std::string_view own = documents::name_of(name); own == "." || own == "..") {
    throw Error("no URL can name a {} {}; choose another name", kind, own);
  }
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

Response overtaken() {
  return error_response(
      Status::precondition_failed,
      "another request may have come after your Seen-Revision; take a new one from /v1/views",
      "overtaken");
}

Response only_readable(std::string_view kind, std::string_view name) {
  return error_response(Status::forbidden,
                        fmt::format("you may read {} {}, but not change it", kind, name));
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

Response catalog_full() {
  return limit_response(Status::too_many_requests, "catalog",
                        "the cluster holds all the lists that it can; drop some views");
}

}  // namespace comove::http
