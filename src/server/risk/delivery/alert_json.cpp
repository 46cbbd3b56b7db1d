#include "risk/delivery/alert_json.hpp"

#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>
#include <utility>

#include "base/error.hpp"
#include "base/money.hpp"
#include "documents/documents.hpp"
#include "screen/json.hpp"

namespace comove::risk {
namespace {

namespace json = boost::json;
using screen::array_of;
using wire::Alert;
using KindName = std::pair<Alert::Kind, std::string_view>;

constexpr auto kKinds = std::to_array<KindName>({
    {Alert::PNL, "pnl"},
    {Alert::SHARE, "share"},
    {Alert::SENSITIVITY, "sensitivity"},
    {Alert::MOVE, "move"},
    {Alert::CROWD, "crowd"},
    {Alert::FORMED, "formed"},
    {Alert::GREW, "grew"},
    {Alert::BROKE_UP, "broke_up"},
    {Alert::ENDED, "ended"},
    {Alert::INTERRUPTED, "interrupted"},
    {Alert::RESUMED, "resumed"},
});

std::string time_of(absl::Time time, std::string_view seconds = "%S") {
  return absl::FormatTime(fmt::format("%FT%R:{}Z", seconds), time, absl::UTCTimeZone());
}

std::string time_of(std::int64_t version) { return time_of(absl::FromUnixSeconds(version)); }

/// Its size, such as 353,120 or 12.50.
std::string money(double amount) {
  const double size = std::abs(amount);
  return size < 100 ? fmt::format("{:.2f}", size) : money_text(size);
}

std::string group_in(const Alert& alert) {
  const std::int64_t more = std::int64_t{alert.size()} - alert.sample_size();
  return fmt::format("#{} ({}{})", alert.group(), fmt::join(alert.sample(), ", "),
                     more > 0 ? fmt::format(" and {} more", more) : "");
}

std::string loss_in(const Alert& alert) {
  std::string text =
      fmt::format("{} lost {} in {} step{}", documents::name_of(alert.book()), money(alert.value()),
                  alert.steps(), alert.steps() == 1 ? "" : "s");
  if (alert.has_deviations()) {
    text += fmt::format(", {:.1f} deviations", std::abs(alert.deviations()));
  }
  if (!alert.sample().empty()) text += fmt::format(", most on {}", fmt::join(alert.sample(), ", "));
  return text;
}

std::string text_of(const Alert& alert) {
  const std::string_view book = documents::name_of(alert.book());
  const double value = alert.value();
  const char* const against = alert.market_neutral() ? " against the market" : "";
  const bool is_outage = alert.id() != 0 && alert.rule().empty();
  switch (alert.kind()) {
    case Alert::PNL:
      return loss_in(alert);
    case Alert::SHARE:
      return fmt::format("{} holds {:.1f}% of {}", group_in(alert), 100 * value, book);
    case Alert::SENSITIVITY:
      return fmt::format("{} is sensitive to {}: {} for a {}{} of one standard deviation", book,
                         group_in(alert), money(value), value > 0 ? "fall" : "rise", against);
    case Alert::MOVE:
      return fmt::format("{} {}{} by {:.1f} standard deviations", group_in(alert),
                         value > 0 ? "rose" : "fell", against, std::abs(value));
    case Alert::CROWD:
      return fmt::format("{} is a new crowd of {}", group_in(alert), alert.size());
    case Alert::ENDED:
      return fmt::format("the {}{}{} from {} is over", is_outage ? "interruption" : "breach",
                         book.empty() ? "" : " of ", book, time_of(alert.since()));
    case Alert::INTERRUPTED:
      return fmt::format("{} may miss alerts{}{} from {} on: {}",
                         is_outage ? "your rules" : "the rule", book.empty() ? "" : " about ", book,
                         time_of(alert.version()), alert.reason());
    case Alert::RESUMED:
      return fmt::format("{} checked again, after an interruption from {}",
                         is_outage ? "your rules are" : "the rule is", time_of(alert.since()));
    case Alert::BROKE_UP:
      return group_in(alert) + " broke up";
    default:
      return fmt::format("{} {}", group_in(alert), name_of(alert.kind()));
  }
}

void add_group(const Alert& alert, json::object& fields) {
  if (alert.kind() != Alert::PNL || alert.size() != 0) {
    fields["group"] = alert.group();
    fields["size"] = alert.size();
  }
  fields["sample"] = array_of(alert.sample());
  json::array& members = fields["members"].emplace_array();
  for (const auto name : absl::StrSplit(alert.members(), '\n', absl::SkipEmpty())) {
    members.emplace_back(std::string_view{name.data(), name.size()});
  }
}

void add_figures(const Alert& alert, json::object& fields) {
  const auto rounded = [](double value) { return screen::rounded(value, 6); };
  if (alert.kind() != Alert::CROWD) fields["value"] = rounded(alert.value());
  fields["above"] = alert.above();
  if (alert.has_usual_days()) fields["usual_days"] = alert.usual_days();
  if (alert.kind() != Alert::PNL) {
    fields["other_groups"] = array_of(alert.other_groups());
    return;
  }
  fields["steps"] = alert.steps();
  if (alert.has_deviations()) fields["deviations"] = rounded(alert.deviations());
  fields["member_gains"] = array_of(alert.member_gains(), rounded);
  if (alert.size() != 0) fields["group_gain"] = rounded(alert.group_gain());
}

}  // namespace

std::string_view name_of(Alert::Kind kind) {
  const auto* found = std::ranges::find(kKinds, kind, &KindName::first);
  return found != kKinds.end() ? found->second : "unknown";
}

Alert::Kind parse_alert_kind(std::string_view word) {
  const auto* found = std::ranges::find(kKinds, word, &KindName::second);
  if (found != kKinds.end()) return found->first;
  throw Error("a kind must be one of {}", fmt::join(std::views::values(kKinds), ", "));
}

json::object describe_alert(const Alert& alert) {
  json::object fields;
  if (alert.id() != 0) {
    fields["id"] = alert.id();
    fields["time"] = time_of(absl::FromUnixMicros(static_cast<std::int64_t>(alert.id())), "%E3S");
    fields["rule"] = documents::name_of(alert.rule());
    fields["owner"] = alert.owner();
  }
  fields["kind"] = name_of(alert.kind());
  fields["view"] = alert.view();
  fields["version"] = alert.version();
  if (!alert.book().empty()) fields["book"] = alert.book();
  switch (alert.kind()) {
    case Alert::INTERRUPTED:
      fields["reason"] = alert.reason();
      break;
    case Alert::ENDED:
      if (alert.group() != 0) fields["group"] = alert.group();
      [[fallthrough]];
    case Alert::RESUMED:
      fields["since"] = alert.since();
      break;
    case Alert::FORMED:
    case Alert::GREW:
    case Alert::BROKE_UP:
      add_group(alert, fields);
      break;
    default:
      add_group(alert, fields);
      add_figures(alert, fields);
  }
  fields["text"] = text_of(alert);
  return fields;
}

}  // namespace comove::risk
