// A list view in JSON, as a PUT gives it and a GET shows it.
#pragma once

#include <boost/json/object.hpp>
#include <string_view>

#include "comove/catalog.pb.h"
#include "comove/list_view.pb.h"

namespace comove::http {

struct ViewBody {
  /// It has no name or owner.
  wire::ListView list;
  bool states_shares = false;
};

/// Throws Error, naming the field, unless `text` is such a body.
ViewBody parse_view(std::string_view text);

/// All but its symbols. `entry` is the one that holds it.
boost::json::object describe_view(const wire::ListView& list, const wire::CatalogEntry& entry,
                                  const wire::Settings& settings);

}  // namespace comove::http
