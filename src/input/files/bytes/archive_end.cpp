#include "files/bytes/archive_end.hpp"

namespace comove {
namespace {

std::uint64_t little_endian(std::string_view bytes) {
  std::uint64_t value = 0;
  for (std::size_t i = bytes.size(); i-- > 0;)
    value = value << 8 | static_cast<unsigned char>(bytes[i]);
  return value;
}

}  // namespace

bool is_whole_zip(std::string_view tail, std::uint64_t size, std::uint64_t entries) {
  constexpr std::size_t kEndBytes = 22;
  constexpr std::size_t kLocatorBytes = 20;
  constexpr std::size_t kZip64EndBytes = 56;
  const std::size_t end = tail.rfind("PK\5\6");
  if (end == tail.npos || tail.size() - end < kEndBytes) return false;
  const auto field = [&](std::size_t at, std::size_t bytes) {
    return little_endian(tail.substr(at, bytes));
  };
  if (tail.find_first_not_of('\0', end + kEndBytes + field(end + 20, 2)) != tail.npos) return false;
  // The list of entries ends where the last records start, if nothing precedes the archive.
  const std::uint64_t start = size - tail.size();
  if (end >= kLocatorBytes + kZip64EndBytes && tail.substr(end - kLocatorBytes, 4) == "PK\6\7") {
    const std::size_t wide = end - kLocatorBytes - kZip64EndBytes;
    return field(wide + 32, 8) == entries &&
           field(wide + 40, 8) + field(wide + 48, 8) == start + wide;
  }
  // Old writers let the count wrap around.
  return field(end + 10, 2) == entries % 65'536 &&
         field(end + 12, 4) + field(end + 16, 4) == start + end;
}

std::optional<std::int64_t> size_of_7z(std::string_view head) {
  if (head.size() < k7zHeadBytes || !head.starts_with("7z\xbc\xaf")) return std::nullopt;
  return static_cast<std::int64_t>(k7zHeadBytes + little_endian(head.substr(12, 8)) +
                                   little_endian(head.substr(20, 8)));
}

}  // namespace comove
