// Books, rules and destinations in JSON. See docs/books-and-alerts.md. Each parser throws
// Error, naming the field, unless the text is such a body.
#pragma once

#include <boost/json/object.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "risk/books/book.hpp"
#include "risk/delivery/alert_json.hpp"

namespace comove::risk {

struct BookBody {
  std::optional<Values> positions;
  std::optional<std::vector<std::string>> shares;
};

BookBody parse_book(std::string_view text);
void require_position(std::string_view symbol, double value);
Values parse_positions(const boost::json::value& positions);

/// Its view and book are as the user wrote them, and it has no owner.
wire::Rule parse_rule(std::string_view text);
/// The fields that parse_rule() takes.
boost::json::object describe_rule(const wire::Rule& rule);

wire::Destination parse_destination(std::string_view text);
std::string_view name_of(wire::Destination::Kind kind);

}  // namespace comove::risk
