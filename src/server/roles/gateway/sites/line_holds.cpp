#include "roles/gateway/sites/line_holds.hpp"

#include <algorithm>

#include "roles/gateway/sites/site_line.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// Beyond these, the oldest hold of a line that has lost its place at the site is dropped. The site
/// asks again before it opens such a line.
constexpr int kMaxHolds = 4 * wire::kMaxLines;

}  // namespace

std::uint64_t ticket_of(const wire::SiteState& site, const std::string& line) {
  const auto hold = std::ranges::find(site.holds(), line, &wire::LineHold::line);
  return hold == site.holds().end() ? 0 : hold->ticket();
}

bool keeps_line(const wire::LineState& site, const std::string& line) {
  const wire::SiteLine* listed = line_at_site(site, line);
  return ticket_of(site.site(), line) != 0 || (listed != nullptr && !listed->released());
}

void change_holds(wire::SiteState& site, const wire::HoldChanges& changes) {
  auto& holds = *site.mutable_holds();
  const auto drop_first = [&](const auto& test) {
    if (const auto hold = std::ranges::find_if(holds, test); hold != holds.end()) holds.erase(hold);
  };
  auto& lines = *site.mutable_lines()->mutable_lines();
  const auto listed = [&](const std::string& name) {
    return std::ranges::find(lines, name, &wire::SiteLine::name);
  };
  for (const wire::LineMark& released : changes.released()) {
    drop_first([&](const wire::LineHold& hold) { return hold.line() == released.line(); });
    if (const auto line = listed(released.line()); line != lines.end()) line->set_released(true);
  }
  for (const wire::LineHold& granted : changes.granted()) {
    drop_first([&](const wire::LineHold& hold) { return hold.line() == granted.line(); });
    if (holds.size() >= kMaxHolds) {
      drop_first([&](const wire::LineHold& hold) { return listed(hold.line()) == lines.end(); });
    }
    *holds.Add() = granted;
  }
  site.set_holds_serial(site.holds_serial() + 1);
}

}  // namespace comove
