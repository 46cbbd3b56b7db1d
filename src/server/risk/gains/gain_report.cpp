#include "risk/gains/gain_report.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <ranges>
#include <vector>

#include "documents/documents.hpp"
#include "documents/spreadsheet.hpp"
#include "events/outline.hpp"
#include "screen/json.hpp"
#include "wire/members.hpp"

namespace comove::risk {
namespace {

namespace json = boost::json;
using Name = GainLedger::Name;

/// To the cent, and never -0.
double cents(double amount) { return std::round(100 * amount) / 100 + 0.0; }
json::value money(double amount) { return screen::rounded(cents(amount), 2); }

struct Book {
  const Gains::Row* row = nullptr;
  GainLedger::Sums sums;
};

json::object describe(const GainLedger::Sums& sums, json::object fields = {}) {
  fields["gain"] = money(sums.gain);
  fields["overnight"] = money(sums.overnight);
  fields["net"] = money(sums.stake.net);
  fields["gross"] = money(sums.stake.gross);
  return fields;
}

json::array describe_names(std::vector<Name> names, std::size_t most) {
  std::erase_if(names, [](const Name& name) { return cents(name.gain) == 0; });
  const auto last = names.begin() + static_cast<std::ptrdiff_t>(std::min(most, names.size()));
  std::ranges::partial_sort(names, last, {}, [](const Name& name) {
    return std::pair{-std::abs(name.gain), name.symbol};
  });
  names.erase(last, names.end());
  return screen::array_of(names, [](const Name& name) {
    return json::object{
        {"symbol", name.symbol}, {"gain", money(name.gain)}, {"value", money(name.value)}};
  });
}

json::array describe_groups(const wire::Result& result, GroupRisks& risks,
                            std::span<const Name> names, const Stake& whole) {
  struct Part {
    int rank = 0;
    double gain = 0;
    Stake stake;
  };
  std::vector<Part> parts(result.groups_size());
  for (const Name& name : names) {
    const auto rank = risks.rank_of(name.key);
    if (!rank) continue;
    parts[*rank].rank = static_cast<int>(*rank);
    parts[*rank].gain += name.gain;
    parts[*rank].stake.add(Position{name.key, name.value});
  }
  std::erase_if(parts, [](const Part& it) { return it.stake.gross == 0 && cents(it.gain) == 0; });
  std::ranges::stable_sort(parts, {}, &Part::gain);
  return screen::array_of(parts, [&](const Part& part) {
    const wire::Group& group = result.groups(part.rank);
    json::object fields{{"id", group.id()}, {"size", wire::size_of(group)}};
    fields["sample"] =
        screen::array_of(group.members() | std::views::take(events::GroupOutline::kSampleMembers));
    fields["gain"] = money(part.gain);
    fields["net"] = money(part.stake.net);
    fields["gross"] = money(part.stake.gross);
    fields["share"] = screen::rounded(part.stake.share_of(whole), 6);
    return fields;
  });
}

std::string as_csv(std::span<const Book> books, Version to) {
  std::string text = "\ufeffbook,owner,from,to,gain,overnight,net,gross\r\n";
  for (const auto& [row, sums] : books) {
    text += fmt::format("{},{},{},{},{:.2f},{:.2f},{:.2f},{:.2f}\r\n",
                        documents::text_cell(documents::name_of(row->head->id())),
                        documents::text_cell(row->head->book.owner()),
                        count(std::min(row->from, to)), count(to), cents(sums.gain),
                        cents(sums.overnight), cents(sums.stake.net), cents(sums.stake.gross));
  }
  return text;
}

}  // namespace

std::string GainReport::write(GainLedger& ledger, std::span<Gains::Row> rows, Version to) const {
  std::vector<Book> books;
  json::array lost;
  GainLedger::Sums total;
  for (Gains::Row& row : rows) {
    if (row.unopened)
      ledger.open(row.account = std::make_shared<Account>(0s), row.unopened->positions);
    if (!row.account) {
      lost.push_back(
          json::object{{"name", documents::name_of(row.head->id())}, {"id", row.head->id()}});
      continue;
    }
    const GainLedger::Sums& sums = books.emplace_back(Book{&row, ledger.sums(*row.account)}).sums;
    total.gain += sums.gain;
    total.overnight += sums.overnight;
    total.stake.add(sums.stake);
  }
  json::object fields{{"from", count(from)},
                      {"to", count(to)},
                      {"step", step.count()},
                      {"view", documents::name_of(view)}};
  if (result) fields["groups_at"] = result->version();
  fields["count"] = books.size();
  fields["total"] = describe(total);
  std::ranges::stable_sort(books, {}, [](const Book& book) { return cents(book.sums.gain); });
  books.resize(std::min(books.size(), limit));
  if (is_csv) return as_csv(books, to);

  GroupRisks risks;
  if (result) risks.move_to(*result, nullptr);
  fields["books"] = screen::array_of(books, [&](const Book& book) {
    const BookHead& head = *book.row->head;
    json::object own = describe(book.sums, {{"name", documents::name_of(head.id())},
                                            {"id", head.id()},
                                            {"owner", head.book.owner()},
                                            {"from", count(std::min(book.row->from, to))}});
    const std::vector<Name> all = ledger.names(*book.row->account);
    Stake unmatched;
    for (const Name& name : all) {
      if (name.value == 0 || !name.symbol.empty() || market.has(name.key)) continue;
      unmatched.add(Position{name.key, name.value});
    }
    own["unmatched"] = json::object{{"size", unmatched.size}, {"gross", money(unmatched.gross)}};
    own["names"] = describe_names(all, names);
    own["groups"] = result ? describe_groups(*result, risks, all, book.sums.stake) : json::array{};
    if (every == 0s) return own;
    own["series"] =
        screen::array_of(ledger.series(*book.row->account, every, to), [](const auto& it) {
          return json::array{count(it.version), money(it.gain)};
        });
    return own;
  });
  fields["lost"] = std::move(lost);
  return screen::compact(fields);
}

}  // namespace comove::risk
