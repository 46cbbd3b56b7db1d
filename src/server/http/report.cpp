#include "http/report.hpp"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <memory>
#include <set>
#include <utility>

#include "base/money.hpp"
#include "http/report_csv.hpp"
#include "screen/encode.hpp"
#include "screen/json.hpp"
#include "screen/query.hpp"

namespace comove::http {
namespace {

namespace json = boost::json;
using screen::Query;

constexpr std::int64_t kDaySeconds = 86'400;
/// The day on which clocks go back.
constexpr std::int64_t kLongestSeconds = kDaySeconds + 3600;

/// The versions after `from`, up to and including `to`.
struct Span {
  std::int64_t from = 0;
  std::int64_t to = 0;
};

Span span_in(const Target& target, std::int64_t now) {
  const auto from = target.number("from", 0, screen::kMaxVersion - kLongestSeconds);
  const auto to = target.number("to", 0, screen::kMaxVersion);
  std::int64_t start = from.value_or(now - now % kDaySeconds);
  if (const std::string day{target.text("day")}; !day.empty()) {
    absl::CivilDay civil;
    if (from || to) throw Error("give day, or from and to, but not both");
    if (!absl::ParseCivilTime(day, &civil) || absl::FormatCivilTime(civil) != day ||
        civil.year() < 1970 || civil.year() >= 2100) {
      throw Error("day must be a date such as 2022-02-11");
    }
    start = absl::ToUnixSeconds(absl::FromCivil(civil, absl::UTCTimeZone()));
  }
  const Span span{start, to.value_or(start + kDaySeconds)};
  if ((to && !from) || span.to <= span.from || span.to - span.from > kLongestSeconds) {
    throw Error("to goes with from, and must be after it by at most 25 hours");
  }
  if (span.from >= now) throw Error("that day has not begun");
  return {span.from, std::min(span.to, now)};
}

class Report : public std::enable_shared_from_this<Report> {
 public:
  Report(const Target& target, Span span, Inquire inquire, Respond respond)
      : view_(target.text("view")),
        is_csv_(target.choice("format", "json", "csv")),
        has_csv_(target.choice("with_csv", "false", "true")),
        span_(span),
        inquire_(std::move(inquire)),
        respond_(std::move(respond)),
        fields_{{"from", span.from},  {"to", span.to},           {"view", view_},
                {"version", nullptr}, {"groups", json::array{}}, {"events", json::array{}},
                {"total", nullptr},   {"books", json::array{}},  {"notes", json::array{}}} {}

  void begin() {
    ask("/v1/inbox", {{"from", text(span_.from + 1)}, {"to", text(span_.to)}, {"limit", "5000"}},
        "", &Report::take_alerts);
  }

 private:
  /// It gets null if there is no such thing.
  using Take = void (Report::*)(json::object*);

  static std::string text(std::int64_t number) { return std::to_string(number); }

  void note(const std::string& words) { fields_["notes"].get_array().emplace_back(words); }

  /// A part that the log does not have is noted as `lacking`. Any other failure is the report's.
  void ask(const std::string& path, Query query, const std::string& lacking, Take take) {
    std::erase_if(query, [](const auto& parameter) { return parameter.second.empty(); });
    inquire_(screen::target_of(path, query), [self = shared_from_this(), lacking,
                                              take](Response got) {
      if (got.result() != Status::ok && (got.result() != Status::not_found || lacking.empty())) {
        return self->respond_(std::move(got));
      }
      json::object answer = std::move(json::parse(got.body()).as_object());
      if (got.result() == Status::ok) return std::invoke(take, *self, &answer);
      if (answer["cause"] == "no such view") return self->respond_(std::move(got));
      self->note(fmt::format("{}: {}", lacking, std::string_view{answer.at("reason").as_string()}));
      std::invoke(take, *self, nullptr);
    });
  }

