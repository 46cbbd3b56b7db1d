#include "roles/gateway/sites/handover.hpp"

#include <algorithm>
#include <ranges>
#include <vector>

#include "base/error.hpp"
#include "market/quote_codec.hpp"
#include "roles/gateway/line_timing.hpp"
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
constexpr Duration kComparePeriod = 100ms;

/// When a line last started in one log.
struct Start {
  std::string line;
  std::string log;
  std::int64_t at_ns;
  bool runs;
};

/// Those that the main log knows of, in the order of their lines.
std::vector<Start> starts_in(const Lines& lines) {
  std::vector<Start> starts;
  for (const auto& [name, line] : lines) {
    if (line.run() == 0 || line.site().retired()) continue;
    if (!line.has_site()) starts.push_back({name, {}, line.started_ns(), !line.ended()});
    for (const wire::SiteLine& each : line.site().lines().lines()) {
      starts.push_back({each.name(), name, each.started_ns(), !each.ended()});
    }
  }
  std::ranges::stable_sort(starts, {}, &Start::line);
  return starts;
}

std::int64_t newest_start(const Lines& lines, const std::string& name) {
  std::int64_t newest = 0;
  for (const auto& [log, site] : lines) {
    if (const wire::SiteLine* line = line_at_site(site, name)) {
      newest = std::max(newest, line->started_ns());
    }
  }
  return newest;
}

void merge(wire::LineMark& newest, const wire::LineMark& other) {
  newest.set_has_run(newest.has_run() || other.has_run());
  newest.set_partial(newest.partial() || other.partial());
  newest.set_runs(newest.runs() || other.runs());
  newest.set_held(newest.held() || other.held());
  newest.set_started_ns(std::max(newest.started_ns(), other.started_ns()));
  if (reached_time(other.timing()) > reached_time(newest.timing())) {
    *newest.mutable_timing() = other.timing();
  }
  newest.set_relayed(newest.relayed() || other.relayed());
  newest.set_losses(std::max(newest.losses(), other.losses()));
  if (other.cursor().empty()) return;
  const std::int64_t older = newest.cursor().empty() ? 0 : std::min(newest.at_ns(), other.at_ns());
  newest.set_second_ns(std::max({newest.second_ns(), other.second_ns(), older}));
  if (other.at_ns() < newest.at_ns()) return;
  newest.set_cursor(other.cursor());
  newest.set_at_ns(other.at_ns());
  newest.set_taken_ns(other.taken_ns());
}

/// Adds what one log has stored of the mark's line.
void describe_stored(const Lines& lines, wire::LineMark& mark) {
  const StoredCursor cursor = lines.cursor_of(mark.line());
  mark.set_cursor(cursor.bytes);
  mark.set_at_ns(cursor.at_ns);
  if (const wire::LineState* last = lines.find_last(mark.line())) {
    *mark.mutable_timing() = legacy_of(*last);
    mark.set_started_ns(last->started_ns());
    mark.set_taken_ns(last->taken_ns());
    mark.set_losses(last->losses());
  }
}

bool is_running(const wire::LineState& line) {
  return line.run() != 0 && line.run() != Lines::kForgottenRun && !line.ended();
}

std::uint64_t run_of(const wire::OpenLine& request) {
  return request.twin().empty() ? request.run() : twin_run(request.twin());
}

/// A site that has not been heard since format 3 has not said which of its lines have cursors. It
/// may have been removed long ago, so a line that another log has had does not wait for it.
bool may_have_cursor(const Lines& lines, const wire::SiteState& site, const wire::SiteLine& line) {
  if (line.has_cursor() || site.log() != 0) return line.has_cursor();
  const auto lists_it = [&](const auto& each) { return line_at_site(each.second, line.name()); };
  return lines.find_last(line.name()) == nullptr && std::ranges::count_if(lines, lists_it) == 1;
}

}  // namespace

void describe_claim(const Ledger& ledger, const wire::LineState& line, wire::SiteLine& claim) {
  claim.set_has_cursor(!line.cursor().empty());
  claim.set_started_ns(line.started_ns());
  const auto is_twins = [&](std::uint64_t run) {
    return ledger.twins().find(line.name(), run) != nullptr;
  };
  const auto earlier = line.fenced_runs() | std::views::reverse;
  if (is_twins(line.run()) || (!line.kind_known() && line.through() > 0)) {
    claim.set_twin_run(line.run());
  } else if (const auto run = std::ranges::find_if(earlier, is_twins); run != earlier.end()) {
    claim.set_twin_run(*run);
  }
}

void Handover::set_leader(Leader* leader) {
  leader_ = leader;
  inquiries_.clear();
  is_known_kept_ = false;
}

void Handover::keep_claims() {
  if (leader_ != nullptr && known_ && !std::exchange(is_known_kept_, true)) {
    leader_->keep_claims(*known_);
  }
}

