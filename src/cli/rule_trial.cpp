#include "cli/rule_trial.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <ranges>
#include <utility>

#include "base/error.hpp"
#include "cli/amount.hpp"
#include "cli/positions_file.hpp"
#include "cli/saved_text.hpp"
#include "comove/step.pb.h"
#include "events/detector.hpp"
#include "risk/delivery/alert_json.hpp"
#include "risk/json.hpp"
#include "screen/json.hpp"
#include "view/digest.hpp"
#include "wire/members.hpp"

namespace comove::cli {
namespace {

constexpr int kMostNamed = 5;
/// So many groups are remembered, and so many listings of each.
constexpr std::size_t kMostGroups = 1024;
constexpr std::size_t kMostListings = 2 * events::kEventLookbackSteps;

using NamedBooks = std::map<std::string, PositionValues>;

/// Nothing in a file with just these three columns is a title or a total, so every row counts.
/// Empty for any other file.
std::optional<NamedBooks> read_plain(const std::string& text, const std::string& path) {
  const Row lines = rows_of(absl::StrReplaceAll(text, {{"\ufeff", ""}, {"\r", ""}}));
  if (lines.empty()) return std::nullopt;
  const Cells headings = cells_of(absl::AsciiStrToLower(std::string{trimmed(lines[0])}), ",");
  const auto column = [&](std::string_view name) {
    return static_cast<std::size_t>(std::ranges::find(headings, name) - headings.begin());
  };
  const std::size_t book = column("book");
  const std::size_t symbol = column("symbol");
  const std::size_t value = column("value");
  if (headings.size() != 3 || std::max({book, symbol, value}) == 3) return std::nullopt;
  NamedBooks books;
  for (std::size_t line = 1; line < lines.size(); ++line) {
    if (trimmed(lines[line]).empty()) continue;
    const Cells cells = cells_of(trimmed(lines[line]), ",");
    const auto amount = cells.size() == 3 ? Amount{cells[value]}.value('.') : std::nullopt;
    if (!amount || cells[book].empty() || cells[symbol].empty()) {
      throw Error("{}: line {} is not a book, a symbol and a value", path, line + 1);
    }
    books[cells[book]][cells[symbol]] += *amount;
  }
  return books;
}

NamedBooks books_in(const std::string& path) {
  const std::string text = read_saved_text(path);
  PositionFlags flags;
  flags.no_totals = true;
  std::optional<NamedBooks> books = read_plain(text, path);
  try {
    if (!books) books = parse_books(text, path, flags);
  } catch (const Error& error) {
    throw Error(
        "{}. Those flags are of `comove books`; here, give just the columns book,symbol,value",
        error.what());
  }
  if (books->empty()) throw Error("{} has no positions", path);
  return *std::move(books);
}

risk::PositionsPtr positions_of(PositionValues values) {
  const auto kept = std::make_shared<std::pair<PositionValues, risk::Positions>>();
  kept->first = std::move(values);
  for (const auto& [symbol, value] : kept->first) {
    if (value != 0) kept->second.push_back({symbol_key(symbol), value, symbol});
  }
  std::ranges::sort(kept->second, {}, &risk::Position::key);
  return {kept, &kept->second};
}

}  // namespace

RuleTrial::RuleTrial(const std::string& rule, const std::string& books_file)
    : rule_(risk::parse_rule(rule)) {
  if (!rule_.view().empty()) throw Error("leave view out of --rule, and choose it with --view");
  for (const std::string& symbol : rule_.symbols()) watched_.push_back(symbol_key(symbol));
  if (books_file.empty()) {
    if (risk::is_about_book(rule_) || !rule_.book().empty()) {
      throw Error("this rule needs positions; give a file of book,symbol,value with --books");
    }
    subjects_.push_back({rule_});
    return;
  }
  for (auto& [name, values] : books_in(books_file)) {
    if (!name.empty() && !rule_.book().empty() && name != rule_.book()) continue;
    Subject& subject = subjects_.emplace_back(Subject{rule_, {positions_of(std::move(values))}});
    if (!rule_.book().empty()) continue;
    subject.rule.set_book(name.empty() ? std::filesystem::path(books_file).stem().string() : name);
  }
  if (subjects_.empty()) throw Error("{} has no book {}", books_file, rule_.book());
  for (const Subject& subject : subjects_) {
    for (const risk::Position& position : *subject.book.positions) {
      unmatched_[position.symbol] += std::abs(position.value);
      gross_ += std::abs(position.value);
    }
  }
}

void RuleTrial::take(const wire::Step& step) {
  if (rule_.when() == wire::Rule::PNL) moves_.take(step);
  if (unmatched_.empty()) return;
  for (const auto* names : {&step.new_symbols(), &step.unslotted_symbols(), &step.gap_symbols()}) {
    for (const std::string& name : *names) unmatched_.erase(name);
  }
  for (const auto& change : step.reassigned()) unmatched_.erase(change.symbol());
}

void RuleTrial::warn_of_silence() const {
  for (const auto& [reason, times] : unchecked_) {
    fmt::print(stderr, "comove: the rule could not be checked {} of {} times: {}\n", times, checks_,
               reason);
  }
  if (unmatched_.empty()) return;
  std::vector<std::pair<std::string_view, double>> largest(unmatched_.begin(), unmatched_.end());
  std::ranges::sort(largest, {}, [](const auto& it) { return std::pair{-it.second, it.first}; });
  double gross = 0;
  for (const auto& [symbol, size] : largest) gross += size;
  fmt::print(stderr,
             "comove: no price ever moved for {} of the books' symbols, with {:.1f}% of the gross, "
             "such as {}\n",
             largest.size(), 100 * gross / gross_,
             fmt::join(largest | std::views::keys | std::views::take(kMostNamed), ", "));
}

void RuleTrial::take(const Tape& tape) {
  if (!risk::needs_history(rule_)) return;
  const risk::ReturnHistory* last = histories_.empty() ? nullptr : histories_.back().get();
  histories_.push_back(std::make_shared<risk::ReturnHistory>(tape, last, moves_));
}

void RuleTrial::remember_groups(const wire::Result& result) {
  const Version version = to_version(result.version());
  for (const wire::Group& group : result.groups()) {
    if (!group.has_trend()) continue;
    auto& [from, last] = listings_[group.id()];
    last = version;
    if (!from.empty() &&
        std::ranges::equal(wire::members_of(from.rbegin()->second), wire::members_of(group))) {
      continue;
    }
    (from[version] = group).clear_trend();
    if (from.size() > kMostListings) from.erase(from.begin());
  }
  while (listings_.size() > kMostGroups) {
    listings_.erase(
        std::ranges::min_element(listings_, {}, [](const auto& it) { return it.second.last; }));
  }
}

const wire::Group* RuleTrial::group_of(const events::Event& event) const {
  const auto found = listings_.find(event.group.id);
  if (found == listings_.end()) return nullptr;
  const auto later = found->second.from.upper_bound(event.listed_at);
  return later != found->second.from.begin() ? &std::prev(later)->second : nullptr;
}

std::string RuleTrial::check(const wire::Result& result, std::span<const events::Event> events,
                             bool json) {
  std::erase_if(histories_,
                [&](const auto& it) { return count(it->version()) < result.version(); });
  const risk::HistoryPtr history = histories_.empty() ? nullptr : histories_.front();
  if (risk::misfit_of(rule_, result, history.get())) {
    if (history) throw Error("the rule has more steps than the window; give a longer --window");
    throw Error("this window is too short for moves; lengthen it, or shorten the horizon");
  }
  if (rule_.when() == wire::Rule::EVENT) remember_groups(result);
  checker_.find_groups_by(std::bind_front(&RuleTrial::group_of, this));
  checker_.move_to(result, events, history);
  std::string lines;
  for (auto& [rule, book, state] : subjects_) {
    if (rule.view().empty()) rule.set_view(result.view());
    const risk::Verdict verdict = checker_.check(rule, watched_, book, state);
    const std::optional<risk::Reason>& reason = verdict.not_checked_because;
    ++checks_;
    if (reason && !reason->may_be_close()) ++unchecked_[reason->text];
    for (const wire::Alert& alert : verdict.alerts) {
      if (alert.kind() == wire::Alert::ENDED) continue;
      boost::json::object fields = risk::describe_alert(alert);
      fields.emplace("book", nullptr);
      const bool names_book = risk::is_about_book(rule) || rule.book().empty();
      lines += json ? screen::compact(fields)
                    : fmt::format("{:%FT%T}Z  {}{}", fmt::gmtime(std::time_t{alert.version()}),
                                  names_book ? "" : rule.book() + ": ",
                                  std::string_view{fields.at("text").get_string()});
      lines += '\n';
    }
  }
  return lines;
}

}  // namespace comove::cli
