#include "files/checks/lookalikes.hpp"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <vector>

#include "files/bytes/csv.hpp"

namespace comove {
namespace {

/// Each of these symbols is compared with all the others.
constexpr std::size_t kMostDecomposed = 64;

std::size_t character_size(std::string_view text) {
  const auto continues = [](char byte) { return (byte & 0xc0) == 0x80; };
  return std::find_if_not(text.begin() + 1, text.end(), continues) - text.begin();
}

/// Accents, the later parts of a Korean syllable, and the voicing marks of kana.
bool joins_the_one_before(std::string_view character) {
  constexpr std::array<std::array<std::string_view, 2>, 3> kRanges{
      {{"\u0300", "\u036f"}, {"\u1160", "\u11ff"}, {"\u3099", "\u309a"}}};
  return std::ranges::any_of(
      kRanges, [&](const auto& range) { return range[0] <= character && character <= range[1]; });
}

/// The text as the characters that a reader sees.
std::vector<std::string> glyphs_of(std::string_view text) {
  std::vector<std::string> glyphs;
  while (!text.empty()) {
    const std::string_view character = text.substr(0, character_size(text));
    if (glyphs.empty() || !joins_the_one_before(character)) glyphs.emplace_back();
    glyphs.back() += character;
    text.remove_prefix(character.size());
  }
  return glyphs;
}

bool is_decomposed(std::string_view glyph) { return character_size(glyph) < glyph.size(); }

/// Without Unicode's tables, any one character beyond ASCII may be the composed form.
bool may_compose_to(std::string_view glyph, std::string_view other) {
  return glyph == other || (is_decomposed(glyph) && other.size() > 1 && !is_decomposed(other));
}

}  // namespace

void note_lookalikes(std::span<const std::string> symbols, ReadReport& report) {
  absl::flat_hash_map<std::string, std::string_view> seen;
  std::vector<std::pair<std::string_view, std::vector<std::string>>> foreign;
  for (const std::string& symbol : symbols) {
    const std::string key =
        absl::AsciiStrToUpper(symbol.substr(0, symbol.find_last_not_of('.') + 1));
    if (const auto [entry, added] = seen.try_emplace(key, symbol); !added) {
      return report.note(fmt::format("some symbols look alike and were kept apart: {} and {}",
                                     shown(entry->second), shown(symbol)));
    }
    if (!std::ranges::all_of(symbol, absl::ascii_isascii)) {
      foreign.emplace_back(symbol, glyphs_of(symbol));
    }
  }
  std::size_t tried = 0;
  for (const auto& [symbol, glyphs] : foreign) {
    if (std::ranges::none_of(glyphs, is_decomposed) || ++tried > kMostDecomposed) continue;
    for (const auto& [other, composed] : foreign) {
      if (other == symbol || !std::ranges::equal(glyphs, composed, may_compose_to)) continue;
      return report.note(
          fmt::format("some symbols may differ only in Unicode form, and were kept apart: {} and "
                      "{}; save the file in form NFC to join them",
                      shown(other), shown(symbol)));
    }
  }
}

}  // namespace comove