std::optional<wire::LineMark> Handover::admit(const wire::OpenLine& request) {
  wire::LineMark question;
  question.set_line(request.line());
  question.set_run(run_of(request));
  if (request.resumes() || request.existing() || !wire::is_name(request.line())) return question;
  question.set_yields(leader_->are_twins_back(request));
  if (!question.yields() && leader_->lines().find_run(request.line(), question.run()) != nullptr) {
    return question;
  }
  const std::int64_t known =
      known_ ? known_->started_ns() : newest_start(leader_->lines(), request.line());
  question.set_started_ns(std::max(count(leader_->clock().value_or(env_.wall_clock())), known));
  std::optional<wire::LineMark> others = gather(question, std::nullopt);
  if (others) others->set_losses(count_losses(*others));
  return others;
}

/// No log drops a cursor. So if the newest was taken from a log, and all have answered without one
/// as new as that, the log has been restored to before quotes that the cursor stands for.
std::uint32_t Handover::count_losses(const wire::LineMark& others) const {
  wire::LineMark own;
  own.set_line(others.line());
  describe_stored(leader_->lines(), own);
  wire::LineMark all = others;
  merge(all, own);
  // A log that has the twins' run answers without its cursor.
  const bool has_all_cursors = !all.partial() && !all.has_run() && !all.runs();
  return all.losses() + (has_all_cursors && all.taken_ns() > all.second_ns() ? 1 : 0);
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
    known.set_started_ns(std::max(known.started_ns(), claim.started_ns()));
    if (!claim.has_cursor() && claim.twin_run() == 0) return;
    wire::SiteLine& told = *known.add_claims();
    told.set_name(name);
    told.set_has_cursor(claim.has_cursor());
    told.set_twin_run(claim.twin_run());
    told.set_started_ns(claim.started_ns());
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
    for (wire::SiteLine each : line.site().lines().lines()) {
      each.set_has_cursor(may_have_cursor(committed_.lines(), line.site(), each));
      add(each.name(), each);
    }
    if (line.site().lines().has_more()) known.set_has_more(true);
  }
  std::ranges::for_each(committed_.lines().evicted(), add_own);
  known.mutable_names()->Add(names.begin(), names.end());
  return known;
}

void Handover::take(const std::string& log, const wire::SiteMessage& message) {
  if (message.has_known()) {
    if (!is_site_) return restore_lost_runs(message.known());
    known_ = message.known();
    is_known_kept_ = false;
    return;
  }
  if (message.has_overtaken()) {
    if (leader_ != nullptr) give_up_if_older(message.overtaken());
    return;
  }
  const wire::LineMark& mark = message.has_question() ? message.question() : message.answer();
  if (!wire::is_name(mark.line()) || mark.cursor().size() > kMaxCursorBytes) {
    throw Error("a log sent an invalid line or cursor");
  }
  if (leader_ == nullptr) return;
  if (message.has_question()) return take_question(log, mark);
  const auto inquiry = inquiries_.find({mark.line(), mark.run()});
  if (inquiry == inquiries_.end() || inquiry->second.awaited.erase(log) == 0) return;
  merge(inquiry->second.newest, mark);
  handlers_.on_answer();
}

/// A question may have waited behind its site's backlog, and must not fence a run that has started
/// since. If it is still being asked, it soon comes again with a later time.
void Handover::take_question(const std::string& log, const wire::LineMark& question) {
  const wire::LineState* line = leader_->lines().find(question.line());
  if (line != nullptr && !line->ended() && line->started_ns() > question.started_ns()) return;
  // In this order, since the log no longer holds a line that it has released.
  const std::optional<wire::LineMark> others = gather(question, log);
  const std::optional<wire::LineMark> own = release(question);
  if (!own || !others) return;
  wire::SiteMessage answer;
  merge(*answer.mutable_answer() = *own, *others);
  answer.mutable_answer()->set_relayed(
      others->partial() || (!others->cursor().empty() && others->at_ns() >= own->at_ns()));
  handlers_.send(log, answer);
}

/// A site was told of a start that the main log no longer knows, so that has been restored. If the
/// start was in another site, it overtakes this run once that site is heard.
void Handover::restore_lost_runs(const wire::KnownLines& recounted) {
  if (leader_ == nullptr) return;
  for (const wire::SiteLine& claim : recounted.claims()) {
    const wire::LineState* line = leader_->lines().find(claim.name());
    if (line != nullptr && (!line->ended() || line->has_site())) continue;
    const std::int64_t known = std::max(line != nullptr ? line->started_ns() : 0,
                                        newest_start(leader_->lines(), claim.name()));
    if (claim.started_ns() - 1 > known && is_declared(claim.name(), committed_.settings())) {
      leader_->restore_line(claim.name(), claim.started_ns() - 1);
    }
  }
}

void Handover::end_older_runs() {
  if (env_.now() < compare_at_) return;
  compare_at_ = env_.now() + kComparePeriod;
  const std::vector<Start> starts = starts_in(leader_->lines());
  const std::int64_t clock_ns = count(leader_->clock().value_or(UnixNanos{}));
  for (const Start& start : starts) {
    // A run that has ended counts only if both dates are known, and its own is not from a fast
    // clock.
    const auto overtakes = [&](const Start& other) {
      return other.at_ns > start.at_ns &&
             (other.runs || (start.at_ns != 0 && other.at_ns <= clock_ns));
    };
    const auto rivals = std::ranges::equal_range(starts, start.line, {}, &Start::line);
    if (!start.runs || std::ranges::none_of(rivals, overtakes)) continue;
    wire::SiteMessage message;
    message.mutable_overtaken()->set_line(start.line);
    message.mutable_overtaken()->set_started_ns(start.at_ns);
    if (start.log.empty()) {
      give_up_if_older(message.overtaken());
    } else {
      handlers_.send(start.log, message);
    }
  }
}