  void take_alerts(json::object* page) {
    json::array& alerts = page->at("alerts").as_array();
    std::ranges::reverse(alerts);
    if (const std::int64_t count = page->at("count").as_int64(); count > std::ssize(alerts)) {
      note(fmt::format("these are the newest {} of {} alerts; the inbox has the rest",
                       alerts.size(), count));
    }
    if (page->at("dropped_through").as_int64() / 1'000'000 > span_.from) {
      note("the cluster may no longer have some of the alerts");
    }
    fields_["alerts"] = std::move(alerts);
    ask("/v1/results/" + text(span_.to),
        {{"view", view_}, {"or_earlier", "true"}, {"groups_first", "true"}}, "no groups",
        &Report::take_result);
  }

  void take_result(json::object* result) {
    if (result != nullptr && view_.empty()) fields_["view"] = result->at("view");
    if (result != nullptr && result->at("version").as_int64() > span_.from) {
      fields_["version"] = result->at("version");
      fields_["groups"] = std::move(result->at("groups"));
    }
    ask("/v1/events", {{"view", view_}, {"from", text(span_.from + 1)}, {"to", text(span_.to)}},
        "no events", &Report::take_events);
  }

  void take_events(json::object* page) {
    if (page != nullptr) {
      fields_["events"] = std::move(page->at("events"));
      std::set<std::string_view> causes;
      for (const json::value& gap : page->at("gaps").as_array()) {
        const std::string_view cause = gap.at("cause").as_string();
        if (cause == "deleted" || cause == "never computed" || cause == "view not in force") {
          causes.insert(cause);
        }
      }
      for (const std::string_view cause : causes) {
        note(fmt::format("the events of some versions are not known: {}", cause));
      }
    }
    ask("/v1/pnl",
        {{"view", view_}, {"from", text(span_.from)}, {"to", text(span_.to)}, {"limit", "1000"}},
        "no gains or losses", &Report::take_books);
  }

  void note_unmatched(const json::array& books) {
    std::int64_t size = 0;
    double gross = 0;
    for (const json::value& book : books) {
      size += book.at("unmatched").at("size").as_int64();
      gross += book.at("unmatched").at("gross").to_number<double>();
    }
    if (size == 0) return;
    note(fmt::format("the gains leave out positions that match no instrument: {}, gross {}", size,
                     money_text(gross)));
  }

  void take_books(json::object* pnl) {
    if (pnl != nullptr) {
      const json::array& books = (fields_["books"] = std::move(pnl->at("books"))).as_array();
      if (const std::int64_t count = pnl->at("count").as_int64(); count > std::ssize(books)) {
        note(fmt::format("these are the worst {} of {} books", books.size(), count));
      }
      if (const std::size_t lost = pnl->at("lost").as_array().size(); lost > 0) {
        note(fmt::format("{} books are left out, as the log no longer has their positions", lost));
      }
      note_unmatched(books);
      fields_["total"] = std::move(pnl->at("total"));
    }
    if (!is_csv_ && !has_csv_) return respond_(json_response(screen::compact(fields_)));
    std::string csv = report_csv(fields_);
    if (!is_csv_) fields_["csv"] = csv;
    Response response = is_csv_
                            ? make_response(Status::ok, "text/csv; charset=utf-8", std::move(csv))
                            : json_response(screen::compact(fields_));
    const absl::Time middle = absl::FromUnixSeconds((span_.from + span_.to) / 2);
    // The audit trail knows an export by this header.
    response.set(Field::content_disposition,
                 !is_csv_ ? "inline"
                          : absl::FormatTime(R"(attachment; filename="comove-report-%F.csv")",
                                             middle, absl::UTCTimeZone()));
    respond_(std::move(response));
  }

  std::string view_;
  bool is_csv_;
  bool has_csv_;
  Span span_;
  Inquire inquire_;
  Respond respond_;
  json::object fields_;
};

}  // namespace

void make_report(const Target& target, UnixNanos now, Inquire inquire, Respond respond) {
  const Span span = span_in(target, now.time_since_epoch() / 1s);
  std::make_shared<Report>(target, span, std::move(inquire), std::move(respond))->begin();
}

}  // namespace comove::http
