#include "graph/dimacs.hpp"

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <iterator>
#include <limits>
#include <string>

#include "base/error.hpp"
#include "base/quote.hpp"
#include "base/quoted.hpp"

namespace comove {
namespace {

class Reader {
 public:
  explicit Reader(std::string_view name) : name_(name) {}

  void read(std::string_view line) {
    ++line_;
    rest_ = line;
    const std::string_view kind = word();
    if (kind == "e") {
      read_edge();
    } else if (kind == "p") {
      read_problem();
    } else if (!kind.empty() && !kind.starts_with('c') && kind != "n") {
      fail("a DIMACS line starts with c, p or e; is this a graph in DIMACS text format?");
    }
  }

  Graph finish() {
    if (!graph_) throw Error("{}: no 'p edge VERTICES EDGES' line; is it a DIMACS graph?", name_);
    // Some writers declare each edge twice and list it once.
    if (listed_ < declared_ && 2 * listed_ != declared_) {
      fail(fmt::format("ends after {} of its {} edges; is it cut short?", listed_, declared_));
    }
    return std::move(*graph_);
  }

 private:
  [[noreturn]] void fail(std::string_view cause) const {
    throw Error("{}:{}: {}", name_, line_, cause);
  }

  std::string_view word() {
    const auto is_blank = [](char c) { return c == ' ' || c == '\t' || c == '\r'; };
    const auto* const begin = std::ranges::find_if_not(rest_, is_blank);
    const auto* const end = std::find_if(begin, rest_.end(), is_blank);
    rest_ = {end, rest_.end()};
    return {begin, end};
  }

  std::uint64_t number(std::string_view what, std::uint64_t lowest, std::uint64_t highest) {
    const std::string_view text = word();
    std::uint64_t value = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
    if (error != std::errc{} || end != text.end() || value < lowest || value > highest) {
      fail(fmt::format("expected {} from {} to {}, found {}", what, lowest, highest,
                       in_quotes(text.substr(0, 30))));
    }
    return value;
  }

  void read_problem() {
    if (graph_) fail("a second p line; a file holds one graph");
    word();
    graph_.emplace(number("a number of vertices", 0, kMaxInstruments));
    declared_ = number("a number of edges", 0, std::numeric_limits<std::uint32_t>::max());
  }

  void read_edge() {
    if (!graph_) fail("an edge comes before the 'p edge VERTICES EDGES' line");
    const Vertex a = number("a vertex", 1, graph_->size()) - 1;
    const Vertex b = number("a vertex", 1, graph_->size()) - 1;
    ++listed_;
    if (a != b && !graph_->adjacent(a, b)) graph_->flip(a, b);
  }

  std::string_view name_;
  std::uint64_t line_ = 0;
  std::string_view rest_;
  std::optional<Graph> graph_;
  std::uint64_t declared_ = 0;
  std::uint64_t listed_ = 0;
};

}  // namespace

Graph read_dimacs(std::string_view name, const NextLine& next_line) {
  Reader reader(name);
  while (const auto line = next_line()) reader.read(*line);
  return reader.finish();
}

void write_dimacs(std::ostream& out, const Graph& graph) {
  out << fmt::format("p edge {} {}\n", graph.size(), graph.edges());
  std::string lines;
  for (Vertex a = 0; a < graph.size(); ++a) {
    lines.clear();
    for (Vertex b = a + 1; b < graph.size(); ++b) {
      if (graph.adjacent(a, b))
        fmt::format_to(std::back_inserter(lines), "e {} {}\n", a + 1, b + 1);
    }
    out << lines;
  }
}

}  // namespace comove