void Handover::give_up_if_older(const wire::LineMark& overtaken) {
  const wire::LineState* line = leader_->lines().find(overtaken.line());
  if (line != nullptr && line->started_ns() <= overtaken.started_ns()) {
    leader_->give_up(overtaken.line());
  }
}

std::optional<wire::LineMark> Handover::gather(const wire::LineMark& question,
                                               const std::optional<std::string>& asker) {
  const Instant now = env_.now();
  std::erase_if(inquiries_, [&](const auto& each) { return now > each.second.asked_at + kLapse; });
  const auto [entry, is_new] = inquiries_.try_emplace({question.line(), question.run()});
  Inquiry& inquiry = entry->second;
  if (is_new) {
    inquiry = {now, now, logs_to_ask(question.line(), asker), question};
    inquiry.newest.clear_started_ns();
    inquiry.newest.set_held(holds(question.line()));
  }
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
      inquiry.awaited, [&](const std::string& log) { return has_claim(log, inquiry.newest); });
  // Twins that have their numbers here go on here, and are refused anywhere else.
  if (needed != inquiry.awaited.end() &&
      committed_.twins().find(question.line(), question.run()) == nullptr) {
    inquiry.needed = *needed;
    return std::nullopt;
  }
  wire::LineMark newest = inquiry.newest;
  if (inquiry.awaited.empty()) return newest;
  newest.set_partial(true);
  // The question's date may be from another line and a fast clock, so it stands only for an answer.
  newest.set_started_ns(std::max(newest.started_ns(), question.started_ns()));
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

/// Whether this log has the line's last cursor. Any other would have had to ask for it first.
bool Handover::holds(const std::string& name) const {
  const wire::LineState* line = leader_->lines().find(name);
  return line != nullptr && !line->cursor().empty() && line->moved_ns() == 0;
}

/// Whether that log may have something that the run needs, and that is not in `newest`.
bool Handover::has_claim(const std::string& log, const wire::LineMark& newest) const {
  // A log may think that it holds a line which has left it unawares, so only earlier claims are
  // void. A line that has lost its place no longer shows whether this log holds it.
  const Lines& own = leader_->lines();
  const wire::LineState* line = own.find(newest.line());
  std::int64_t known_ns = own.cursor_of(newest.line()).at_ns;
  if (newest.held()) {
    known_ns = std::max({known_ns, newest.at_ns(), line != nullptr ? line->started_ns() : 0});
  } else if (line != nullptr) {
    known_ns = 0;
  }
  const auto matters = [&](const wire::SiteLine& claim, bool has_cursor) {
    const bool is_old = claim.started_ns() != 0 ? claim.started_ns() < known_ns : newest.held();
    return claim.name() == newest.line() &&
           ((has_cursor && !is_old) || claim.twin_run() == newest.run());
  };
  if (is_site_) {
    const auto is_in = [&](const wire::KnownLines& known) {
      return std::ranges::any_of(
          known.claims(), [&](const auto& claim) { return matters(claim, claim.has_cursor()); });
    };
    return is_in(committed_.site().claims()) || (known_ && is_in(*known_));
  }
  const wire::SiteState& site = leader_->lines().find(log)->site();
  return !site.retired() && std::ranges::any_of(site.lines().lines(), [&](const auto& claim) {
    return matters(claim, may_have_cursor(own, site, claim));
  });
}

/// Twins that are going to be refused end nothing. A run of format 3 is not in the book of twins.
std::optional<wire::LineMark> Handover::release(const wire::LineMark& question) {
  wire::LineMark mark = question;
  mark.clear_started_ns();
  const TwinRun* twins = committed_.twins().find(question.line(), question.run());
  const wire::LineState* same = committed_.lines().find_run(question.line(), question.run());
  const wire::LineState* line = committed_.find_line(question.line());
  const bool was_fenced =
      line != nullptr && std::ranges::count(line->fenced_runs(), question.run()) > 0;
  mark.set_has_run(twins != nullptr ? twins->through() > 0
                                    : was_fenced || (same != nullptr && same->through() > 0));
  const wire::LineState* newest = leader_->lines().find(question.line());
  mark.set_runs(question.yields() && newest != nullptr && is_running(*newest));
  if (mark.has_run() || mark.runs()) return mark;
  leader_->give_up(question.line());
  if (committed_.run_serial() < leader_->run_serial() ||
      (line != nullptr && line->run() != 0 && !line->has_site() && line->moved_ns() == 0)) {
    return std::nullopt;
  }
  describe_stored(committed_.lines(), mark);
  return mark;
}

}  // namespace comove
