// Checks one version's groups against the reference. Standard input is what `comove export graph`
// prints. The argument is a JSON file: {"groups": [[SYMBOL...]...], "plants": [[SYMBOL...]...]}.
#include <fmt/format.h>

#include <algorithm>
#include <boost/json.hpp>
#include <fstream>
#include <iostream>
#include <map>

#include "graph/dimacs.hpp"
#include "reference.hpp"

namespace comove::bench {
namespace {

namespace json = boost::json;
using Vertices = std::map<std::string, Vertex>;

/// Fills `vertices` from the comments "c v NUMBER SYMBOL".
Graph read_named_graph(Vertices& vertices) {
  std::string line;
  return read_dimacs("standard input", [&]() -> std::optional<std::string_view> {
    if (!std::getline(std::cin, line)) return std::nullopt;
    if (line.starts_with("c v ")) {
      vertices[line.substr(line.find(' ', 4) + 1)] = std::stoul(line.substr(4)) - 1;
    }
    return line;
  });
}

Groups to_vertices(const json::value& lists, const Vertices& vertices) {
  Groups groups;
  for (const auto& symbols : json::value_to<std::vector<std::vector<std::string>>>(lists)) {
    Clique& group = groups.emplace_back();
    for (const std::string& symbol : symbols) group.push_back(vertices.at(symbol));
    std::ranges::sort(group);
  }
  return groups;
}

void run(const std::string& path, const Reference& reference) {
  std::ifstream file(path);
  const json::value claim = json::parse(file);
  Vertices vertices;
  const Graph graph = read_named_graph(vertices);
  json::array ranks;
  for (const RankCheck& check : check_ranks(graph, to_vertices(claim.at("groups"), vertices),
                                            to_vertices(claim.at("plants"), vertices), reference)) {
    ranks.push_back({{"size", check.size}, {"best", check.best}, {"exact", check.exact}});
  }
  fmt::print("{}\n", json::serialize(ranks));
}

}  // namespace
}  // namespace comove::bench

int main(int argc, char** argv) try {
  std::ios::sync_with_stdio(false);
  std::string path;
  comove::bench::Reference reference;
  CLI::App app("Compares each group with the largest clique that the earlier groups leave.");
  app.add_option("groups", path, "A JSON file")->required()->check(CLI::ExistingFile);
  reference.add_options(app);
  CLI11_PARSE(app, argc, argv);
  comove::bench::run(path, reference);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
