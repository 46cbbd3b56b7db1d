#include "roles/gateway/sites/handover.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "market/quote_codec.hpp"
#include "roles/gateway/sites/site_line.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// How long the main log waits for a site, and a site for the main log, which may be doing so.
constexpr Duration kMainPatience = 500ms;
constexpr Duration kSitePatience = 1s;
/// A site waits this long for a main log that is in reach, if it has no cursor of its own.
constexpr Duration kPatienceWithoutCursor = 5s;
/// An inquiry that nobody has come back for is dropped after this, as its answers are out of date.
constexpr Duration kLapse = 500ms;

void merge(wire::LineMark& newest, const wire::LineMark& other) {
  newest.set_has_run(newest.has_run() || other.has_run());
  newest.set_partial(newest.partial() || other.partial());
  if (other.cursor().empty() || other.at_ns() < newest.at_ns()) return;
  newest.set_cursor(other.cursor());
  newest.set_at_ns(other.at_ns());
}

std::uint64_t run_of(const wire::OpenLine& request) {
  return request.twin().empty() ? request.run() : twin_run(request.twin());
}

}  // namespace

void describe_claim(const Ledger& ledger, const wire::LineState& line, wire::SiteLine& claim) {
  claim.set_has_cursor(!line.cursor().empty());
  if (ledger.twins().find(line.name(), line.run()) != nullptr) claim.set_twin_run(line.run());
}

void Handover::set_leader(Leader* leader) {
  leader_ = leader;
  inquiries_.clear();
}

std::optional<wire::LineMark> Handover::admit(const wire::OpenLine& request) {
  wire::LineMark question;
  question.set_line(request.line());
  question.set_run(run_of(request));
  if (request.resumes() || request.existing() || !wire::is_name(request.line()) ||
      leader_->lines().find_run(request.line(), question.run()) != nullptr) {
    return question;
  }
  return gather(question, std::nullopt);
}

std::string Handover::obstacle(const wire::OpenLine& request) const {
  const auto inquiry = inquiries_.find({request.line(), run_of(request)});
  if (inquiry == inquiries_.end() || !inquiry->second.needed) return {};
  const std::string remedy = is_site_
                                 ? "the main log answers, and any site that has had the line"
                                 : fmt::format("it answers, or is given up by `comove retire {}`",
                                               *inquiry->second.needed);
  return fmt::format("only another log knows how far this line is stored, so it waits until {}",
                     remedy);
}

wire::KnownLines Handover::known_beside(const std::string& site_line) const {
  wire::KnownLines known;
  std::set<std::string> names;
  const auto add = [&](const std::string& name, const wire::SiteLine& claim) {
    names.insert(name);
    if (!claim.has_cursor() && claim.twin_run() == 0) return;
    wire::SiteLine& told = *known.add_claims();
    told.set_name(name);
    told.set_has_cursor(claim.has_cursor());
    told.set_twin_run(claim.twin_run());
  };
  const auto add_own = [&](const wire::LineState& line) {
    wire::SiteLine claim;
    describe_claim(committed_, line, claim);
    add(line.name(), claim);
  };
  known.set_has_more(committed_.lines().shelf().bytes() > 0);
  for (const auto& [name, line] : committed_.lines()) {
    if (line.run() != 0 && !line.has_site()) add_own(line);
    if (name == site_line || line.site().retired()) continue;
    for (const wire::SiteLine& each : line.site().lines().lines()) add(each.name(), each);
    if (line.site().lines().has_more()) known.set_has_more(true);
  }
  std::ranges::for_each(committed_.lines().evicted(), add_own);
  known.mutable_names()->Add(names.begin(), names.end());
  return known;
}

void Handover::take(const std::string& log, const wire::SiteMessage& message) {
  if (message.has_known()) {
    known_ = message.known();
    return;
  }
  const wire::LineMark& mark = message.has_question() ? message.question() : message.answer();
  if (!wire::is_name(mark.line()) || mark.cursor().size() > kMaxCursorBytes) {
    throw Error("a log sent an invalid line or cursor");
  }
  if (leader_ == nullptr) return;
  if (message.has_answer()) {
    const auto inquiry = inquiries_.find({mark.line(), mark.run()});
    if (inquiry == inquiries_.end() || inquiry->second.awaited.erase(log) == 0) return;
    merge(inquiry->second.newest, mark);
    return handlers_.on_answer();
  }
  std::optional<wire::LineMark> own = release(mark);
  const std::optional<wire::LineMark> others = gather(mark, log);
  if (!own || !others) return;
  merge(*own, *others);
  wire::SiteMessage answer;
  *answer.mutable_answer() = std::move(*own);
  handlers_.send(log, answer);
}

