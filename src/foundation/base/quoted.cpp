#include "base/quoted.hpp"

#include <fmt/format.h>

#include <boost/locale/utf.hpp>

namespace comove {

std::string in_quotes(std::string_view text) {
  namespace utf = boost::locale::utf;
  std::string quoted = "\"";
  while (!text.empty()) {
    const char* end = text.begin();
    const utf::code_point code = utf::utf_traits<char>::decode(end, text.end());
    const bool is_control = code < 0x20 || (code >= 0x7f && code < 0xa0);
    if (is_control || !utf::is_valid_codepoint(code)) {
      quoted += fmt::format("\\x{:02x}", static_cast<unsigned char>(text.front()));
      text.remove_prefix(1);
    } else {
      if (code == '"' || code == '\\') quoted += '\\';
      quoted.append(text.begin(), end);
      text = {end, text.end()};
    }
  }
  return quoted + '"';
}

}  // namespace comove
