#include "log/storage/footer.hpp"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <utility>

#include "base/error.hpp"

namespace comove::log {
namespace {

/// The file ends with the offset of its summary.
constexpr std::size_t kTrailerBytes = 8;
/// Room for any cluster's id, so that a file of another one is told from a damaged one.
constexpr std::size_t kMaxHeaderBytes = 1024;

/// A block may have any size. Its own length must agree, so a damaged offset costs no long read.
bool load_block(File& file, std::uint64_t begin, std::uint64_t end, Stored& message) {
  if (begin > end || stated_block_bytes(file.read(begin, kPrefixBytes)) != end - begin)
    return false;
  const std::string content = file.read(begin, end - begin);
  std::string_view bytes = content;
  return take_block(bytes, message) && bytes.empty();
}

/// Returns the offset of the summary, or nothing if it is damaged.
std::optional<std::uint64_t> load_summary(File& file, wire::SegmentSummary& summary) {
  const std::uint64_t size = file.size();
  const std::uint64_t end = size - std::min(size, kTrailerBytes);
  const std::string trailer = file.read(end, kTrailerBytes);
  if (trailer.size() != kTrailerBytes) {
    return {};
  }
  const std::uint64_t begin =
      boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(trailer.data()));
  if (!load_block(file, begin, end, summary)) return {};
  return begin;
}

}  // namespace

std::string make_footer(const Stored& table, const wire::SegmentSummary& summary) {
  std::string footer;
  put_block(footer, table);
  const std::uint64_t summary_offset = summary.table_offset() + footer.size();
  put_block(footer, summary);
  footer.append(kTrailerBytes, '\0');
  boost::endian::store_little_u64(
      reinterpret_cast<unsigned char*>(footer.data() + footer.size() - kTrailerBytes),
      summary_offset);
  return footer;
}

bool load_table(File& file, Stored& table) {
  wire::SegmentSummary summary;
  const auto end = load_summary(file, summary);
  return end && load_block(file, summary.table_offset(), *end, table);
}

Inspection inspect_file(const Folder& folder, const std::string& name) {
  Inspection found;
  std::string start;
  try {
    const auto file = folder.disk().open(name);
    found.bytes = file->size();
    start = file->read(0, kMaxHeaderBytes);
    if (wire::SegmentSummary summary; load_summary(*file, summary)) {
      found.summary = std::move(summary);
    }
  } catch (const Error&) {
    found.summary.reset();
  }
  std::string_view header = start;
  found.damaged = !folder.take_header(header, name) || !found.summary;
  return found;
}

}  // namespace comove::log
