#include "cli/logging.hpp"

#include <spdlog/cfg/env.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <boost/json/serialize.hpp>
#include <cstdio>
#include <cstdlib>

#include "base/error.hpp"

namespace comove::cli {
namespace {

std::string_view chosen_format() {
  const char* format = std::getenv("COMOVE_LOG_FORMAT");
  return format == nullptr || *format == '\0' ? "text" : format;
}

class MessageAsJson final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm& /*time*/,
              spdlog::memory_buf_t& line) override {
    const std::string text = boost::json::serialize(
        boost::json::string_view(message.payload.data(), message.payload.size()));
    line.append(text.data(), text.data() + text.size());
  }

  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<MessageAsJson>();
  }
};

}  // namespace

void start_logging() {
  // Standard output is for answers alone.
  spdlog::set_default_logger(spdlog::stderr_color_mt("comove"));
  spdlog::cfg::load_env_levels();
  if (chosen_format() == "text") return spdlog::set_pattern("[%Y-%m-%d %T.%e%z] [%n] [%^%l%$] %v");
  if (chosen_format() != "json") throw Error("COMOVE_LOG_FORMAT must be text or json");
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<MessageAsJson>('j').set_pattern(
      R"({"time":"%Y-%m-%dT%T.%fZ","level":"%l","node":"%n","message":%j})");
  spdlog::set_formatter(std::move(formatter));
}

void report_failure(std::string_view cause) {
  if (chosen_format() == "json") return spdlog::critical("{}", cause);
  std::fputs(fmt::format("comove: {}\n", cause).c_str(), stderr);
}

}  // namespace comove::cli
