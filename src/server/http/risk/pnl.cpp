// The part of RiskApi that is about books' gains and losses.
#include <algorithm>
#include <memory>
#include <set>
#include <utility>

#include "http/risk/risk_api.hpp"
#include "risk/gains/gain_report.hpp"
#include "screen/encode.hpp"

namespace comove::http {
namespace {

using history::Answer;
using risk::Gains;

constexpr std::chrono::seconds kDay = 24h;
constexpr std::chrono::days kLongestRange{366};
constexpr std::int64_t kUsualBooks = 100;
constexpr std::int64_t kUsualNames = 10;
constexpr std::int64_t kMostOfEach = 100'000;
constexpr std::size_t kMostNamedBooks = 100;
/// Of one series, and of all names and points that are kept or shown for one request.
constexpr std::int64_t kMostPoints = 2000;
constexpr std::size_t kMostItems = 2'000'000;
/// So many books' earlier entries are asked of the log at once.
constexpr std::size_t kReadAhead = 1024;

std::optional<Version> version_in(const Target& target, std::string_view name,
                                  const history::Subject& subject) {
  const auto number = target.number(name, 0, screen::kMaxVersion);
  return number ? std::optional{subject.floor(to_version(*number))} : std::nullopt;
}

}  // namespace

struct RiskApi::GainRequest {
  users::Caller who;
  /// As the caller wrote them. None stands for all.
  std::set<std::string> names;
  bool holds_present = false;
  history::Subject subject;
  risk::GainReport report;
  Gains::Question question;
  bool has_books = false;
  bool has_result = false;
  Handle reading;
};

void RiskApi::pnl(const Target& target, const history::Subject& subject, const Asker& asker,
                  const history::Reply& reply) {
  const auto request = std::make_shared<GainRequest>(GainRequest{asker.who});
  request->subject = subject;
  request->holds_present = target.choice("positions", "then", "now");
  for (const auto& [name, value] : target.parameters()) {
    if (name == "book") request->names.insert(value);
  }
  if (request->names.size() > kMostNamedBooks) {
    throw Error("name at most {} books, or leave book out to get all", kMostNamedBooks);
  }

  // It is sealed already, so the catalog that the job waits for has every trade that counts for it.
  const risk::HistoryPtr market = service_.market().newest();
  const Version newest = std::max({subject.last, market ? market->version() : Version{},
                                   publisher_.newest(publisher_.settings()->views(0).name())});
  Gains::Question& question = request->question;
  question.who = asker.who;
  const Version to = version_in(target, "to", subject).value_or(Version::max());
  question.to = std::min(to, newest);
  question.is_live = to > newest;
  const Version midnight = std::chrono::floor<std::chrono::days>(question.to - 1s);
  const Version from =
      version_in(target, "from", subject).value_or(std::max(subject.floor(midnight), Version{}));
  if (from > to) throw Error("from is after to");
  if (question.to - from > kLongestRange)
    throw Error("from is over {} days before to", kLongestRange.count());
  const std::chrono::seconds every{target.number("every", 60, kDay.count()).value_or(0)};
  if (every % 1min != 0s) throw Error("every must be a multiple of 60 seconds");
  if (every > 0s && (question.to - from) / every > kMostPoints) {
    throw Error("a series has at most {} points; give a longer every", kMostPoints);
  }
  // One account then serves every question about a day, whatever its series.
  question.period = question.is_live && question.to - from <= kDay ? 1min : every;
  request->report = {
      .from = std::min(from, question.to),
      .step = subject.step,
      .view = subject.view,
      .limit =
          static_cast<std::size_t>(target.number("limit", 0, kMostOfEach).value_or(kUsualBooks)),
      .names =
          static_cast<std::size_t>(target.number("names", 0, kMostOfEach).value_or(kUsualNames)),
      .every = every,
      .is_csv = target.choice("format", "json", "csv")};
  read(asker, [=, this] { return answer_gains(request, reply); });
}

std::optional<Jobs::Step> RiskApi::choose_books(GainRequest& request) {
  risk::Books& books = service_.books();
  std::vector<risk::HeadPtr> heads;
  if (request.names.empty()) heads = books.readable(request.who);
  for (const std::string& name : request.names) {
    const risk::HeadPtr head = books.find(request.who, id_meant(request.who, name));
    if (!head) return no_such("book", name);
    if (std::ranges::count(heads, head) == 0) heads.push_back(head);
  }
  const risk::GainReport& report = request.report;
  Gains::Question& question = request.question;
  question.books.clear();
  std::size_t items = 0;
  std::size_t coming = 0;
  const std::size_t points = report.every > 0s ? (question.to - report.from) / report.every : 0;
  for (const risk::HeadPtr& head : heads) {
    const std::optional<Version> from =
        request.holds_present
            ? report.from
            : books.readable_after(request.who, head,
                                   std::max(report.from, head->counts_after(request.who)));
    if (!from && ++coming == kReadAhead) break;
    if (!from || (*from >= question.to && *from > report.from && !question.is_live)) continue;
    question.books.push_back({head, *from, request.holds_present ? books.revision_of(*head) : 0});
    items += question.books.size() <= report.limit || question.period == report.every ? points : 0;
    if (question.books.size() <= report.limit)
      items += std::min<std::size_t>(report.names, head->book.size());
  }
  if (coming > 0) return Jobs::Wait{};
  if (items <= kMostItems) return std::nullopt;
  return limit_response(Status::payload_too_large, "items",
                        fmt::format("an answer has at most {} names and points; ask for fewer "
                                    "books or names, or a longer every",
                                    kMostItems));
}

bool RiskApi::find_groups(GainRequest& request) {
  const Version version = std::min(request.question.to, request.subject.last);
  if (request.has_result || version == Version{} || request.report.is_csv) return true;
  if (request.reading) return false;
  const auto take = [&request](wire::Result& result) {
    if (!request.subject.hides(to_version(result.version())))
      request.report.result = std::move(result);
  };
  const auto done = [this, &request](const std::optional<Error>& error) {
    const Handle own = std::move(request.reading);
    request.has_result = !error;
    if (!error) jobs_.wake();
  };
  request.reading = history_.archive().newest_result(request.subject.view, version, take, done);
  return false;
}

Jobs::Step RiskApi::answer_gains(const std::shared_ptr<GainRequest>& request,
                                 const history::Reply& reply) {
  if (!reply.is_wanted())
    return error_response(Status::service_unavailable, history::unwanted().text);
  if (!request->has_books) {
    if (std::optional<Jobs::Step> obstacle = choose_books(*request)) return *obstacle;
    request->has_books = true;
  }
  if (!find_groups(*request) || awaits_instruments()) return Jobs::Wait{};
  request->report.market = instruments();
  const auto text = std::make_shared<std::string>();
  const auto write = [text, request](risk::GainLedger& ledger, std::span<Gains::Row> rows,
                                     Version to) {
    *text = request->report.write(ledger, rows, to);
  };
  const auto done = [=, this] {
    const auto is_readable = [&](const Gains::Wanted& book) {
      const risk::HeadPtr head = service_.books().find(request->who, book.head->id());
      return head && (request->holds_present || head->counts_after(request->who) <= book.from);
    };
    if (!still_holds(registry_, request->who) ||
        !std::ranges::all_of(request->question.books, is_readable)) {
      return reply({Answer::Status::kUnavailable,
                    "the books that you may read have changed meanwhile; try again"});
    }
    reply({.text = std::move(*text)});
  };
  switch (service_.gains().ask(request->question, write, done)) {
    case Gains::Status::kReady:
      return Jobs::HandedOn{};
    case Gains::Status::kComing:
      return Jobs::Wait{};
    default:
      return error_response(
          Status::not_found,
          "the log no longer has all the versions of that time; give a later from", "deleted");
  }
}

}  // namespace comove::http
