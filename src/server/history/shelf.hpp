#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "history/spells.hpp"
#include "history/volumes.hpp"

namespace comove::history {

/// A period as far as it has been made.
struct Draft {
  /// Takes the result, unless it has come that far. None may have been left out.
  void add(const wire::Result& result);

  Version from;
  /// It has the results before this.
  Version next = from;
  Period period;
};

/// All periods of the index of groups: whole ones in files, and drafts in memory. It belongs to one
/// lane, and its calls block.
class Shelf {
 public:
  /// Call it before each job. False if IndexFiles::epoch() has grown, which drops all drafts.
  bool enter(std::uint64_t epoch);

  static std::optional<Period> load(const ViewFiles& files, Version period,
                                    Period::Symbols symbols);
  /// The draft has all of its period.
  void save(const ViewFiles& files, const Draft& draft);

  /// A whole period's events, as History gives them. Any lane may call these two.
  static std::optional<std::string> load_events(const ViewFiles& files, Version period);
  static void save_events(const ViewFiles& files, Version period, const std::string& json);

  /// The longest that there is, or null.
  std::shared_ptr<Draft> find_draft(const std::string& view, Version period) const;
  /// For a search that reads the period from the log. Other searches share it.
  std::shared_ptr<Draft> begin_draft(const std::string& view, Version period);

  /// Takes a list view's result as it comes. After one that is missing, it takes none until the
  /// next period starts, or another publisher's draft is copied.
  void hear(const std::string& view, const wire::Result& result, std::chrono::seconds step);
  /// The views of which hear() has had to leave out a result.
  std::set<std::string> take_behind() { return std::exchange(behind_, {}); }
  /// The view's results no longer come.
  void forget(const std::string& view) { live_.erase(view); }
  void forget_all();
  /// The drafts that hear() has completed, by view. They are yet to be saved.
  std::vector<std::pair<std::string, std::shared_ptr<Draft>>> take_completed() {
    return std::exchange(completed_, {});
  }

  /// The question that gets what another publisher has of the view, and this one lacks.
  /// `last` is its newest result.
  wire::IndexQuestion wants(const ViewFiles& files, Version before, Version last,
                            bool is_of_events) const;
  wire::IndexAnswer answer(const ViewFiles& files, const wire::IndexQuestion& question) const;
  /// Stores the answer's periods that end by `last`. With `is_heard`, hear() goes on from a draft.
  void copy(const ViewFiles& files, const wire::IndexAnswer& answer, Version last, bool is_heard);

 private:
  std::uint64_t epoch_ = 0;
  std::unordered_map<std::string, std::shared_ptr<Draft>> live_;
  std::vector<std::pair<std::string, std::shared_ptr<Draft>>> completed_;
  std::set<std::string> behind_;
  /// Those that searches have begun, and those that are about to be saved.
  std::map<std::pair<std::string, Version>, std::shared_ptr<Draft>> begun_;
};

}  // namespace comove::history
