#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.hpp"
#include "comove/site.pb.h"

namespace comove {

/// For which version of the main log the quotes of one site counted. That is the version that they
/// counted for at the site, unless its prices came late.
class SiteVersions {
 public:
  /// A part that the main log stored, in that log's order. `counted` is the version that it counted
  /// for there, and `symbols` are those of its prices.
  void add(const wire::SitePart& part, Version counted, std::vector<std::string> symbols);

  /// For a quote that `arrived` at the site after its part of number `passed_up`, and counted for
  /// `version` there. Empty if the main log has not had its price, or retention has dropped the
  /// record that says when.
  std::optional<Version> find(Version version, std::int64_t passed_up, UnixNanos arrived,
                              std::string_view symbol) const;

 private:
  /// Parts of one version, in a row, that counted for the same version.
  struct Stretch {
    std::int64_t last_number = 0;
    Version counted;
    bool closes = false;
    /// Not kept once it closes, since it then has all symbols that no earlier stretch has.
    std::set<std::string, std::less<>> symbols;
  };

  /// A site seals a version twice if it loses its leader or the tail of its log in between.
  std::map<Version, std::vector<Stretch>> stretches_;
  std::int64_t last_number_ = 0;
  /// The number of the last part that the site is known to have forgotten.
  std::int64_t forgotten_until_ = 0;
};

}  // namespace comove
