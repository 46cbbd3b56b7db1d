#include "search/vertex_set.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "search/rows.hpp"

namespace comove {

VertexSet VertexSet::first(Vertex count, std::size_t words) {
  VertexSet set;
  set.words_.resize(words);
  std::fill_n(set.words_.begin(), count / 64, ~std::uint64_t{0});
  if (count % 64 != 0) set.words_[count / 64] = (std::uint64_t{1} << (count % 64)) - 1;
  return set;
}

void VertexSet::insert(std::span<const Vertex> vertices) {
  for (const Vertex v : vertices) insert(v);
}

void VertexSet::erase(std::span<const Vertex> vertices) {
  for (const Vertex v : vertices) erase(v);
}

void VertexSet::intersect(std::span<const std::uint64_t> row) {
  invariant(row.size() == words_.size(), "a vertex set is as wide as its graph");
  search::keep_common(words_.data(), row.data(), words_.size());
}

std::uint32_t VertexSet::count() const { return count_in(words_); }

std::uint32_t VertexSet::count_in(std::span<const std::uint64_t> row) const {
  invariant(row.size() == words_.size(), "a vertex set is as wide as its graph");
  return search::count_common(words_.data(), row.data(), words_.size());
}

std::vector<Vertex> VertexSet::members() const {
  std::vector<Vertex> members(count());
  auto next = members.begin();
  for_each_bit(words_, [&](Vertex v) { *next++ = v; });
  return members;
}

}  // namespace comove
