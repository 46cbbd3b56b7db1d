#include "cli/saved_text.hpp"

#include <iconv.h>

#include <clocale>
#include <cstdint>
#include <optional>

#include "base/error.hpp"
#include "cluster/small_file.hpp"

namespace comove::cli {
namespace {

std::optional<std::string> converted(std::string given, const char* encoding, const char* wanted) {
  std::string text(4 * given.size(), '\0');
  char* from = given.data();
  char* to = text.data();
  std::size_t left = given.size();
  std::size_t room = text.size();
  iconv_t converter = iconv_open(wanted, encoding);
  if (reinterpret_cast<std::intptr_t>(converter) == -1) {
    throw Error("this system's C library cannot convert {} to {}", encoding, wanted);
  }
  iconv(converter, &from, &left, &to, &room);
  iconv_close(converter);
  if (left > 0) return {};
  return text.erase(text.size() - room);
}

}  // namespace

std::string read_saved_text(const std::string& path) {
  const std::string text = read_small_file(path == "-" ? "/dev/stdin" : path);
  const bool is_wide = text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF");
  const auto narrow = is_wide ? converted(text, "UTF-16", "UTF-8") : text;
  if (!narrow) throw Error("{} cannot be read as UTF-16; save it as UTF-8 text", path);
  return *narrow;
}

std::string in_ascii(const std::string& text) {
  // The table of replacements belongs to the locale.
  locale_t unicode = newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  if (unicode == nullptr) throw Error("this system lacks the locale C.UTF-8");
  locale_t former = uselocale(unicode);
  const auto plain = converted(text, "UTF-8", "ASCII//TRANSLIT");
  freelocale(uselocale(former));
  return plain.value_or("?");
}

}  // namespace comove::cli
