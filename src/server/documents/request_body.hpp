#pragma once

#include <boost/json/object.hpp>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace comove::documents {

/// A JSON object that a user has sent. Each call throws Error, naming the field, for a bad one.
class RequestBody {
 public:
  /// It is the body of `what`, such as "a view", and may have only these fields.
  RequestBody(std::string_view text, std::string_view what,
              std::initializer_list<std::string_view> fields, std::string_view example);

  /// These give null or nothing if the field is absent.
  const boost::json::value* find(std::string_view key) const { return fields_.if_contains(key); }
  std::string text(std::string_view key) const;
  std::optional<std::vector<std::string>> texts(std::string_view key) const;

 private:
  boost::json::object fields_;
};

}  // namespace comove::documents
