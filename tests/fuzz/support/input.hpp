#pragma once

#include <fuzzer/FuzzedDataProvider.h>

#include <cstdint>
#include <filesystem>
#include <string_view>

#include "base/error.hpp"

namespace comove::fuzz {

using Input = FuzzedDataProvider;

/// Each target defines this. It may throw Error, as that is how bad input is refused. Any other
/// exception, a broken invariant, a leak or a sanitizer's report is a finding.
void run(Input& input);

/// A number that is close to `usual`, close to a limit of some integer type, or anything.
std::int64_t number_near(Input& input, std::int64_t usual);

/// Replaces a file in a temporary folder that lasts as long as the process.
std::filesystem::path scratch_file(std::string_view name, std::string_view content);

/// Runs `action`, which must accept its input because an earlier step did.
auto must_succeed(const auto& action) {
  try {
    return action();
  } catch (const Error& error) {
    broken_invariant(error.what(), std::source_location::current());
  }
}

}  // namespace comove::fuzz
