#pragma once

#include <utility>

#include <boost/beast/http/message.hpp>
#include <boost/beast/http/string_body.hpp>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.hpp"

namespace comove::http {

using Field = boost::beast::http::field;
using Status = boost::beast::http::status;
using Verb = boost::beast::http::verb;
using Request = boost::beast::http::request<boost::beast::http::string_body>;
using Response = boost::beast::http::response<boost::beast::http::string_body>;

/// A request that is answered with an error status. A plain Error is answered with 400.
class Refusal : public Error {
 public:
  template <typename... Args>
  Refusal(Status status, fmt::format_string<Args...> format, Args&&... args)
      : Error(format, std::forward<Args>(args)...), status_(status) {}

  Status status() const { return status_; }

 private:
  Status status_;
};

Response make_response(Status status, std::string_view content_type, std::string body);
Response json_response(std::string body, Status status = Status::ok);
/// `cause` is for programs to act on, and may be empty.
Response error_response(Status status, std::string_view reason, std::string_view cause = {});
/// For a request that passes the limit of that name.
Response limit_response(Status status, std::string_view limit, std::string_view reason);

/// The parts of `text` between separators, without the spaces around them and without empty ones.
std::vector<std::string_view> split(std::string_view text, char separator);
/// The same for a list in a header, which may be spread over several lines.
std::vector<std::string_view> split(const Request& request, Field field, char separator);

/// A whole number from `low` to `high`. Throws Error, naming `what`, if the text is anything else.
std::int64_t parse_number(std::string_view what, std::string_view text, std::int64_t low,
                          std::int64_t high);

/// A request's path and parameters, percent-decoded. An absent parameter has empty text.
class Target {
 public:
  using Parameters = std::multimap<std::string, std::string, std::less<>>;

  /// Throws Error unless `text` is a well-formed address, which decodes to printable UTF-8.
  explicit Target(std::string_view text);

  std::string_view path() const { return path_; }
  const Parameters& parameters() const { return parameters_; }
  std::string_view text(std::string_view name) const;
  std::optional<std::int64_t> number(std::string_view name, std::int64_t low,
                                     std::int64_t high) const;

  /// Whether parameter `name` is `yes`. Throws Error unless it is that, `no` or absent.
  bool choice(std::string_view name, std::string_view no, std::string_view yes) const;

 private:
  std::string path_;
  Parameters parameters_;
};

}  // namespace comove::http
