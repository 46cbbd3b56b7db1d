#include "cli/collection.hpp"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "base/error.hpp"
#include "cli/saved_text.hpp"
#include "cluster/cluster_file.hpp"
#include "screen/json.hpp"
#include "users/shares.hpp"
#include "wire/settings.hpp"

namespace comove::cli {
namespace {

namespace json = boost::json;

constexpr unsigned kNotFound = 404;
constexpr unsigned kChanged = 412;
/// How often a change starts again because another came between its reading and its writing.
constexpr int kMaxRaces = 200;

/// Asks for no more than a change needs, which is the revision.
Publishers::Answer look_up(Publishers& publishers, const std::string& path) {
  Publishers::Request request{.path = path};
  if (path.starts_with("/v1/books/")) request.query["brief"] = "true";
  return publishers.ask(request);
}

}  // namespace

std::string path_of(std::string_view kind, const std::string& name) {
  if (!wire::is_name(name.substr(0, name.find('@')))) {
    throw Error("the name of a {} is 1 to 64 letters, digits, dots, dashes and underscores, not {}",
                kind, name);
  }
  return fmt::format("/v1/{}s/{}", kind, name);
}

std::string name_for(const std::string& label) {
  const std::string plain = in_ascii(label);
  if (absl::StrContains(plain, '?')) return label;
  const auto marks = absl::ByAnyChar(R"( !"#$%&'()*+,/:;<=>@[\]^`{|}~)");
  return absl::StrJoin(absl::StrSplit(plain, marks, absl::SkipEmpty()), "-");
}

Publishers::Answer send_in_order(Publishers& publishers, Publishers::Request request,
                                 std::string* seen) {
  std::string own;
  std::string& revision = seen != nullptr ? *seen : own;
  for (int races = 0;; ++races) {
    if (revision.empty()) {
      Publishers::Answer listing = publishers.ask({.path = "/v1/views", .query = {{"limit", "1"}}});
      if (!listing.is_ok()) return listing;
      revision = cell_of(listing.body, "revision");
    }
    request.headers["Seen-Revision"] = revision;
    Publishers::Answer answer = publishers.ask(request);
    if (answer.status != kChanged || answer.body["cause"] != "overtaken") return answer;
    answer.may_pass = true;
    revision = answer.body.contains("revision") ? cell_of(answer.body, "revision") : "";
    if (races == kMaxRaces) return answer;
  }
}

json::object overwrite(Publishers& publishers, const std::string& method, const std::string& path,
                       const json::object& body) {
  Publishers::Request request{.method = method, .path = path};
  if (!body.empty()) request.body = screen::compact(body);
  // A busy book is never still as it was read.
  if (path.starts_with("/v1/books/")) return send_in_order(publishers, request).value();
  for (int races = 0;; ++races) {
    const Publishers::Answer present = look_up(publishers, path);
    if (present.status == kNotFound && method == "DELETE") {
      // It voids any earlier request that is still on its way.
      request.headers = {{"If-Match", "\"0\""}};
    } else if (present.status == kNotFound && method == "PUT") {
      request.headers = {{"If-None-Match", "*"}};
    } else {
      request.headers = {{"If-Match", '"' + cell_of(present.value(), "revision") + '"'}};
    }
    const Publishers::Answer answer = send_in_order(publishers, request);
    if (answer.status != kChanged || races == kMaxRaces) return answer.value();
  }
}

CLI::App& add_verb(CLI::App& command, const char* verb, const char* help,
                   std::function<void(Publishers&)> work) {
  const auto file = std::make_shared<std::string>();
  CLI::App& sub = *command.require_subcommand(1)->add_subcommand(verb, help);
  sub.add_option("--cluster", *file, "The cluster file")->required();
  return *sub.callback([file, work = std::move(work)] {
    const Cluster cluster = load_cluster(*file);
    Publishers publishers{cluster};
    work(publishers);
  });
}

void add_drop(CLI::App& command, const char* kind, const char* help) {
  const auto name = std::make_shared<std::string>();
  CLI::App& sub = add_verb(command, "drop", help, [=](Publishers& publishers) {
    const std::string path = path_of(kind, *name);
    if (look_up(publishers, path).status == kNotFound) {
      return fmt::print("There is no {} {} to drop.\n", kind, *name);
    }
    overwrite(publishers, "DELETE", path, {});
    fmt::print("Dropped {}.\n", *name);
  });
  sub.add_option("name", *name, "Its name or id")->required();
}

void add_shares(CLI::App& command, const char* flag, std::vector<std::string>& shares,
                const char* help) {
  const auto take = [&shares, flag](const std::vector<std::string>& lists) {
    shares = users::shares_in(fmt::to_string(fmt::join(lists, ",")));
    if (shares.size() < lists.size())
      throw Error("each {} starts with user:, token: or team:, or is everyone", flag);
  };
  command.add_option_function<std::vector<std::string>>(flag, take, help)->allow_extra_args(false);
}

void add_list(CLI::App& command, const char* kind, const char* help, const TableRow& headings,
              TableRow (*row_of)(const json::object&)) {
  const auto as_json = std::make_shared<bool>();
  CLI::App& sub = add_verb(command, "list", help, [=](Publishers& publishers) {
    const std::string plural = fmt::format("{}s", kind);
    const Publishers::Answer answer = publishers.ask({.path = "/v1/" + plural});
    std::vector<TableRow> rows{headings};
    for (const json::value& each : answer.value().at(plural).as_array()) {
      if (*as_json) fmt::print("{}\n", screen::compact(each));
      rows.push_back(row_of(each.as_object()));
    }
    if (!*as_json) print_table(rows);
    warn_of_lost(answer.value());
  });
  sub.add_flag("--json", *as_json, "Print each as a line of JSON");
}

void warn_of_lost(const json::object& answer) {
  const json::value* lost = answer.if_contains("lost");
  if (lost == nullptr) return;
  for (const json::value& book : lost->as_array()) {
    spdlog::warn(
        "this leaves out book {}, as the log no longer has those positions; `books put` gives it "
        "new ones",
        cell_of(book.as_object(), "id"));
  }
}

void print_table(const std::vector<TableRow>& rows) {
  std::vector<std::string> lines(rows.size());
  for (std::size_t column = 0; column < rows[0].size(); ++column) {
    std::size_t width = 0;
    for (const TableRow& row : rows) width = std::max(width, row[column].size());
    const bool has_figures = std::all_of(rows.begin() + 1, rows.end(), [&](const TableRow& row) {
      return row[column].find_first_not_of("0123456789,.-%") == std::string::npos;
    });
    for (std::size_t at = 0; at < rows.size(); ++at) {
      lines[at] += has_figures ? fmt::format("{:>{}}  ", rows[at][column], width)
                               : fmt::format("{:{}}  ", rows[at][column], width);
    }
  }
  for (const std::string& line : lines) {
    fmt::print("{}\n", line.substr(0, line.find_last_not_of(' ') + 1));
  }
}

std::string cell_of(const json::object& object, std::string_view field) {
  const json::value* value = object.if_contains(field);
  if (value == nullptr || value->is_null()) return "";
  if (value->is_string()) return std::string{value->get_string()};
  if (!value->is_array()) return screen::compact(*value);
  std::vector<std::string_view> words;
  for (const json::value& word : value->get_array()) words.emplace_back(word.as_string());
  return fmt::to_string(fmt::join(words, ","));
}

}  // namespace comove::cli
