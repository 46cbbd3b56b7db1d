// A log has one active format, by which every node writes and behaves. See docs/upgrades.md.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace comove::wire {

/// The active format of a log that names none. Earlier ones are only read.
inline constexpr std::uint32_t kFirstActiveFormat = 7;

/// What only this format allows is in the list of spec/log.md.
inline constexpr std::uint32_t kFormat8 = 8;

/// The formats that a program can write and behave by. It reads every earlier one too.
struct Formats {
  std::uint32_t oldest = kFirstActiveFormat;
  std::uint32_t newest = kFirstActiveFormat;

  bool has(std::uint32_t format) const { return oldest <= format && format <= newest; }
};

/// This program's.
Formats own_formats();

/// Those of a Hello or a NodeStatus. Both are 0 if it states none.
Formats formats_in(const auto& message) {
  return {message.oldest_format(), message.newest_format()};
}

void state_formats(Formats formats, auto& message) {
  message.set_oldest_format(formats.oldest);
  message.set_newest_format(formats.newest);
}

/// Starts the text of why_unspoken(). A program that is refused with it ends.
inline constexpr std::string_view kUnspokenFormat = "the log is in format ";

/// Why a program with these formats cannot work with a log in `active`, and the remedy.
std::string why_unspoken(Formats formats, std::uint32_t active);

}  // namespace comove::wire
