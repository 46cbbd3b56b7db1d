#include "sim/sites/site_audit.hpp"

#include <algorithm>
#include <optional>
#include <set>
#include <tuple>

#include "base/error.hpp"
#include "cluster/site.hpp"
#include "market/prices.hpp"
#include "market/stepper.hpp"
#include "replay/site_versions.hpp"
#include "wire/settings.hpp"
#include "wire/versions.hpp"

namespace comove::sim {
namespace {

struct Counted {
  std::string line;
  std::optional<Version> version;
  std::uint32_t max_spread_e4 = 0;  ///< That of its version in the log that stored it.
  std::string site;
  Version at_site;  ///< Its version in the log that stored it.
};

using Quotes = std::map<NamedQuote, Counted>;

Version last_sealed(const std::vector<wire::Record>& records) {
  const auto last =
      std::find_if(records.rbegin(), records.rend(), std::mem_fn(&wire::Record::has_seal));
  return to_version(last == records.rend() ? 0 : last->seal().version());
}

class Audit {
 public:
  explicit Audit(const SiteHistory& history) {
    for (const auto& [site, records] : history.logs) take_all(read(site, records));
    std::set<NamedQuote> lost;
    for (const auto& [site, records] : history.lost_logs) {
      for (const auto& [quote, counted] : read(site, records, false)) {
        lost.insert(quote);
        // The main log may have had its price before the site lost it.
        if (!site.empty() && counted.version) quotes_.emplace(quote, counted);
      }
    }
    for (const SentRun& run : history.runs) {
      for (std::size_t i = 0; i < run.acked; ++i) {
        require(quotes_.contains(run.quotes[i]) || lost.contains(run.quotes[i]),
                "durable: quote {} of {} is gone", i + 1, run.line);
      }
    }
    may_repeat_ = history.lost_logs.size() > history.lost_logs.count("");
    compare_with_one_log(history.logs.at("").front().settings());
    check_names();
    for (const SentRun& run : history.runs) check_awaited(run);
  }

  SiteVerdict verdict;

 private:
  template <typename... Args>
  void require(bool holds, fmt::format_string<Args...> text, Args&&... arguments) {
    if (holds || verdict.breaches.size() >= 10) return;
    verdict.breaches.push_back(fmt::format(text, std::forward<Args>(arguments)...));
  }

  void take_all(Quotes quotes) {
    for (const auto& [quote, counted] : quotes) {
      require(counted.version.has_value(), "faithful: a quote of {} at {} never counted",
              counted.line, count(quote.time));
    }
    quotes_.merge(quotes);
    require(quotes.empty(), "durable: two logs have one quote");
  }

  /// The final main log must be read first.
  Quotes read(const std::string& site, const std::vector<wire::Record>& records,
              bool is_final = true) {
    Quotes quotes;
    LogStepper stepper;
    std::set<std::string> retired;
    std::int64_t passed_up = 0;
    const Version newest = last_sealed(records);
    for (const wire::Record& record : records) {
      try {
        stepper.apply(record);
      } catch (const Error& error) {
        require(false, "replayable: {}", error.what());
        break;
      }
      const PriceTable& book = stepper.book();
      if (record.has_prices()) passed_up = record.prices().part().number();
      if (record.has_seal() && site.empty() && is_final) {
        steps_[book.sealed()] = {record.seal(), returns_of(record.seal(), book), retired};
      }
      if (!record.has_quotes()) continue;
      const wire::QuotesRecord& batch = record.quotes();
      if (batch.ends() && !batch.has_site()) retired.insert(batch.line());
      if (batch.has_site()) {
        retired.erase(batch.line());
        if (is_final) note_part(batch, stepper);
        continue;
      }
      for (const Quote& quote : stepper.quotes()) {
        const std::string& symbol = book.symbols().name(quote.symbol);
        const Version at_site = first_version(quote.time, book.sealed(), 1s);
        std::optional version = at_site;
        const std::uint32_t max_spread_e4 = book.spreads().at(*version);
        if (!site.empty()) {
          // What a site lost before it had sealed it never counted.
          version = *version > newest && !is_final
                        ? std::nullopt
                        : sites_[line_of_site(site)].find(*version, passed_up,
                                                          to_time(batch.arrived_ns()), symbol);
        }
        const Counted counted{batch.line(), version, max_spread_e4, site, at_site};
        require(
            quotes.emplace(NamedQuote{quote.time, symbol, quote.bid, quote.ask}, counted).second,
            "durable: a quote of {} is stored twice", batch.line());
      }
    }
    return quotes;
  }

  void note_part(const wire::QuotesRecord& batch, const LogStepper& stepper) {
    const wire::SitePart& part = batch.site();
    if (part.number() == 0) return;
    require(std::exchange(numbers_[batch.line()], part.number()) < part.number(),
            "durable: {} has a part twice", batch.line());
    std::vector<std::string> symbols;
    for (const Quote& quote : stepper.quotes()) {
      symbols.push_back(stepper.book().symbols().name(quote.symbol));
    }
    const Version counted = std::max(to_version(part.version()), stepper.book().sealed() + 1s);
    sites_[batch.line()].add(part, counted, std::move(symbols));
    const Version version = to_version(part.version());
    const auto begun = begun_.try_emplace({batch.line(), version}, counted).first;
    if (begun->second != counted) first_late_[{batch.line(), version, counted}] = begun->second;
    if (part.closes()) begun_.erase(begun);
  }

