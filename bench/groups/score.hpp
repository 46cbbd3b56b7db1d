#pragma once

#include <boost/json/object.hpp>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "comove/result.pb.h"
#include "groups/rules.hpp"
#include "market.hpp"
#include "reference.hpp"

namespace comove::bench {

/// A version's groups, with the names that they were given.
struct Published {
  Groups groups;
  wire::Result result;
};

/// The figures of one farm over a run. journal/figures/farm.md explains each.
class Score {
 public:
  void mean(const std::string& name, double value);
  void count(const std::string& name, double value = 1);

  void add_steadiness(const Published& before, const Published& now);
  void add_checks(const std::vector<RankCheck>& checks);

  /// `clique` is the largest known within the plant. Returns whether it ranks and is not shown.
  bool add_plant(const Plant& plant, const Clique& clique, const Published& now);

  boost::json::object to_json() const;

 private:
  /// What is known of a planted group from earlier versions.
  struct Watch {
    /// Versions in a row at which it ranked and was not shown.
    int missed = 0;
    /// The group that showed it at the last version, and that group's id.
    Clique shown;
    std::uint64_t id = 0;
  };

  std::map<std::string, std::pair<double, int>> means_;
  std::map<std::string, double> counts_;
  std::map<std::size_t, Watch> watches_;
  /// For each time that a planted group came on the screen, the versions that it had missed.
  std::vector<int> waits_;
};

}  // namespace comove::bench
