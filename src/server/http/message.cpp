#include "http/message.hpp"

#include <algorithm>
#include <boost/url/parse.hpp>
#include <charconv>

#include "base/text.hpp"
#include "screen/json.hpp"

namespace comove::http {

Response make_response(Status status, std::string_view content_type, std::string body) {
  constexpr unsigned kHttp11 = 11;
  Response response{status, kHttp11, std::move(body)};
  response.set(Field::content_type, content_type);
  return response;
}

Response json_response(std::string body, Status status) {
  return make_response(status, "application/json", std::move(body));
}

Response error_response(Status status, std::string_view reason, std::string_view cause) {
  boost::json::object error{{"type", "error"}, {"reason", reason}};
  if (!cause.empty()) {
    error["cause"] = cause;
  }
  Response response = json_response(screen::compact(error), status);
  if (status == Status::unauthorized) {
    response.set(Field::www_authenticate, "Bearer");
  } else if (status == Status::upgrade_required) {
    response.set(Field::upgrade, "websocket");
    response.set(Field::connection, "upgrade");
  } else if (status == Status::service_unavailable) {
    response.set(Field::retry_after, "1");
  }
  return response;
}

Response limit_response(Status status, std::string_view limit, std::string_view reason) {
  const boost::json::object error{
      {"type", "error"}, {"reason", reason}, {"cause", "limit"}, {"limit", limit}};
  return json_response(screen::compact(error), status);
}

std::vector<std::string_view> split(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  while (!text.empty()) {
    const std::string_view part = text.substr(0, text.find(separator));
    text.remove_prefix(std::min(part.size() + 1, text.size()));
    if (const std::size_t first = part.find_first_not_of(" \t"); first != std::string_view::npos) {
      parts.push_back(part.substr(first, part.find_last_not_of(" \t") + 1 - first));
    }
  }
  return parts;
}

std::vector<std::string_view> split(const Request& request, Field field, char separator) {
  std::vector<std::string_view> parts;
  for (auto [line, end] = request.equal_range(field); line != end; ++line) {
    std::ranges::copy(split(line->value(), separator), std::back_inserter(parts));
  }
  return parts;
}

std::int64_t parse_number(std::string_view what, std::string_view text, std::int64_t low,
                          std::int64_t high) {
  std::int64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc{} || end != text.data() + text.size() || value < low || value > high) {
    throw Error("{} must be a whole number from {} to {}, not {}", what, low, high, text);
  }
  return value;
}

Target::Target(std::string_view text) {
  const auto url = boost::urls::parse_origin_form(text);
  if (!url) {
    throw Error("the address is malformed, or has a character that is not printable ASCII");
  }
  // Errors quote these, and bytes that are not text would spoil their JSON.
  const auto checked = [](std::string decoded) {
    if (!is_printable(decoded)) {
      throw Error("the address must decode to UTF-8 text with no control characters");
    }
    return decoded;
  };
  path_ = checked(url->path());
  for (const auto& parameter : url->params()) {
    if (parameter.key.empty() && !parameter.has_value) continue;  // As after a last `?` or `&`.
    parameters_.emplace(checked(parameter.key), checked(parameter.value));
  }
}

std::string_view Target::text(std::string_view name) const {
  const auto found = parameters_.find(name);
  return found != parameters_.end() ? std::string_view{found->second} : std::string_view{};
}

std::optional<std::int64_t> Target::number(std::string_view name, std::int64_t low,
                                           std::int64_t high) const {
  const std::string_view value = text(name);
  return value.empty() ? std::nullopt : std::optional{parse_number(name, value, low, high)};
}

bool Target::choice(std::string_view name, std::string_view no, std::string_view yes) const {
  const std::string_view value = text(name);
  if (!value.empty() && value != no && value != yes) {
    throw Error("{} must be {} or {}, not {}", name, no, yes, value);
  }
  return value == yes;
}

}  // namespace comove::http
