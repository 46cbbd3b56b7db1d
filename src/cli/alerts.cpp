// The commands for the inbox, and for a day's report.
#include <absl/time/clock.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <set>

#include "base/error.hpp"
#include "base/money.hpp"
#include "cli/collection.hpp"
#include "cli/commands.hpp"
#include "cli/version_flag.hpp"
#include "cluster/cluster_file.hpp"
#include "screen/json.hpp"

namespace comove::cli {
namespace {

namespace json = boost::json;
using Query = std::map<std::string, std::string>;

constexpr const char* kInbox = "/v1/inbox";
constexpr std::size_t kMostInOnePage = 5000;

/// In this machine's zone.
std::string time_of(const json::value& version) {
  return absl::FormatTime("%F %T", absl::FromUnixSeconds(version.as_int64()),
                          absl::LocalTimeZone());
}

CLI::Option* add_parameter(CLI::App& command, const std::string& name,
                           const std::shared_ptr<Query>& query, const char* help) {
  return command.add_option_function<std::string>(
      "--" + name, [name, query](const std::string& value) { (*query)[name] = value; }, help);
}

void add_filters(CLI::App& command, const std::shared_ptr<Query>& query) {
  add_parameter(command, "kind", query, "Only these kinds, such as pnl,crowd");
  add_parameter(command, "rule", query, "Only this rule's");
  add_parameter(command, "book", query, "Only those about this book");
  add_parameter(command, "view", query, "Only this view's");
  add_parameter(command, "state", query, "Only these of open, acknowledged and snoozed");
  add_parameter(command, "from", query, "From this time on")->transform(second_or_time());
  add_parameter(command, "to", query, "Up to this time")->transform(second_or_time());
  add_parameter(command, "burst", query, "Only those of this burst");
  command.add_flag_callback(
      "--lasts", [query] { (*query)["lasts"] = "true"; }, "Only those that have not ended");
}

TableRow alert_row(const json::object& alert) {
  std::string end = alert.at("lasts") == true ? "lasts" : "";
  if (const json::value* ended = alert.if_contains("ended")) end = time_of(*ended);
  std::string text = cell_of(alert, "text");
  if (const json::value* burst = alert.if_contains("together"); burst && burst->at("count") != 1) {
    text = fmt::format("{} in burst {}, last: {}", burst->at("count").as_int64(),
                       cell_of(alert, "burst"), text);
  }
  return {cell_of(alert, "id"),    time_of(alert.at("version")),
          cell_of(alert, "state"), end,
          cell_of(alert, "rule"),  text};
}

void print_alerts(const json::array& alerts) {
  std::vector<TableRow> rows{{"id", "time", "state", "ended", "rule", "alert"}};
  for (const json::value& alert : alerts) rows.push_back(alert_row(alert.as_object()));
  print_table(rows);
}

void add_listing(CLI::App& command) {
  struct Flags {
    std::size_t limit = 50;
    bool json = false;
  };
  const auto query = std::make_shared<Query>();
  const auto flags = std::make_shared<Flags>();
  CLI::App& sub = add_verb(command, "list", "Your alerts, newest first", [=](Publishers& from) {
    json::array alerts;
    json::object page;
    do {
      (*query)["limit"] = std::to_string(std::min(flags->limit - alerts.size(), kMostInOnePage));
      page = from.ask({.path = kInbox, .query = *query}).value();
      for (json::value& alert : page.at("alerts").as_array()) alerts.push_back(std::move(alert));
      (*query)["before"] = cell_of(page, "next");
    } while (alerts.size() < flags->limit && !page.at("next").is_null());
    if (flags->json) {
      for (const json::value& alert : alerts) fmt::print("{}\n", screen::compact(alert));
      return;
    }
    print_alerts(alerts);
    fmt::print("{} match, and {} are open in all.{}\n", cell_of(page, "count"),
               cell_of(page, "open"),
               page.at("next").is_null() ? "" : " For more, add --before " + cell_of(page, "next"));
  });
  add_filters(sub, query);
  add_parameter(sub, "before", query, "Only those before this id");
  sub.add_flag_callback(
      "--grouped", [query] { (*query)["grouped"] = "true"; }, "One line for each burst");
  sub.add_option("--limit", flags->limit, "The most to show")
      ->capture_default_str()
      ->check(CLI::PositiveNumber);
  sub.add_flag("--json", flags->json, "Print each as a line of JSON");
}

/// Returns the subcommand. `body` has the state that it gives.
CLI::App& add_marking(CLI::App& command, const char* verb, const char* help,
                      const std::shared_ptr<json::object>& body) {
  const auto query = std::make_shared<Query>();
  const auto ids = std::make_shared<std::vector<std::int64_t>>();
  const auto all = std::make_shared<bool>();
  CLI::App& sub = add_verb(command, verb, help, [=](Publishers& publishers) {
    if (!ids->empty()) {
      (*body)["ids"] = screen::array_of(*ids);
    } else if (*all || !query->empty()) {
      const auto newest = publishers.ask({.path = kInbox, .query = {{"limit", "1"}}});
      (*body)["through"] = newest.value().at("last");
    } else {
      throw Error("give ids, a filter such as --book, or --all");
    }
    const Publishers::Answer answer = send_in_order(
        publishers,
        {.method = "PATCH", .path = kInbox, .query = *query, .body = screen::compact(*body)});
    const std::int64_t count = answer.value().at("count").as_int64();
    fmt::print("Marked {} as {}; {} are open.\n", count, cell_of(*body, "state"),
               cell_of(answer.value(), "open"));
    if (std::cmp_less(count, std::set(ids->begin(), ids->end()).size())) {
      throw Error("the other ids are of no alert in your inbox, or do not pass the filters");
    }
  });
  CLI::Option* named = sub.add_option("id", *ids, "The alerts' ids");
  sub.add_flag("--all", *all, "All that there are now")->excludes(named);
  add_filters(sub, query);
  return sub;
}

std::string first_of(const json::array& things, std::size_t most, const auto& name_of) {
  std::string text;
  for (std::size_t at = 0; at < std::min(most, things.size()); ++at) {
    text += (at > 0 ? " " : "") + name_of(things[at]);
  }
  return things.size() > most ? text + " ..." : text;
}

void print_report(const json::object& report) {
  constexpr std::size_t kNames = 6;
  const auto plain = [](const json::value& name) { return std::string{name.as_string()}; };
  const auto money = [](const json::value& thing, std::string_view field) {
    return money_text(thing.at(field).to_number<double>());
  };
  fmt::print("From {} to {}\n", time_of(report.at("from")), time_of(report.at("to")));
  for (const json::value& note : report.at("notes").as_array())
    fmt::print("Note: {}\n", plain(note));
  fmt::print("\nAlerts\n");
  print_alerts(report.at("alerts").as_array());

  std::vector<TableRow> rows{{"book", "gain", "overnight", "gross", "largest moves"}};
  for (const json::value& book : report.at("books").as_array()) {
    rows.push_back({plain(book.at("id")), money(book, "gain"), money(book, "overnight"),
                    money(book, "gross"),
                    first_of(book.at("names").as_array(), kNames,
                             [&](const json::value& name) { return plain(name.at("symbol")); })});
  }
  fmt::print("\nGains and losses, worst first\n");
  print_table(rows);

  rows = {{"group", "size", "correlation", "usual", "members"}};
  for (const json::value& each : report.at("groups").as_array()) {
    const json::object& group = each.as_object();
    const json::array& members = group.at("members").as_array();
    rows.push_back({cell_of(group, "id"), std::to_string(members.size()),
                    cell_of(group, "mean_correlation"), cell_of(group, "usual_correlation"),
                    first_of(members, kNames, plain)});
  }
  fmt::print("\nThe last groups of {}\n", cell_of(report, "view"));
  print_table(rows);

  rows = {{"time", "group", "event", "size", "members"}};
  for (const json::value& each : report.at("events").as_array()) {
    const json::object& event = each.as_object();
    rows.push_back({time_of(event.at("version")), cell_of(event, "id"), cell_of(event, "kind"),
                    cell_of(event, "size"),
                    first_of(event.at("sample").as_array(), kNames, plain)});
  }
  fmt::print("\nEvents\n");
  print_table(rows);
}

}  // namespace

void add_alerts(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("alerts", "List, acknowledge or snooze your alerts");
  const auto marking = [](const char* state) {
    return std::make_shared<json::object>(json::object{{"state", state}});
  };
  add_listing(command);
  add_marking(command, "acknowledge", "Mark alerts as dealt with", marking("acknowledged"));
  add_marking(command, "reopen", "Mark alerts as open again", marking("open"));
  const auto snoozed = marking("snoozed");
  CLI::App& length = *add_marking(command, "snooze", "Put alerts aside for a time", snoozed)
                          .add_option_group("length");
  length.require_option(1);
  length
      .add_option_function<std::int64_t>(
          "--until", [snoozed](std::int64_t until) { (*snoozed)["until"] = until; },
          "When they are open again")
      ->transform(second_or_time());
  length
      .add_option_function<int>(
          "--minutes",
          [snoozed](int minutes) {
            (*snoozed)["until"] = absl::ToUnixSeconds(absl::Now() + absl::Minutes(minutes));
          },
          "For how long")
      ->check(CLI::PositiveNumber);
}

void add_report(CLI::App& app) {
  struct Flags {
    std::string cluster;
    std::string day;
    bool csv = false;
    bool json = false;
  };
  const auto flags = std::make_shared<Flags>();
  const auto query = std::make_shared<Query>();
  CLI::App& command = *app.add_subcommand("report", "Print a day's alerts, losses and groups");
  command.add_option("--cluster", flags->cluster, "The cluster file")->required();
  command.add_option("--day", flags->day, "Such as 2022-02-11, in this machine's zone [today]");
  add_parameter(command, "view", query, "Whose groups [the first]");
  CLI::Option* csv = command.add_flag("--csv", flags->csv, "Print one table for a spreadsheet");
  command.add_flag("--json", flags->json, "Print JSON")->excludes(csv);
  command.callback([=] {
    const absl::TimeZone zone = absl::LocalTimeZone();
    absl::CivilDay day = absl::ToCivilDay(absl::Now(), zone);
    if (!flags->day.empty() &&
        (!absl::ParseCivilTime(flags->day, &day) || absl::FormatCivilTime(day) != flags->day)) {
      throw Error("--day must be a date such as 2022-02-11");
    }
    (*query)["from"] = std::to_string(absl::ToUnixSeconds(absl::FromCivil(day, zone)));
    (*query)["to"] = std::to_string(absl::ToUnixSeconds(absl::FromCivil(day + 1, zone)));
    if (flags->csv) (*query)["format"] = "csv";
    const Cluster cluster = load_cluster(flags->cluster);
    const auto answer = Publishers{cluster}.ask({.path = "/v1/report", .query = *query});
    const json::object& report = answer.value();
    if (flags->csv) return fmt::print("{}", answer.text);
    flags->json ? fmt::print("{}\n", screen::compact(report)) : print_report(report);
  });
}

}  // namespace comove::cli
