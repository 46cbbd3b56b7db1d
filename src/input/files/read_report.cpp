#include "files/read_report.hpp"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>

namespace comove {
namespace {

/// In the order of Skip.
constexpr std::array<std::string_view, kSkipKinds> kReasons = {
    "with no price",
    "with no time",
    "with no symbol",
    "dated 1970 or before (times of day need --date or --date-column)",
    "of comments, trailers or repeated headings",
    "that --where leaves out",
    "that could not be read",
    "with no line end, which may be cut short",
    "that could not be opened as data",
    "that held no table of quotes",
};

/// In the order of PriceFault: the cause, and the remedy if there is one.
constexpr std::array<std::pair<std::string_view, std::string_view>, kPriceFaults> kFaults = {{
    {"a zero, negative or crossed side", ""},
    {"a price of a billion or more", "; --price-decimals 3 divides all prices by 1,000"},
    {"a price too small for nine decimal places",
     "; --price-decimals -6 multiplies all prices by 1,000,000"},
    {"a spread wider than the setting allows", "; raise --max-spread to use them"},
}};

std::string listed(const ReadReport::Symbols& symbols) {
  const std::uint64_t more = symbols.count - symbols.named.size();
  return fmt::format("{}{}", fmt::join(symbols.named, ", "),
                     more == 0 ? "" : fmt::format(" and {} more", fmt::group_digits(more)));
}

std::string counted(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", fmt::group_digits(count), noun, count == 1 ? "" : "s");
}

}  // namespace

std::string_view to_string(Skip why) { return kReasons[static_cast<std::size_t>(why)]; }

std::string in_utc(UnixNanos time) {
  return fmt::format("{:%F %T}", fmt::gmtime(count(std::chrono::floor<Version::duration>(time))));
}

void ReadReport::Symbols::add(std::string_view symbol) {
  if (count++ < kMaxNamed) {
    named.emplace_back(symbol);
  }
}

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
  for (const auto& [fault, unusable] : report.unusable) {
    const auto [cause, remedy] = kFaults[static_cast<std::size_t>(fault)];
    text += fmt::format("  took no price from {} with {}, of {}{}\n",
                        counted(unusable.quotes, "quote"), cause, listed(unusable.symbols), remedy);
  }
  if (report.unpriced.count != 0) {
    text += fmt::format("  no usable quote is left of {}\n", listed(report.unpriced));
  }
  for (const auto& [why, skipped] : report.skipped) {
    const std::string_view noun = why == Skip::kFile || why == Skip::kMember ? "file"
                                  : why == Skip::kNoPrice                    ? "quote"
                                                                             : "row";
    text += fmt::format("  skipped {} {}, the first at {}\n", counted(skipped.count, noun),
                        to_string(why), skipped.first);
  }
  return text;
}

}  // namespace comove
