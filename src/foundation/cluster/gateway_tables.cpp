#include "cluster/gateway_tables.hpp"

#include <toml++/toml.h>

#include <set>
#include <sstream>
#include <string>
#include <string_view>

#include "base/error.hpp"
#include "cluster/cluster_file.hpp"
#include "cluster/small_file.hpp"

namespace comove {
namespace {

namespace fs = std::filesystem;

/// It also keeps `up --port` from taking the file for its own, and moving the gateways.
constexpr std::string_view kNote =
    "# The log knows where its gateways are. Change them only with `comove gateways`.";

/// The numbers, from 1, of the lines that the tables of one log's gateways take up.
std::set<std::size_t> find_gateway_lines(const std::string& text, const std::string& site) {
  std::set<std::size_t> lines;
  const toml::table document = toml::parse(text);
  for (const toml::node& node : *document["nodes"].as_array()) {
    const toml::table& table = *node.as_table();
    if (table.is_inline()) throw Error("write each of the nodes as a [[nodes]] table");
    if (table["role"] != to_string(RoleKind::kGateway)) continue;
    if (table["site"].value_or(std::string()) != site) continue;
    for (const auto& [key, value] : table) {
      for (auto line = table.source().begin.line; line <= value.source().end.line; ++line) {
        lines.insert(line);
      }
    }
  }
  return lines;
}

std::string with_gateways(const std::string& text, const std::vector<NodeSpec>& gateways) {
  const std::set<std::size_t> old_lines = find_gateway_lines(text, gateways.front().site);
  std::istringstream input(text);
  std::string result;
  std::size_t number = 0;
  for (std::string line; std::getline(input, line);) {
    if (++number == *old_lines.begin())
      result += fmt::format("{}{}", kNote, format_nodes(gateways));
    const bool parts_old_tables =
        line.empty() && old_lines.contains(number - 1) && old_lines.contains(number + 1);
    const bool is_old_note = line.starts_with(kNote) && old_lines.contains(number + 1);
    if (old_lines.contains(number) || parts_old_tables || is_old_note) continue;
    result += line + '\n';
  }
  return result;
}

}  // namespace

void rewrite_gateways(const fs::path& file, const std::vector<NodeSpec>& gateways) try {
  const std::string text = with_gateways(read_small_file(file), gateways);
  parse_cluster(text, file);
  write_small_file(fs::canonical(file), text, Readers::kEveryone);
} catch (const Error& error) {
  throw Error("cannot put these gateways into the cluster file: {}", error.what());
}

void add_site(const fs::path& file, const Site& site, const std::vector<NodeSpec>& gateways) try {
  std::istringstream input(read_small_file(file));
  const std::size_t format_line = toml::parse(input.str())["format"].node()->source().begin.line;
  std::string text;
  std::size_t number = 0;
  for (std::string line; std::getline(input, line);) {
    text += ++number == format_line ? fmt::format("format = {}", kClusterFormatWithSites) : line;
    text += '\n';
  }
  text += format_site(site) + format_nodes(gateways);
  parse_cluster(text, file);
  write_small_file(fs::canonical(file), text, Readers::kEveryone);
} catch (const Error& error) {
  throw Error("cannot put this site into the cluster file: {}", error.what());
}

}  // namespace comove