  void compare_with_one_log(const wire::Settings& first_settings) {
    std::multimap<Version, const Quotes::value_type*> by_version;
    for (const auto& each : quotes_)
      by_version.emplace(each.second.version.value_or(Version{}), &each);
    PriceTable book(first_settings);
    for (const auto& [version, sealed] : steps_) {
      wire::Settings settings = sealed.step.settings();
      for (auto [each, end] = by_version.equal_range(version); each != end; ++each) {
        const auto& [named, counted] = *each->second;
        settings.set_max_spread_e4(counted.max_spread_e4);
        book.set_settings(settings);
        const Quote quote{named.time, book.symbols().intern(named.symbol), named.bid, named.ask};
        book.add({&quote, 1}, version);
      }
      book.set_settings(sealed.step.settings());
      const wire::Step step = book.seal(version);
      require(returns_of(step, book) == sealed.returns &&
                  (may_repeat_ || step.instruments() == sealed.step.instruments()) &&
                  step.no_quotes() == sealed.step.no_quotes(),
              "faithful: version {} is not what one log gives", count(version));
    }
  }

  /// The step that must count a late quote: the one that takes it in, or the one that took in the
  /// first part of its version, if that was late. Each window that holds the quote must then name
  /// its line.
  Version check_counter(const Counted& quote) {
    const auto first = first_late_.find({line_of_site(quote.site), quote.at_site, *quote.version});
    if (first == first_late_.end()) return *quote.version;
    for (auto each = steps_.find(*quote.version);
         each != steps_.end() && wire::oldest_needed(each->second.step) <= *quote.version; ++each) {
      require(std::ranges::count(each->second.step.missing_lines(), quote.line) > 0,
              "faithful: version {} hides a further late part", count(each->first));
    }
    return first->second;
  }

  void check_names() {
    std::map<Version, std::set<std::string>> late_lines;
    for (const auto& [quote, counted] : quotes_) {
      if (!counted.version) continue;
      require(steps_.contains(*counted.version), "faithful: version {} has quotes and no step",
              count(*counted.version));
      if (*counted.version == first_version(quote.time, {}, 1s)) continue;
      const Version counter = check_counter(counted);
      if (counter != first_version(quote.time, {}, 1s)) late_lines[counter].insert(counted.line);
      ++verdict.late[counted.line];
    }
    for (const auto& [version, sealed] : steps_) {
      std::set<std::string> named;
      for (const wire::LineReport& line : sealed.step.lines()) {
        if (line.late_quotes() > 0) named.insert(line.name());
      }
      const std::set<std::string>& late = late_lines[version];
      require(std::ranges::includes(named, late), "faithful: version {} hides late quotes",
              count(version));
      require(may_repeat_ || std::ranges::includes(late, named),
              "faithful: version {} blames a line that was not late", count(version));
    }
  }

  void check_awaited(const SentRun& run) {
    for (std::size_t i = 0; i < run.acked; ++i) {
      const auto found = quotes_.find(run.quotes[i]);
      if (found == quotes_.end() || !found->second.version) continue;
      const UnixNanos since = std::max(run.quotes[i].time, run.acked_at[i]);
      for (auto each = steps_.upper_bound(std::chrono::floor<std::chrono::seconds>(since));
           each != steps_.end() && each->first < *found->second.version; ++each) {
        const auto& named = each->second.step.missing_lines();
        const std::string site = line_of_site(found->second.site);
        require(std::ranges::count(named, run.line) > 0 || std::ranges::count(named, site) > 0 ||
                    each->second.retired.contains(site),
                "faithful: version {} lacks an acknowledged quote of {}, and does not say so",
                count(each->first), run.line);
      }
    }
  }

  struct Sealed {
    wire::Step step;
    Returns returns;
    std::set<std::string> retired;  ///< Has the sites that an operator has said are gone.
  };

  /// A site that has lost its tail may pass up prices again. They move nothing, but they count as
  /// late, and keep their instruments listed for longer.
  bool may_repeat_ = false;
  Quotes quotes_;
  std::map<Version, Sealed> steps_;
  std::map<std::string, SiteVersions> sites_;
  std::map<std::string, std::int64_t> numbers_;
  /// For a site's version whose last part has yet to come, the step that took its first one.
  std::map<std::pair<std::string, Version>, Version> begun_;
  /// The same, by the site, its version and a further step that took a part of that.
  std::map<std::tuple<std::string, Version, Version>, Version> first_late_;
};

}  // namespace

Returns returns_of(const wire::Step& step, const PriceTable& book) {
  Returns returns;
  const std::vector<std::string> names = book.slot_names();
  for (int slot = 0; slot < step.returns_size(); ++slot) {
    if (step.returns(slot) != 0) returns[names[slot]] = step.returns(slot);
  }
  for (int i = 0; i < step.unslotted_symbols_size(); ++i) {
    returns[step.unslotted_symbols(i)] = step.unslotted_returns(i);
  }
  return returns;
}

SiteVerdict audit(const SiteHistory& history) { return Audit(history).verdict; }

}  // namespace comove::sim
