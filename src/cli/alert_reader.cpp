#include "cli/alert_reader.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace comove::cli {
namespace {

constexpr const char* kPath = "/v1/alerts";

/// An id is a Unix microsecond, so no id is as small as a second.
std::int64_t id_at(std::int64_t id_or_second) {
  constexpr std::int64_t kMicroseconds = 1'000'000;
  return id_or_second < kMicroseconds * kMicroseconds ? id_or_second * kMicroseconds : id_or_second;
}

std::int64_t end_of(const boost::json::object& page) {
  return std::max(page.at("last").as_int64(), page.at("dropped_through").as_int64());
}

}  // namespace

AlertReader::AlertReader(Publishers& publishers, std::optional<std::int64_t> after)
    : publishers_(publishers), after_(id_at(after.value_or(0))) {
  if (!after) after_ = end_of(publishers.ask({.path = kPath, .query = {{"limit", "1"}}}).value());
}

boost::json::array AlertReader::next() {
  const Publishers::Answer answer = publishers_.ask(
      {.path = kPath, .query = {{"after", std::to_string(after_)}, {"limit", "5000"}}});
  if (!answer.is_ok() && answer.may_pass) {
    spdlog::warn("cannot read the alerts for now: {}", answer.reason);
    return {};
  }
  const boost::json::object& page = answer.value();
  if (const std::int64_t dropped = page.at("dropped_through").as_int64(); dropped > after_) {
    spdlog::warn("the cluster no longer has any alerts up to {}", dropped);
  }
  after_ = end_of(page);
  return page.at("alerts").as_array();
}

}  // namespace comove::cli
