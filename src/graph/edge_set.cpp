#include "graph/edge_set.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/error.hpp"

namespace comove {
namespace {

static_assert(std::endian::native == std::endian::little, "bitmaps are copied from words");

constexpr std::size_t kMaxNumberBytes = 3;

constexpr std::size_t bitmap_bytes(Vertex row) { return (row + 7) / 8; }

char* write_number(char* out, std::uint32_t number) {
  for (; number >= 0x80; number >>= 7) *out++ = static_cast<char>(number | 0x80);
  *out++ = static_cast<char>(number);
  return out;
}

void append_number(std::string& bytes, std::uint32_t number) {
  char digits[5];
  bytes.append(digits, write_number(digits, number));
}

}  // namespace

void EdgeSetWriter::add_row(Vertex row, std::span<const std::uint64_t> words) {
  invariant(row >= next_row_ && words.size() * 64 >= row, "rows are whole and ascend");
  const std::size_t bitmap_size = bitmap_bytes(row);
  gaps_.resize(std::max(gaps_.size(), bitmap_size + 64 * kMaxNumberBytes));
  char* end = gaps_.data();
  const char* const limit = end + bitmap_size;
  std::uint32_t count = 0;
  Vertex next_column = 0;
  for (Vertex first = 0; first < row && end < limit; first += 64) {
    std::uint64_t word = words[first / 64];
    if (row - first < 64) word &= (std::uint64_t{1} << (row - first)) - 1;
    for (; word != 0; word &= word - 1, ++count) {
      const Vertex column = first + std::countr_zero(word);
      end = write_number(end, column - next_column);
      next_column = column + 1;
    }
  }
  if (count == 0) return;

  append_number(bytes_, row - next_row_);
  next_row_ = row + 1;
  if (end < limit) {
    append_number(bytes_, count);
    bytes_.append(gaps_.data(), end);
  } else {
    append_number(bytes_, 0);
    bytes_.append(reinterpret_cast<const char*>(words.data()), bitmap_size);
    bytes_.back() = static_cast<char>(bytes_.back() & (0xff >> (bitmap_size * 8 - row)));
  }
}

bool EdgeSetReader::next() {
  if (rest_.empty()) return false;
  const Vertex row = next_row_ + read_number();
  if (row >= vertices_) throw Error("an edge set has row {} of only {}", row, vertices_);
  if (!stripe_.has_row(row)) {
    throw Error("an edge set has row {}, which is not in stripe {} of {}", row, stripe_.index,
                stripe_.count);
  }
  next_row_ = row + 1;
  count_ = read_number();
  if (count_ > row) throw Error("an edge set has {} pairs in row {}", count_, row);
  columns_.resize(bitmap_bytes(row) * 8);
  if (count_ == 0) {
    read_bitmap();
  } else {
    read_gaps();
  }
  return true;
}

std::uint32_t EdgeSetReader::read_number() {
  std::uint32_t number = 0;
  for (std::size_t i = 0; i < std::min(kMaxNumberBytes, rest_.size()); ++i) {
    const auto byte = static_cast<std::uint8_t>(rest_[i]);
    number |= (byte & 0x7fU) << (7 * i);
    if (byte < 0x80) {
      rest_.remove_prefix(i + 1);
      return number;
    }
  }
  throw Error("an edge set has a number that is cut short or too long");
}

void EdgeSetReader::read_gaps() {
  Vertex next_column = 0;
  for (std::size_t i = 0; i < count_; ++i) {
    const Vertex column = next_column + read_number();
    if (column >= row()) throw Error("an edge set has column {} in row {}", column, row());
    columns_[i] = column;
    next_column = column + 1;
  }
}

void EdgeSetReader::read_bitmap() {
  const std::size_t size = bitmap_bytes(row());
  if (rest_.size() < size) throw Error("an edge set is cut short in row {}", row());
  for (std::size_t at = 0; at < size; at += 8) {
    std::uint64_t word = 0;
    std::memcpy(&word, rest_.data() + at, std::min<std::size_t>(8, size - at));
    for (; word != 0; word &= word - 1) columns_[count_++] = at * 8 + std::countr_zero(word);
  }
  rest_.remove_prefix(size);
  if (count_ > 0 && columns().back() >= row()) {
    throw Error("an edge set has column {} in row {}", columns().back(), row());
  }
}

std::uint64_t check_edge_set(std::string_view bytes, Vertex vertices, StripeId stripe) {
  std::uint64_t pairs = 0;
  for (EdgeSetReader reader(bytes, vertices, stripe); reader.next();) {
    pairs += reader.columns().size();
  }
  return pairs;
}

void apply_edge_set(std::string_view bytes, Graph& graph) {
  for (EdgeSetReader reader(bytes, graph.size()); reader.next();) {
    graph.flip(reader.row(), reader.columns());
  }
}

std::string encode_edges(const Graph& graph, StripeId stripe) {
  EdgeSetWriter writer;
  for (Vertex row = 0; row < graph.size(); ++row) {
    if (stripe.has_row(row)) writer.add_row(row, graph.row(row));
  }
  return std::move(writer).finish();
}

}  // namespace comove
