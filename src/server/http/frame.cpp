#include "http/frame.hpp"

#include <algorithm>
#include <boost/beast/http/rfc7230.hpp>
#include <cstdint>
#include <deque>
#include <utility>

#include "documents/compress.hpp"

namespace comove::http {
namespace {

using Text = std::shared_ptr<const std::string>;

/// A shorter one takes longer to inflate than to send (journal/result-bytes.md).
constexpr std::size_t kLongBodyBytes = 32 << 10;
constexpr char kFinalText = '\x81';
constexpr char kFinalDeflatedText = '\xc1';

Frame with_header(char kind, const std::string& head, Text body) {
  constexpr char kTwoBytes = 126;
  constexpr char kEightBytes = 127;
  const std::size_t bytes = head.size() + (body ? body->size() : 0);
  std::string header{kind};
  if (bytes < kTwoBytes) {
    header += static_cast<char>(bytes);
  } else {
    const bool is_short = bytes <= UINT16_MAX;
    header += is_short ? kTwoBytes : kEightBytes;
    for (int shift = is_short ? 8 : 56; shift >= 0; shift -= 8) {
      header += static_cast<char>(bytes >> shift);
    }
  }
  return {std::move(header += head), std::move(body)};
}

/// A block of deflate that holds the text as it is (RFC 1951, section 3.2.4).
std::string stored_block(const std::string& text) {
  const std::size_t size = text.size();
  return std::string{'\0', static_cast<char>(size), static_cast<char>(size >> 8),
                     static_cast<char>(~size), static_cast<char>(~size >> 8)} +
         text;
}

Text deflated(const Text& body) {
  // A whole and a lean body of each view.
  constexpr std::size_t kRemembered = 16;
  thread_local std::deque<std::pair<Text, Text>> known;
  const auto found = std::ranges::find(known, body, &std::pair<Text, Text>::first);
  if (found != known.end()) return found->second;
  // A message ends with the first byte of an empty block, to which its reader adds the others.
  known.emplace_front(body, std::make_shared<const std::string>(
                                compress(*body, documents::Framing::kOpenBlocks) + '\0'));
  if (known.size() > kRemembered) known.pop_back();
  return known.front().second;
}

}  // namespace

void name_agreed_window(boost::beast::websocket::response_type& answer, std::string_view offers) {
  constexpr auto kField = boost::beast::http::field::sec_websocket_extensions;
  constexpr std::string_view kWindow = "server_max_window_bits";
  const std::string agreed{answer[kField]};
  if (agreed.empty() || agreed.find(kWindow) != std::string::npos) return;
  // Beast answers the first such offer.
  const boost::beast::http::ext_list offered{offers};
  const auto offer = std::find_if(offered.begin(), offered.end(), [](const auto& extension) {
    return boost::beast::iequals(extension.first, "permessage-deflate");
  });
  for (const auto& [name, value] : offer->second) {
    if (boost::beast::iequals(name, kWindow))
      answer.set(kField, agreed + "; " + std::string{kWindow} + "=15");
  }
}

bool agrees_to_deflate(const boost::beast::websocket::response_type& answer) {
  const boost::beast::http::ext_list agreed{
      answer[boost::beast::http::field::sec_websocket_extensions]};
  const auto limits_window = [](const auto& parameter) {
    return parameter.first == "server_max_window_bits" && parameter.second != "15";
  };
  return agreed.begin() != agreed.end() &&
         std::none_of(agreed.begin()->second.begin(), agreed.begin()->second.end(), limits_window);
}

Frame frame_of(publisher::Outgoing message, bool may_deflate) {
  if (may_deflate && message.body && message.body->size() >= kLongBodyBytes &&
      message.head.size() <= UINT16_MAX) {
    return with_header(kFinalDeflatedText, stored_block(message.head), deflated(message.body));
  }
  return with_header(kFinalText, message.head, std::move(message.body));
}

}  // namespace comove::http
