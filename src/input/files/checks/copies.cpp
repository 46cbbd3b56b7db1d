#include "files/checks/copies.hpp"

#include <algorithm>
#include <ranges>

#include "base/error.hpp"
#include "files/bytes/input.hpp"
#include "files/read/batch.hpp"

namespace comove {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kOpeningBytes = 1024;
/// Of the files that begin with one quote, only so many are read again.
constexpr std::size_t kMaxRivals = 4;

/// The file itself, or the archive that holds it. Empty if that came through a pipe.
fs::path stored_as(fs::path name) {
  while (name.has_relative_path() && !fs::is_regular_file(name)) name = name.parent_path();
  return fs::is_regular_file(name) ? name : fs::path{};
}

/// Whether a line that is cut short has given all that the whole one does. It may also give
/// nothing.
bool is_as_whole(std::string_view cut, std::string_view whole, const std::string& file,
                 const Layout& layout, const ReadOptions& options) {
  const Batch part = parse_batch(layout, cut, options, BatchOrder::kAsWritten);
  if (part.quotes.empty()) return false;
  const Batch all = parse_batch(layout, whole, options, BatchOrder::kAsWritten);
  if (part.quotes != all.quotes ||
      !std::ranges::equal(part.listings, all.listings, {}, &Batch::Listing::key,
                          &Batch::Listing::key)) {
    throw Error("{} is a copy of the start of {}, and stops within a row; remove it", file,
                layout.file);
  }
  return true;
}

/// Nothing unless one of the two is the start of the other, which may end within a line.
std::optional<Copies::Copy> compare(const std::string& earlier, const std::string& later,
                                    const Layout& layout, const ReadOptions& options) {
  if (stored_as(earlier).empty() || stored_as(later).empty()) return std::nullopt;
  // A file that grows would differ from itself.
  if (std::error_code unused; fs::equivalent(earlier, later, unused)) return {{earlier, {}}};
  LineReader known{stored_as(earlier), earlier};
  LineReader own{stored_as(later), later};
  for (std::uint64_t lines = 0;; ++lines) {
    const std::optional<std::string_view> theirs = known.next();
    const std::optional<std::string_view> ours = own.next();
    if (!ours) return {{earlier, {}}};
    if (!theirs) return {{earlier, lines}};
    if (*ours == *theirs) continue;
    if (theirs->starts_with(*ours)) {
      if (!own.next()) return {{earlier, {}}};
    } else if (ours->starts_with(*theirs) && !known.next()) {
      const std::string_view cut = ours->substr(0, theirs->size());
      return {{earlier, lines + (is_as_whole(cut, *ours, earlier, layout, options) ? 1 : 0)}};
    }
    return std::nullopt;
  }
}

}  // namespace

std::optional<Copies::Copy> Copies::take(const Layout& layout, std::string_view rows, bool is_whole,
                                         const ReadOptions& options) {
  const File file{layout.file,
                  is_whole ? std::optional{std::hash<std::string_view>{}(rows)} : std::nullopt,
                  names_.insert(layout.file).second};
  Batch batch;
  for (std::size_t size = kOpeningBytes; batch.quotes.empty(); size *= 16) {
    if (size > kOpeningBytes && size / 16 >= rows.size()) return std::nullopt;
    batch =
        parse_batch(layout, rows.substr(0, rows.find('\n', size)), options, BatchOrder::kAsWritten);
  }
  const Quote& first = batch.quotes.front();
  std::string key = batch.listings[index(first.symbol)].key;
  for (const std::string& heading : layout.headings) key += '\n' + heading;
  std::vector<File>& rivals = files_[{key, first.time, first.bid, first.ask}];
  if (const auto same = std::ranges::find(rivals, file.hash, &File::hash);
      file.hash && same != rivals.end()) {
    return Copy{same->name, {}};
  }
  std::optional<Copy> longest;
  for (const File& rival : rivals | std::views::reverse | std::views::take(kMaxRivals)) {
    if (!rival.has_own_name || !file.has_own_name) continue;
    const std::optional<Copy> copy = compare(rival.name, file.name, layout, options);
    if (copy && !copy->lines) return copy;
    if (copy && (!longest || copy->lines > longest->lines)) longest = copy;
  }
  rivals.push_back(file);
  return longest;
}

}  // namespace comove
