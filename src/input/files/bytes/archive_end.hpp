#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

/// What an archive says of its own extent. libarchive compares that with nothing: it passes over
/// a damaged entry of a zip, and over all but one of several archives that were joined.
namespace comove {

/// A zip's last record, with the longest comment and a pipe's padding.
inline constexpr std::size_t kZipTailBytes = 96 << 10;

/// Whether a file of `size` bytes that ends with `tail` is one whole zip of so many entries.
bool is_whole_zip(std::string_view tail, std::uint64_t size, std::uint64_t entries);

inline constexpr std::size_t k7zHeadBytes = 32;

/// The size of the 7z archive that starts with `head`, if one does.
std::optional<std::int64_t> size_of_7z(std::string_view head);

}  // namespace comove
