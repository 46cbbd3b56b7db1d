#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>

#include "base/quote.hpp"
#include "comove/message.pb.h"

namespace comove::wire {

inline constexpr std::uint32_t kProtocol = 1;
/// Callers that write to the log say this instead, which releases up to 0.7.0 refuse. It rises no
/// further: later releases are told apart by their formats.
inline constexpr std::uint32_t kWritersProtocol = 6;
inline constexpr std::size_t kFrameHeaderBytes = 4;
/// The bound on a frame from a caller that has not yet been admitted.
inline constexpr std::size_t kMaxHelloBytes = 4096;
/// The bound on a frame from a client.
inline constexpr std::size_t kMaxClientFrameBytes = 4 << 20;
/// The bound on a frame between nodes: a snapshot of the largest and densest graph fits.
inline constexpr std::size_t kMaxFrameBytes = 1500 << 20;
static_assert(kMaxFrameBytes > std::size_t{kMaxInstruments} * (kMaxInstruments / 16 + 8));

/// A message with its length in front, encoded once and shared by every link that sends it.
using Frame = std::shared_ptr<const std::string>;

Frame encode(const Message& message);

Message refusal(std::string reason);

}  // namespace comove::wire
