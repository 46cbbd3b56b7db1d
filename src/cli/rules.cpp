// The commands for alert rules, and for where their alerts go.
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <memory>

#include "cli/collection.hpp"
#include "cli/commands.hpp"
#include "cli/saved_text.hpp"
#include "files/lists/symbol_list.hpp"
#include "screen/json.hpp"

namespace comove::cli {
namespace {

namespace json = boost::json;
using Words = std::vector<std::string>;

/// The subcommand `put`, whose flags are the fields of a body.
class Put {
 public:
  Put(CLI::App& command, const char* kind, const char* help)
      : sub_(add_verb(command, "put", help, [kind, name = name_, body = body_](Publishers& to) {
          const json::object saved = overwrite(to, "PUT", path_of(kind, *name), *body);
          fmt::print("Saved {} {}.\n", kind, cell_of(saved, "name"));
          if (const std::string unmatched = cell_of(saved, "unmatched"); !unmatched.empty()) {
            fmt::print("No instrument matches {}\n", unmatched);
          }
        })) {
    sub_.add_option("name", *name_, "Its name")->required();
  }

  template <typename Given>
  CLI::Option* add(const char* flag, const char* field, const char* help, auto convert) {
    return sub_.add_option_function<Given>(
        flag, [=, body = body_](const Given& given) { (*body)[field] = convert(given); }, help);
  }

  CLI::Option* add_text(const char* flag, const char* field, const char* help) {
    return add<std::string>(flag, field, help, std::identity{});
  }

  void add_words(const char* flag, const char* field, const char* help) {
    add<Words>(flag, field, help, [](const Words& words) { return screen::array_of(words); })
        ->delimiter(',')
        ->allow_extra_args(false);
  }

 private:
  std::shared_ptr<std::string> name_ = std::make_shared<std::string>();
  std::shared_ptr<json::object> body_ = std::make_shared<json::object>();
  CLI::App& sub_;
};

std::string condition_of(const json::object& rule) {
  if (rule.contains("events")) return cell_of(rule, "events");
  if (rule.contains("size")) return "crowd of " + cell_of(rule, "size");
  const std::string limit = rule.contains("deviations")
                                ? cell_of(rule, "deviations") + " deviations"
                                : cell_of(rule, "above");
  const std::string steps =
      rule.contains("steps") ? " in " + cell_of(rule, "steps") + " steps" : "";
  return cell_of(rule, "when") + " above " + limit + steps;
}

TableRow rule_row(const json::object& rule) {
  return {cell_of(rule, "id"),   cell_of(rule, "view"), condition_of(rule),
          cell_of(rule, "book"), cell_of(rule, "to"),   cell_of(rule, "symbols")};
}

TableRow destination_row(const json::object& destination) {
  TableRow row;
  for (const char* field : {"name", "kind", "url", "waiting", "error"}) {
    row.push_back(cell_of(destination, field));
  }
  return row;
}

}  // namespace

void add_rules(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("rules", "List, put or drop the rules that raise alerts");
  add_list(command, "rule", "Your rules", {"rule", "view", "when", "book", "to", "symbols"},
           rule_row);
  Put put{command, "rule", "Create or replace a rule"};
  put.add_text("--when", "when", "pnl, share, sensitivity, move, crowd or event")->required();
  put.add<double>("--above", "above", "The limit: a fraction, money or standard deviations",
                  std::identity{});
  put.add<double>("--deviations", "deviations", "For pnl: a limit in deviations, and not in money",
                  std::identity{});
  put.add<int>("--steps", "steps", "For pnl: the steps that count [30, or 10 with --deviations]",
               std::identity{});
  put.add<int>("--size", "size", "For crowd: the fewest members", std::identity{});
  put.add_text("--book", "book",
               "The book to check [each that you may read], or whose names to watch");
  put.add_text("--view", "view", "The view [the first]");
  put.add<std::string>(
      "--symbols", "symbols", "Only groups with one of these",
      [](const auto& list) { return screen::array_of(parse_symbol_list(list).symbols); });
  put.add_words("--events", "events", "Of formed, grew and broke_up [all]");
  put.add_words("--to", "to", "Destinations, beside the inbox");
  add_drop(command, "rule", "Delete a rule. Its alerts stay");
}

void add_destinations(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("destinations", "List, put or drop where alerts can go");
  add_list(command, "destination", "The destinations, and for an operator their state",
           {"destination", "kind", "url", "waiting", "error"}, destination_row);
  Put put{command, "destination", "Create or replace a destination, as an operator"};
  put.add_text("--kind", "kind", "webhook or alertmanager")->required();
  put.add_text("--url", "url", "Its address")->required();
  const auto read_secret = [](const std::string& path) {
    return std::string{absl::StripAsciiWhitespace(read_saved_text(path))};
  };
  put.add<std::string>("--secret-file", "secret", "A file with the secret that signs a webhook",
                       read_secret);
  put.add<std::string>("--second-secret-file", "second_secret",
                       "Another that signs too, while the secret is being changed", read_secret);
  add_drop(command, "destination", "Delete a destination");
}

}  // namespace comove::cli
