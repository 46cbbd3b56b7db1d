#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.hpp"
#include "comove/record.pb.h"

namespace comove {

/// Each view's newest results, and the rule by which they reach their final form.
///
///     early --its GraphReport--> whole
///       |
///       +--a later version becomes whole, too many are early, or its view goes--> graph missing
///
/// An early result has only its groups. The log holds it as an `early_result`, which retention
/// treats like quotes, and this book keeps it until it is logged again as a `result`. So a view's
/// final results lie in the log in the order of their versions, and all early ones are later.
class ResultTable {
 public:
  /// Results never change, so copies of the book and queries in progress share them.
  using Shared = std::shared_ptr<const wire::Result>;

  struct View {
    Shared last_final;         ///< Null if there is none.
    std::deque<Shared> early;  ///< Oldest first.
  };

  ResultTable() = default;
  explicit ResultTable(const wire::LedgerState& state);
  void save(wire::LedgerState& state) const;

  /// Takes a record that holds a result or an early one.
  void apply(const wire::Record& record);

  const std::map<std::string, View, std::less<>>& views() const { return views_; }
  const View& view(std::string_view name) const;

  /// The version of a view's newest result in any form, and of its newest final one. 0 for none.
  Version last(std::string_view name) const;
  Version last_final(std::string_view name) const;
  Version last_whole(std::string_view name) const { return newest_whole(view(name)); }

  /// What it adds to a checkpoint.
  std::size_t bytes() const;
  /// Throws Error if the settings add a view, and there is no room for its results. Each byte is
  /// counted `weight` times, as in Ledger::set_weight().
  void require_room(const wire::Settings& present, const wire::Settings& proposed,
                    std::size_t weight = 1) const;

  /// The records that put the view's next result into the log.
  std::vector<wire::Record> records_for(wire::Result result) const;

  /// The records that make the report's version whole. None unless its result is early.
  std::vector<wire::Record> records_for(const wire::GraphReport& report) const;

  /// The records that go before new settings: no judge reports on a view that those remove.
  std::vector<wire::Record> records_for(const wire::Settings& settings) const;

 private:
  static Version newest_whole(const View& view);
  /// Gives up waiting for the graphs of the versions before `version`.
  static std::vector<wire::Record> give_up_before(const View& view, std::int64_t version);

  std::map<std::string, View, std::less<>> views_;
};

}  // namespace comove
