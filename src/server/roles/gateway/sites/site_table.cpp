#include "roles/gateway/sites/site_table.hpp"

#include <algorithm>
#include <span>

#include "cluster/site.hpp"
#include "market/prices.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

std::size_t bytes_of_count(const std::string& line) { return line.size() + 24; }

}  // namespace

SiteTable::SiteTable(const wire::SiteBookState& state)
    : number_(state.number()),
      unheard_from_(state.unheard_from()),
      shift_{state.shifted_from(), state.shifted_until(), state.shift()} {
  for (const wire::SiteBookState::Count& each : state.counts()) {
    add(to_version(each.version()), each.line(), each.quotes());
  }
  for (const wire::SiteLine& line : state.late())
    late_from_[line.name()] = to_version(line.late_from());
}

void SiteTable::save(wire::SiteBookState& state) const {
  state.set_number(number_);
  state.set_unheard_from(unheard_from_);
  state.set_shifted_from(shift_.from);
  state.set_shifted_until(shift_.until);
  state.set_shift(shift_.by);
  for (const auto& [name, version] : late_from_) {
    wire::SiteLine& line = *state.add_late();
    line.set_name(name);
    line.set_late_from(count(version));
  }
  for (const auto& [version, lines] : counts_) {
    for (const auto& [line, quotes] : lines) {
      wire::SiteBookState::Count& each = *state.add_counts();
      each.set_version(count(version));
      each.set_line(line);
      each.set_quotes(quotes);
    }
  }
}

void SiteTable::take(const std::string& line, const QuoteBatch& batch, Version sealed,
                     const wire::Settings& settings) {
  if (settings.site().empty() || batch.empty()) return;
  const std::chrono::seconds step = wire::step_of(settings);
  const auto count_for_one_version = [&](std::size_t quotes, UnixNanos oldest) {
    const Version version = first_version(oldest, sealed, step);
    const Counts& lines = counts_[version];
    const bool fits = lines.size() < kMaxCountedLines || lines.contains(line);
    const std::string name = fits ? line : line_of_site(settings.site());
    add(version, name, quotes);
    if (oldest >= sealed) return;
    Version& late_from = late_from_.try_emplace(name, sealed).first->second;
    late_from = std::min(late_from, first_version(oldest, {}, step));
  };
  const BatchTimes& times = batch.times();
  if (times.newest < first_version(times.oldest, sealed, step)) {
    return count_for_one_version(batch.size(), times.oldest);
  }
  // Neighbouring quotes nearly always count for the same version.
  const std::span<const Quote> quotes = batch.quotes();
  for (auto first = quotes.begin(); first != quotes.end();) {
    const Version version = first_version(first->time, sealed, step);
    const UnixNanos from = version - step <= sealed ? UnixNanos::min() : UnixNanos{version - step};
    const auto end = std::find_if(first + 1, quotes.end(), [&](const Quote& quote) {
      return quote.time < from || quote.time >= UnixNanos{version};
    });
    count_for_one_version(end - first,
                          std::ranges::min_element(first, end, {}, &Quote::time)->time);
    first = end;
  }
}

void SiteTable::take(const wire::SitePart& part) {
  if (part.shift() != 0) shift_ = {unheard_from_, number_, part.shift()};
  if (part.unheard() != ends_unheard()) unheard_from_ = part.unheard() ? part.number() : 0;
  number_ = part.number();
  if (part.closes()) late_from_.clear();
  while (part.closes() && !counts_.empty() &&
         counts_.begin()->first <= to_version(part.version())) {
    for (const auto& [line, quotes] : counts_.begin()->second) bytes_ -= bytes_of_count(line);
    counts_.erase(counts_.begin());
  }
  std::erase_if(open_until_, [&](const auto& line) {
    return part.closes() && line.second <= to_version(part.version());
  });
}

std::int64_t SiteTable::shift_past(std::int64_t passed_up) const {
  return ends_unheard() && passed_up > number_ ? passed_up + 1 - unheard_from_ : 0;
}

std::int64_t SiteTable::number_of(std::int64_t key) const {
  return shift_.from <= key && key <= shift_.until ? key + shift_.by : key;
}

std::int64_t SiteTable::key_of(std::int64_t number) const {
  if (shift_past(number) != 0) return unheard_from_ - 1;
  if (number < shift_.from || number > shift_.until + shift_.by) return number;
  return std::max(number - shift_.by, shift_.from - 1);
}

void SiteTable::add(Version version, const std::string& line, std::uint64_t quotes) {
  const auto [entry, is_new] = counts_[version].try_emplace(line);
  entry->second += quotes;
  if (!is_new) return;
  Version& until = open_until_[line];
  until = std::max(until, version);
  bytes_ += bytes_of_count(line);
}

SiteTable::Counts SiteTable::counts(Version version) const {
  const auto found = counts_.find(version);
  return found == counts_.end() ? Counts{} : found->second;
}

}  // namespace comove
