#include "cli/version_flag.hpp"

#include <absl/strings/numbers.h>
#include <absl/time/time.h>
#include <fmt/format.h>

namespace comove::cli {

CLI::Validator second_or_time() {
  const auto convert = [](std::string& text) -> std::string {
    if (std::int64_t second = 0; absl::SimpleAtoi(text, &second)) return {};
    for (const char* format : {"%Y-%m-%d%ET%H:%M:%S%Ez", "%Y-%m-%d %H:%M:%S%Ez",
                               "%Y-%m-%d%ET%H:%M%Ez", "%Y-%m-%d %H:%M%Ez"}) {
      if (absl::Time time; absl::ParseTime(format, text, &time, nullptr)) {
        text = std::to_string(absl::ToUnixSeconds(time));
        return {};
      }
    }
    return fmt::format(
        "\"{}\" must be a Unix second, or a time with its zone such as 2022-02-11T15:30-05:00",
        text);
  };
  return {convert, "UNIX_SECOND|2022-02-11T20:30Z"};
}

}  // namespace comove::cli
