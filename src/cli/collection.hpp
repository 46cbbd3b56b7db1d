#pragma once

#include <CLI/CLI.hpp>
#include <boost/json/object.hpp>
#include <functional>
#include <string>
#include <vector>

#include "cli/publishers.hpp"

/// What the commands for views, books, rules and destinations have in common.
namespace comove::cli {

/// Such as /v1/books/alpha for the `kind` book. Throws Error for a bad name.
std::string path_of(std::string_view kind, const std::string& name);

/// "Crédit (EU)" becomes Credit-EU, as on the screen. A label with no such name stays as it is.
std::string name_for(const std::string& label);

/// Sends a PUT or DELETE that is void if it arrives after a later request for the same thing.
/// Requests for different things save time by sharing `seen`, which starts empty.
Publishers::Answer send_in_order(Publishers& publishers, Publishers::Request request,
                                 std::string* seen = nullptr);

/// Changes what is at `path`, on the condition that it is still as it was just read. So a copy of
/// the request that a paused publisher takes later cannot undo a newer change.
boost::json::object overwrite(Publishers& publishers, const std::string& method,
                              const std::string& path, const boost::json::object& body);

/// Adds a subcommand that takes --cluster.
CLI::App& add_verb(CLI::App& command, const char* verb, const char* help,
                   std::function<void(Publishers&)> work);
void add_drop(CLI::App& command, const char* kind, const char* help);

/// A flag that may be repeated, and takes a list each time.
void add_shares(CLI::App& command, const char* flag, std::vector<std::string>& shares,
                const char* help);

using TableRow = std::vector<std::string>;

/// Adds `list`, which prints a table or lines of JSON.
void add_list(CLI::App& command, const char* kind, const char* help, const TableRow& headings,
              TableRow (*row_of)(const boost::json::object&));

/// Names the books that a list or an exposure has had to leave out.
void warn_of_lost(const boost::json::object& answer);

void print_table(const std::vector<TableRow>& rows);

/// A field as a table shows it, or "" if it is absent or null.
std::string cell_of(const boost::json::object& object, std::string_view field);

}  // namespace comove::cli
