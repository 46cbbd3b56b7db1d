#include "screen/query.hpp"

#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <boost/url/url.hpp>

namespace comove::screen {

std::string target_of(std::string_view path, const Query& query) {
  using boost::urls::encode;
  using boost::urls::unreserved_chars;
  std::string target{boost::urls::url{}.set_path(path).buffer()};
  for (char mark = '?'; const auto& [name, value] : query) {
    target += std::exchange(mark, '&') + encode(name, unreserved_chars) + '=' +
              encode(value, unreserved_chars);
  }
  return target;
}

}  // namespace comove::screen
