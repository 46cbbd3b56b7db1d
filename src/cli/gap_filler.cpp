#include "cli/gap_filler.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "screen/encode.hpp"
#include "screen/json.hpp"

namespace comove::cli {
namespace {

namespace json = boost::json;
using Type = screen::Message::Type;

/// The longest range of results that a publisher gives in one answer.
constexpr int kPageSteps = 120;
constexpr Duration kRetryPause = 200ms;

bool may_be_in_history(const screen::Message& message) {
  return message.type == Type::kSkipped &&
         (message.reason == "not kept" || message.reason == "slow reader" ||
          message.reason == "changed publisher");
}

Version version_in(const json::value& document, const char* field) {
  return to_version(document.at(field).as_int64());
}

}  // namespace

/// What comes while a gap is being filled only lengthens the gap, so nothing piles up here.
void GapFiller::take(const screen::Message& message) {
  if (message.type == Type::kGraph && message.to >= first_ && message.to <= last_) return;
  const bool covers = message.type == Type::kResult || message.type == Type::kSkipped;
  if (!covers || (!timer_ && !may_be_in_history(message))) return show_(message);
  last_ = message.to;
  if (timer_) return;
  first_ = next_ = message.from;
  page_steps_ = kPageSteps;
  timer_ = env_.after(0s, [this] { fill_page(); });
}

void GapFiller::fill_page() {
  bool has_moved = false;
  if (step_ == 0s) {
    const auto cluster = ask("/v1/cluster", {});
    has_moved = cluster.has_value();
    if (cluster) step_ = std::chrono::seconds{cluster->at("step").as_int64()};
  } else {
    const Version to = std::min(last_, next_ + (page_steps_ - 1) * step_);
    const auto page = ask("/v1/results", to);
    const auto events = page ? ask("/v1/events", to) : std::nullopt;
    has_moved = events && show_page(*page, events->at("events").as_array());
    if (has_moved) next_ = to + step_;
    if (has_moved && next_ <= last_ && page->at("results").as_array().empty()) pass_gap();
  }
  timer_.reset();
  if (next_ <= last_) timer_ = env_.after(has_moved ? 0s : kRetryPause, [this] { fill_page(); });
}

void GapFiller::pass_gap() {
  const std::string from = std::to_string(count(next_));
  const Publishers::Answer later =
      publishers_.ask({.path = "/v1/results/" + from,
                       .query = {{"view", view_}, {"or_later", "true"}, {"groups_first", "true"}}});
  const Version to =
      later.is_ok() ? std::min(last_, version_in(later.body, "version") - step_) : last_;
  if (to < next_) return;
  // Only a search of spells takes a range of any length.
  const Publishers::Answer search = publishers_.ask(
      {.path = "/v1/groups",
       .query = {{"view", view_}, {"from", from}, {"to", std::to_string(count(to))}},
       .symbols = {"-"}});
  const json::value* gaps = search.body.if_contains("gaps");
  if (gaps == nullptr || gaps->as_array().empty()) return;
  const json::value& gap = gaps->at(0);
  if (version_in(gap, "from") == next_ &&
      show_page({{"results", json::array{}}, {"gaps", json::array(1, gap)}}, {})) {
    next_ = version_in(gap, "to") + step_;
  }
}

std::optional<json::object> GapFiller::ask(const std::string& path, std::optional<Version> to) {
  Publishers::Request request{.path = path};
  if (to) {
    request.query = {{"from", std::to_string(count(next_))}, {"to", std::to_string(count(*to))}};
    request.query["view"] = view_;
  }
  const Publishers::Answer answer = publishers_.ask(request);
  const bool may_shrink = answer.is_too_long && page_steps_ > 1;
  if (answer.is_ok() || !(answer.may_pass || may_shrink)) return answer.value();
  if (!may_shrink) spdlog::warn("waiting for history: {}", answer.reason);
  page_steps_ = std::max(page_steps_ / 2, 1);
  return {};
}

bool GapFiller::show_page(const json::object& page, const json::array& events) {
  on_page_();
  std::map<Version, const json::object*> parts;
  for (const json::value& result : page.at("results").as_array()) {
    parts[version_in(result, "version")] = &result.as_object();
  }
  for (const json::value& gap : page.at("gaps").as_array()) {
    parts[version_in(gap, "from")] = &gap.as_object();
  }
  for (const auto& [version, part] : parts) {
    next_ = version;
    if (!part->contains("cause")) {
      show_result(*part, events);
      continue;
    }
    const std::string cause{part->at("cause").as_string()};
    if (cause == "not yet") return false;
    show_({.type = Type::kSkipped,
           .from = version,
           .to = to_version(part->at("to").as_int64()),
           .reason = cause == "never computed" ? "pipeline behind" : cause});
  }
  return true;
}

void GapFiller::show_result(const json::object& result, const json::array& events) {
  // History does not say how old it is on the cluster's clock, so it never passes for timely.
  const Duration age = std::max<Duration>(env_.wall_clock() - next_, screen::kLateAfter + 1ms);
  json::object message{
      {"type", "result"}, {"version", count(next_)}, {"late", true}, {"age_ms", age / 1ms}};
  for (const auto& [name, value] : result) {
    if (name != "groups") message[name] = value;
  }
  std::ranges::copy_if(
      events, std::back_inserter(message["events"].emplace_array()),
      [&](const json::value& event) { return version_in(event, "version") == next_; });
  message["groups"] = result.at("groups");
  show_(screen::decode(screen::compact(message)));
}

}  // namespace comove::cli
