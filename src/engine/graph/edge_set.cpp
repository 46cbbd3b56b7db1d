#include "graph/edge_set.hpp"

#include <algorithm>
#include <atomic>
#include <bit>
#include <cmath>
#include <cstring>
#include <mutex>

#include "base/error.hpp"

namespace comove {
namespace {

static_assert(std::endian::native == std::endian::little, "bitmaps are copied from words");

constexpr std::size_t kMaxNumberBytes = 3;

/// Edge sets with more than a byte for this many of the matrix's bits are applied by rewriting it.
constexpr std::uint64_t kBitsPerDenseByte = 150;
constexpr std::size_t kFlipBatch = 2048;
/// Less is not worth waking a thread for.
constexpr std::uint64_t kLeastShareBytes = 64 << 10;

constexpr std::size_t bitmap_bytes(Vertex row) { return (row + 7) / 8; }

char* write_number(char* out, std::uint32_t number) {
  // Gaps take one byte or two in no pattern, so those two cases share a branch.
  if (number < 0x4000) {
    const std::uint32_t more = number >= 0x80 ? 1 : 0;
    out[0] = static_cast<char>((number & 0x7f) | more << 7);
    out[1] = static_cast<char>(number >> 7);
    return out + 1 + more;
  }
  for (; number >= 0x80; number >>= 7) *out++ = static_cast<char>(number | 0x80);
  *out++ = static_cast<char>(number);
  return out;
}

void append_number(std::string& bytes, std::uint32_t number) {
  char digits[5];
  bytes.append(digits, write_number(digits, number));
}

std::uint32_t take_number(std::string_view& bytes) {
  std::uint32_t number = 0;
  for (std::size_t i = 0; i < std::min(kMaxNumberBytes, bytes.size()); ++i) {
    const auto byte = static_cast<std::uint8_t>(bytes[i]);
    number |= (byte & 0x7fU) << (7 * i);
    if (byte < 0x80) {
      bytes.remove_prefix(i + 1);
      return number;
    }
  }
  throw Error("an edge set has a number that is cut short or too long");
}

/// Gaps take one byte or two in no pattern, so those two cases share a branch.
inline std::uint32_t take_gap(std::string_view& bytes) {
  if (bytes.size() >= 2) {
    const std::uint32_t low = static_cast<std::uint8_t>(bytes[0]);
    const std::uint32_t high = static_cast<std::uint8_t>(bytes[1]);
    if ((low & high) < 0x80) {
      const std::uint32_t more = low >> 7;
      bytes.remove_prefix(1 + more);
      return (low & 0x7f) | (high * more) << 7;
    }
  }
  std::string_view rest = bytes;  // A copy, so that `bytes` can stay in registers.
  const std::uint32_t number = take_number(rest);
  bytes = rest;
  return number;
}

/// How many of the bytes the first `count` numbers take, or all of them if they hold fewer.
std::size_t measure_numbers(std::string_view bytes, std::size_t count) {
  constexpr std::uint64_t kOnes = 0x0101'0101'0101'0101;
  std::size_t size = 0;
  for (std::uint64_t word = 0; count >= 8 && size + 8 <= bytes.size(); size += 8) {
    std::memcpy(&word, &bytes[size], 8);
    count -= (~word >> 7 & kOnes) * kOnes >> 56;
  }
  for (; count > 0 && size < bytes.size(); ++size) count -= (bytes[size] & 0x80) == 0 ? 1 : 0;
  return size;
}

/// The same rows of every set.
using Share = std::vector<EdgeSetReader>;

/// Cuts the sets into up to `most` shares, each of whole tiles of rows and about as many pairs.
std::vector<Share> share_out(std::span<const StripeSets> stripes, Vertex vertices,
                             std::size_t most) {
  Share rest;
  for (const StripeSets& stripe : stripes) {
    for (const std::string_view bytes : stripe.sets)
      rest.emplace_back(bytes, vertices, stripe.stripe);
  }
  std::vector<Share> shares;
  for (Vertex i = 1, last = 0; i < most; ++i) {
    const auto row = static_cast<Vertex>(vertices * std::sqrt(i / static_cast<double>(most)));
    const Vertex end = row / bit_matrix::kTileBits * bit_matrix::kTileBits;
    if (std::exchange(last, end) == end) continue;
    Share& share = shares.emplace_back();
    for (EdgeSetReader& reader : rest) share.push_back(reader.split_before(end));
  }
  shares.push_back(std::move(rest));
  return shares;
}

/// Calls `visit` with a reader at each row, and returns the exclusive or of the rows' hashes.
std::uint64_t read_rows(const Share& share, const RowHash& hash, const auto& visit) {
  std::uint64_t hashes = 0;
  for (EdgeSetReader reader : share) {
    while (reader.next()) {
      if (hash) hashes ^= hash(reader);
      visit(reader);
    }
  }
  return hashes;
}

std::uint64_t flip_in_batches(const Share& share, Graph& graph, const RowHash& hash,
                              std::mutex& degrees) {
  std::vector<std::int32_t> gains(graph.size());
  std::vector<Edge> batch(kFlipBatch);
  std::size_t size = 0;
  const std::uint64_t hashes = read_rows(share, hash, [&](EdgeSetReader& reader) {
    const Vertex row = reader.row();
    const auto columns = reader.columns();
    batch.resize(std::max(batch.size(), size + columns.size()));
    for (const Vertex column : columns) batch[size++] = {row, column};
    if (size >= kFlipBatch) graph.flip({batch.data(), std::exchange(size, 0)}, gains);
  });
  graph.flip({batch.data(), size}, gains);
  const std::scoped_lock lock(degrees);
  graph.add_degrees(gains);
  return hashes;
}

void flip_lesser_neighbours(EdgeSetReader& reader, std::uint64_t* row) {
  if (const auto bitmap = reader.bitmap(); !bitmap.empty()) {
    std::transform(bitmap.begin(), bitmap.end(), row, row, std::bit_xor{});
    return;
  }
  for (const Vertex column : reader.columns()) row[column / 64] ^= std::uint64_t{1} << column % 64;
}

}  // namespace

void EdgeSetWriter::add_row(Vertex row, std::span<const std::uint64_t> words) {
  invariant(row >= next_row_ && words.size() * 64 >= row, "rows are whole and ascend");
  // A gap takes a byte at least.
  if (bit_matrix::count_bits(words.first(row / 64)) > bitmap_bytes(row)) {
    return add_bitmap(row, words);
  }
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
  if (end >= limit) return add_bitmap(row, words);
  start_row(row, count);
  bytes_.append(gaps_.data(), end);
}

void EdgeSetWriter::add_bitmap(Vertex row, std::span<const std::uint64_t> words) {
  const std::size_t size = bitmap_bytes(row);
  start_row(row, 0);
  bytes_.append(reinterpret_cast<const char*>(words.data()), size);
  bytes_.back() = static_cast<char>(bytes_.back() & (0xff >> (size * 8 - row)));
}

void EdgeSetWriter::add_columns(Vertex row, std::span<const Vertex> columns) {
  if (columns.empty()) return;
  invariant(row >= next_row_ && columns.back() < row, "rows ascend, and columns are below them");
  gaps_.resize(std::max(gaps_.size(), columns.size() * kMaxNumberBytes));
  char* end = gaps_.data();
  Vertex next_column = 0;
  for (const Vertex column : columns) {
    end = write_number(end, column - std::exchange(next_column, column + 1));
  }
  if (std::cmp_less(end - gaps_.data(), bitmap_bytes(row))) {
    start_row(row, columns.size());
    bytes_.append(gaps_.data(), end);
    return;
  }
  std::vector<std::uint64_t> words(row / 64 + 1);
  for (const Vertex column : columns) words[column / 64] |= std::uint64_t{1} << column % 64;
  add_bitmap(row, words);
}

void EdgeSetWriter::start_row(Vertex row, std::uint32_t count) {
  append_number(bytes_, row - next_row_);
  append_number(bytes_, count);
  next_row_ = row + 1;
}

std::string EdgeSetWriter::join(std::span<const EdgeSetWriter> pieces) {
  std::size_t size = 0;
  for (const EdgeSetWriter& piece : pieces) size += piece.bytes_.size();
  std::string bytes;
  bytes.reserve(size);
  Vertex next_row = 0;
  for (const EdgeSetWriter& piece : pieces) {
    std::string_view rest = piece.bytes_;
    if (rest.empty()) continue;
    const Vertex first_row = take_number(rest);
    invariant(first_row >= next_row, "rows ascend");
    append_number(bytes, first_row - std::exchange(next_row, piece.next_row_));
    bytes.append(rest);
  }
  return bytes;
}

void EdgeSetReader::read_heading() {
  const Vertex row = next_row_ + take_number(rest_);
  if (row >= vertices_) throw Error("an edge set has row {} of only {}", row, vertices_);
  if (!stripe_.has_row(row)) {
    throw Error("an edge set has row {}, which is not in stripe {} of {}", row, stripe_.index,
                stripe_.count);
  }
  next_row_ = row + 1;
  count_ = take_number(rest_);
  if (count_ > row) throw Error("an edge set has {} pairs in row {}", count_, row);
}

EdgeSetReader EdgeSetReader::split_before(Vertex end) {
  EdgeSetReader before = *this;
  while (!rest_.empty()) {
    if (std::string_view ahead = rest_; next_row_ + take_number(ahead) >= end) break;
    read_heading();
    rest_.remove_prefix(count_ == 0 ? std::min(bitmap_bytes(row()), rest_.size())
                                    : measure_numbers(rest_, count_));
  }
  before.rest_.remove_suffix(rest_.size());
  return before;
}

bool EdgeSetReader::next() {
  if (rest_.empty()) return false;
  read_heading();
  bitmap_.clear();
  if (count_ == 0) {
    read_bitmap();
  } else {
    read_gaps();
  }
  return true;
}

void EdgeSetReader::read_gaps() {
  columns_.resize(std::max(columns_.size(), count_));
  std::string_view rest = rest_;
  std::uint64_t next_column = 0;
  for (Vertex& column : std::span(columns_).first(count_)) {
    next_column += take_gap(rest);
    column = next_column++;
  }
  if (next_column > row()) {
    throw Error("an edge set has column {} in row {}", next_column - 1, row());
  }
  rest_ = rest;
}

void EdgeSetReader::read_bitmap() {
  const std::size_t size = bitmap_bytes(row());
  if (rest_.size() < size) throw Error("an edge set is cut short in row {}", row());
  bitmap_.resize(row() / 64 + 1);
  std::memcpy(bitmap_.data(), rest_.data(), size);
  rest_.remove_prefix(size);
  if (bitmap_.back() >> row() % 64 != 0) {
    throw Error("an edge set has a column beyond the diagonal in row {}", row());
  }
}

std::span<const Vertex> EdgeSetReader::columns() {
  if (count_ == 0) {
    columns_.resize(std::max<std::size_t>(columns_.size(), row()));
    for (std::size_t w = 0; w < bitmap_.size(); ++w) {
      for (std::uint64_t word = bitmap_[w]; word != 0; word &= word - 1) {
        columns_[count_++] = w * 64 + std::countr_zero(word);
      }
    }
  }
  return {columns_.data(), count_};
}

std::uint64_t check_edge_set(std::string_view bytes, Vertex vertices, StripeId stripe) {
  std::uint64_t pairs = 0;
  for (EdgeSetReader reader(bytes, vertices, stripe); reader.next();) {
    const auto bitmap = reader.bitmap();
    pairs += bitmap.empty() ? reader.columns().size() : bit_matrix::count_bits(bitmap);
  }
  return pairs;
}

std::uint64_t apply_edge_sets(std::span<const StripeSets> stripes, Graph& graph, Crew& crew,
                              const RowHash& hash) {
  std::uint64_t total_bytes = 0;
  for (const StripeSets& stripe : stripes) {
    for (const std::string_view bytes : stripe.sets) total_bytes += bytes.size();
  }
  const std::vector<Share> shares =
      share_out(stripes, graph.size(),
                std::min<std::size_t>(total_bytes / kLeastShareBytes, 3 * crew.hands() - 2));
  std::atomic<std::uint64_t> hashes = 0;
  const std::uint64_t width = 64 * graph.row_words();
  if (total_bytes * kBitsPerDenseByte <= width * width) {
    std::mutex degrees;
    crew.for_each(shares.size(), [&](std::size_t i) {
      hashes ^= flip_in_batches(shares[i], graph, hash, degrees);
    });
    return hashes;
  }
  const auto edit = [&](std::uint64_t* rows) {
    crew.for_each(shares.size(), [&](std::size_t i) {
      hashes ^= read_rows(shares[i], hash, [&](EdgeSetReader& reader) {
        flip_lesser_neighbours(reader, rows + reader.row() * graph.row_words());
      });
    });
  };
  graph.rewrite(edit, crew);
  return hashes;
}

void apply_edge_set(std::string_view bytes, Graph& graph) {
  const StripeSets whole{.sets = {bytes}};
  apply_edge_sets({&whole, 1}, graph, Crew::alone());
}

std::string encode_edges(const Graph& graph, StripeId stripe) {
  EdgeSetWriter writer;
  for (Vertex row = 0; row < graph.size(); ++row) {
    if (stripe.has_row(row)) writer.add_row(row, graph.row(row));
  }
  return std::move(writer).finish();
}

}  // namespace comove
