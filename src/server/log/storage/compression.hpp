#pragma once

#include <google/protobuf/message_lite.h>

#include <string>
#include <string_view>

namespace comove::log {

/// The message in one zstd frame.
std::string compress(const google::protobuf::MessageLite& message);

/// False if `packed` is no such frame.
bool expand(std::string_view packed, google::protobuf::MessageLite& message);

}  // namespace comove::log