std::optional<wire::LineMark> Handover::gather(const wire::LineMark& question,
                                               const std::optional<std::string>& asker) {
  const Instant now = env_.now();
  std::erase_if(inquiries_, [&](const auto& each) { return now > each.second.asked_at + kLapse; });
  const auto [entry, is_new] = inquiries_.try_emplace({question.line(), question.run()});
  Inquiry& inquiry = entry->second;
  if (is_new) inquiry = {now, now, logs_to_ask(question.line(), asker), question};
  inquiry.asked_at = now;

  wire::SiteMessage message;
  *message.mutable_question() = question;
  Duration patience = is_site_ ? kSitePatience : kMainPatience;
  for (const std::string& log : inquiry.awaited) {
    const bool is_in_reach = handlers_.send(log, message);
    if (is_site_ && is_in_reach && committed_.lines().cursor_of(question.line()).bytes.empty()) {
      patience = kPatienceWithoutCursor;
    }
  }
  if (!inquiry.awaited.empty() && now < inquiry.since + patience) return std::nullopt;
  const auto needed = std::ranges::find_if(
      inquiry.awaited, [&](const std::string& log) { return has_claim(log, question); });
  if (needed != inquiry.awaited.end() && !holds(question)) {
    inquiry.needed = *needed;
    return std::nullopt;
  }
  wire::LineMark newest = inquiry.newest;
  if (!inquiry.awaited.empty()) newest.set_partial(true);
  return newest;
}

std::set<std::string> Handover::logs_to_ask(const std::string& line,
                                            const std::optional<std::string>& asker) const {
  std::set<std::string> logs;
  if (is_site_ &&
      (!known_ || known_->has_more() || std::ranges::count(known_->names(), line) > 0)) {
    logs.emplace();
  }
  for (const auto& [name, site] : leader_->lines()) {
    if (site.site().retired()) continue;
    if (site.site().lines().has_more() || line_at_site(site, line) != nullptr) logs.insert(name);
  }
  if (asker) logs.erase(*asker);
  return logs;
}

/// Whether this log has what the run needs. Any other would have had to ask for it first.
bool Handover::holds(const wire::LineMark& question) const {
  const wire::LineState* line = leader_->lines().find(question.line());
  return (line != nullptr && !line->cursor().empty() && !line->moved()) ||
         committed_.twins().find(question.line(), question.run()) != nullptr;
}

bool Handover::has_claim(const std::string& log, const wire::LineMark& question) const {
  const auto matters = [&](const wire::SiteLine& claim) {
    return claim.name() == question.line() &&
           (claim.has_cursor() || claim.twin_run() == question.run());
  };
  if (is_site_) return known_ && std::ranges::any_of(known_->claims(), matters);
  const wire::SiteState& site = leader_->lines().find(log)->site();
  return !site.retired() && std::ranges::any_of(site.lines().lines(), matters);
}

/// Twins that are going to be refused end nothing. A run of format 3 is not in the book of twins.
std::optional<wire::LineMark> Handover::release(const wire::LineMark& question) {
  wire::LineMark mark = question;
  const TwinRun* twins = committed_.twins().find(question.line(), question.run());
  const wire::LineState* same = committed_.lines().find_run(question.line(), question.run());
  mark.set_has_run(twins != nullptr ? twins->through() > 0
                                    : same != nullptr && same->through() > 0);
  if (mark.has_run()) return mark;
  leader_->give_up(question.line());
  const wire::LineState* line = committed_.find_line(question.line());
  if (committed_.run_serial() < leader_->run_serial() ||
      (line != nullptr && line->run() != 0 && !line->moved())) {
    return std::nullopt;
  }
  const StoredCursor cursor = committed_.lines().cursor_of(question.line());
  mark.set_cursor(cursor.bytes);
  mark.set_at_ns(cursor.at_ns);
  return mark;
}

}  // namespace comove
