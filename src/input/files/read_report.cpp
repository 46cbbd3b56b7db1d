#include "files/read_report.hpp"

#include <fmt/chrono.h>

#include <algorithm>
#include <array>

namespace comove {
namespace {

/// In the order of Skip.
constexpr std::array<std::string_view, kSkipKinds> kReasons = {
    "with no price",
    "with a price over 9e9 (see --price-decimals)",
    "with no time",
    "with no symbol",
    "dated 1970 or before (for numbers, see --time-unit)",
    "of comments, trailers or repeated headings",
    "that could not be read",
    "that held no table of quotes",
};

std::string counted(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", fmt::group_digits(count), noun, count == 1 ? "" : "s");
}

std::string in_utc(UnixNanos time) {
  return fmt::format("{:%F %T}", fmt::gmtime(count(std::chrono::floor<Version::duration>(time))));
}

}  // namespace

void ReadReport::note(std::string_view text) {
  if (notes.size() < kMaxNotes && std::ranges::find(notes, text) == notes.end()) {
    notes.emplace_back(text);
  }
}

void ReadReport::skip(Skip why, std::uint64_t count, std::string_view where) {
  skipped.try_emplace(why, Skipped{0, std::string{where}}).first->second.count += count;
}

std::string to_string(const ReadReport& report) {
  std::string text = fmt::format("read {} of {} from {}", counted(report.quotes, "quote"),
                                 counted(report.symbols, "symbol"), counted(report.files, "file"));
  if (report.quotes != 0) {
    text += fmt::format(", {} to {} UTC", in_utc(report.first), in_utc(report.last));
  }
  text += '\n';
  for (const std::string& note : report.notes) {
    text += fmt::format("  {}\n", note);
  }
  if (report.steps_back != 0) {
    text += fmt::format("  sorted by time, after {} back\n", counted(report.steps_back, "step"));
  }
  if (report.unusable != 0) {
    text += fmt::format("  kept {} with a zero, negative or crossed side; they move no price\n",
                        counted(report.unusable, "quote"));
  }
  for (const auto& [why, skipped] : report.skipped) {
    const bool is_quote = why == Skip::kNoPrice || why == Skip::kHugePrice;
    const std::string_view noun = why == Skip::kFile ? "file" : is_quote ? "quote" : "row";
    text += fmt::format("  skipped {} {}, the first at {}\n", counted(skipped.count, noun),
                        kReasons[static_cast<std::size_t>(why)], skipped.first);
  }
  return text;
}

}  // namespace comove
