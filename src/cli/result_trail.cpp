#include "cli/result_trail.hpp"

#include <cmath>
#include <ranges>
#include <thread>

#include "base/error.hpp"
#include "cli/collection.hpp"

namespace comove::cli {
namespace {

namespace json = boost::json;

/// The publisher that is asked may be a little behind the one whose stream had the result.
constexpr int kMostWaits = 15;
constexpr Duration kWait = 200ms;

std::int64_t version_of(const json::value& mark) { return mark.at(0).as_int64(); }

json::array mark_of(const json::object& result) {
  const json::value* stages = result.if_contains("stages_ms");
  const double decided_ms = stages != nullptr ? stages->at("decided").to_number<double>() : 0;
  return {result.at("version"), cell_of(result, "digest").c_str(), std::llround(decided_ms * 100)};
}

/// The part that only a restore changes.
std::string identity_in(const std::string& log) { return log.substr(0, log.find('-')); }

/// For a result that history does not give. Only a restore voids one, and retention does not.
std::optional<bool> is_only_out_of_sight(const json::value& mark, const std::string& log,
                                         const Publishers::Answer& range) {
  if (!range.is_ok()) return {};
  if (!log.empty() && identity_in(cell_of(range.body, "log")) == identity_in(log)) return true;
  const json::value& first = range.body.at("first");
  return range.body.at("deleted_before").as_bool() &&
         (first.is_null() || version_of(mark) < first.as_int64());
}

/// Nothing if no publisher can say. `waits` counts those for versions that history has yet to
/// reach.
std::optional<bool> stands(const json::value& mark, Publishers& publishers, const std::string& view,
                           const std::string& log, int& waits) {
  const std::string version = std::to_string(version_of(mark));
  const Publishers::Request request{.path = "/v1/results",
                                    .query = {{"view", view}, {"from", version}, {"to", version}}};
  while (true) {
    const Publishers::Answer answer = publishers.ask(request);
    if (!answer.is_ok() && answer.may_pass) return {};
    // The stream tells of a view that is gone.
    if (!answer.is_ok()) return true;
    if (const json::array& results = answer.body.at("results").as_array(); !results.empty()) {
      return mark_of(results[0].as_object()) == mark;
    }
    const json::value& cause = answer.body.at("gaps").at(0).at("cause");
    if (cause == "deleted" || cause == "view not in force") {
      return is_only_out_of_sight(mark, log,
                                  publishers.ask({.path = "/v1/range", .query = {{"view", view}}}));
    }
    if (cause != "not yet" || ++waits > kMostWaits) return false;
    std::this_thread::sleep_for(kWait);
  }
}

}  // namespace

ResultTrail::ResultTrail(json::array marks, std::string log)
    : marks_(std::move(marks)), log_(std::move(log)) {
  for (const json::value& mark : marks_) std::ignore = version_of(mark);
}

void ResultTrail::add(const screen::Message& result) {
  marks_.emplace_back(mark_of(screen::head_of(result)));
  const std::int64_t newest = count(result.to);
  for (std::size_t next = marks_.size() - 1; next >= 2; --next) {
    const std::int64_t version = version_of(marks_[next]);
    if (version - version_of(marks_[next - 2]) <= newest - version) {
      marks_.erase(marks_.begin() + next - 1);
    }
  }
}

Version ResultTrail::newest() const {
  return marks_.empty() ? Version{} : to_version(version_of(marks_.back()));
}

void ResultTrail::drop_after(Version version) {
  while (!marks_.empty() && version_of(marks_.back()) > count(version)) marks_.pop_back();
}

ResultTrail::Verdict ResultTrail::check(Publishers& publishers, const std::string& view,
                                        const std::string& log) {
  if (!log.empty() && log == log_) return {};
  Verdict verdict;
  int waits = 0;
  for (const json::value& mark : marks_ | std::views::reverse) {
    const std::optional<bool> is_there = stands(mark, publishers, view, log_, waits);
    if (!is_there) return {.is_known = false};
    if (*is_there && !verdict.void_after) break;
    // The oldest mark is that of the first result.
    verdict.void_after = to_version(version_of(mark) - (*is_there ? 0 : 1));
    if (*is_there) break;
  }
  if (!verdict.void_after) log_ = log;
  return verdict;
}

}  // namespace comove::cli
