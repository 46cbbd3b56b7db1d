#include "cli/book_totals.hpp"

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <string_view>
#include <unordered_map>
#include <unordered_set>
#include <utility>

namespace comove::cli {
namespace {

using Places = std::vector<std::size_t>;

constexpr std::size_t kNearest = 12;
/// So many of a book's symbols show whether it can be a part of another.
constexpr std::size_t kSample = 24;
/// One value that two books share may be chance.
constexpr std::size_t kTellingValues = 2;

class Finder {
 public:
  Finder(std::span<const PositionValues* const> books, double unit) : unit_(unit) {
    for (const PositionValues* values : books) {
      Book& book = books_.emplace_back();
      for (const auto& [symbol, value] : *values) {
        if (value == 0) continue;
        const std::size_t number = numbers_.emplace(symbol, numbers_.size()).first->second;
        book.held.emplace_back(number, value);
        book.net += value;
        book.gross += std::abs(value);
        book.checksum += value * std::cos(static_cast<double>(number * number));
      }
    }
  }

  Places totals() {
    Places found;
    // A firm's parts form a run only once its desks' totals are out of the way.
    for (std::size_t before = SIZE_MAX; std::exchange(before, found.size()) != found.size();) {
      for (std::size_t at = books_.size(); at-- > 0;) {
        if (books_[at].is_total || !is_sum(at)) continue;
        books_[at].is_total = true;
        found.push_back(at);
      }
    }
    std::ranges::sort(found);
    return found;
  }

 private:
  struct Book {
    /// Each symbol's number, and its value.
    std::vector<std::pair<std::size_t, double>> held;
    double net = 0;
    double gross = 0;
    /// A weighted sum of the values. Those of a total's parts add up to its own.
    double checksum = 0;
    bool is_total = false;

    std::span<const std::pair<std::size_t, double>> sample() const {
      return std::span(held).first(std::min(held.size(), kSample));
    }
  };

  bool is_sum(std::size_t at) const {
    const Book& whole = books_[at];
    const Places parts = possible_parts(at);
    const auto rounded = static_cast<double>(parts.size() * whole.held.size());
    const double slack = std::min(whole.gross / 1000, 2 * unit_ * std::sqrt(rounded));
    return contains_some(whole, parts) || is_sum_of_a_run(whole, parts, slack) ||
           is_sum_of_some_first(whole, parts, slack) ||
           is_sum_of_some_first(whole, {parts.rbegin(), parts.rend()}, slack);
  }

  bool contains_some(const Book& whole, const Places& parts) const {
    const std::unordered_map<std::size_t, double> values(whole.held.begin(), whole.held.end());
    std::unordered_set<std::size_t> alike;
    for (const std::size_t part : parts) {
      const auto sample = books_[part].sample();
      const auto is_held = [&](const auto& it) { return values.contains(it.first); };
      if (books_[part].held.size() >= values.size() || !std::ranges::all_of(sample, is_held)) {
        continue;
      }
      for (const auto& [number, value] : sample) {
        if (values.at(number) == value) alike.insert(number);
      }
    }
    return alike.size() >= kTellingValues;
  }

  /// From the next book on, and round. A total may omit a symbol in which its parts cancel.
  Places possible_parts(std::size_t at) const {
    std::vector<bool> is_held(numbers_.size());
    for (const auto& [number, value] : books_[at].held) is_held[number] = true;
    Places parts;
    for (std::size_t step = 1; step < books_.size(); ++step) {
      const std::size_t other = (at + step) % books_.size();
      const auto sample = books_[other].sample();
      const auto shared = std::ranges::count_if(sample, [&](auto it) { return is_held[it.first]; });
      if (!books_[other].is_total && shared > 0 && shared + 1 >= std::ssize(sample)) {
        parts.push_back(other);
      }
    }
    return parts;
  }

  /// Checksums may differ by `slack`.
  bool is_sum_of_a_run(const Book& whole, const Places& parts, double slack) const {
    std::vector<std::pair<double, Places::const_iterator>> sums{{0, parts.begin()}};
    for (auto part = parts.begin(); part != parts.end(); ++part) {
      sums.emplace_back(sums.back().first + books_[*part].checksum, part + 1);
    }
    std::ranges::sort(sums);
    auto least = sums.begin();
    for (const auto& [before, start] : sums) {
      const double wanted = before + whole.checksum;
      while (least != sums.end() && least->first < wanted - slack) ++least;
      for (auto end = least; end != sums.end() && end->first <= wanted + slack; ++end) {
        if (start < end->second && is_sum_of(whole, {start, end->second})) return true;
      }
    }
    return false;
  }

  bool is_sum_of_some_first(const Book& whole, const Places& parts, double slack) const {
    // The bits of an index say which parts have been taken off.
    std::vector rests{whole.checksum};
    for (std::size_t bit = 0; bit < std::min(parts.size(), kNearest); ++bit) {
      for (std::size_t choice = 0; choice < std::size_t{1} << bit; ++choice) {
        rests.push_back(rests[choice] - books_[parts[bit]].checksum);
        if (std::abs(rests.back()) > slack) continue;
        Places chosen{parts[bit]};
        for (std::size_t lower = 0; lower < bit; ++lower) {
          if ((choice >> lower & 1U) != 0) chosen.push_back(parts[lower]);
        }
        if (is_sum_of(whole, chosen)) return true;
      }
    }
    return false;
  }

  bool is_sum_of(const Book& whole, std::span<const std::size_t> parts) const {
    // This ends nearly every chance match of the checksums, at little cost.
    double net = whole.net;
    for (const std::size_t part : parts) net -= books_[part].net;
    if (std::abs(net) > unit_ * static_cast<double>(parts.size() * whole.held.size())) return false;

    std::unordered_map<std::size_t, double> rests(whole.held.begin(), whole.held.end());
    for (const std::size_t part : parts) {
      for (const auto& [number, value] : books_[part].held) rests[number] -= value;
    }
    const double slack = std::min(whole.gross / 1000 / static_cast<double>(rests.size()),
                                  unit_ * std::sqrt(static_cast<double>(parts.size())));
    return std::ranges::all_of(rests, [&](const auto& it) { return std::abs(it.second) <= slack; });
  }

  double unit_;
  std::unordered_map<std::string_view, std::size_t> numbers_;
  std::vector<Book> books_;
};

}  // namespace

std::vector<std::size_t> find_totals(std::span<const PositionValues* const> books, double unit) {
  return Finder(books, unit).totals();
}

bool is_near(double total, double sum, std::size_t count, double unit) {
  return std::abs(sum - total) <=
         std::min(unit * std::sqrt(static_cast<double>(count)), std::abs(total) / 1000);
}

bool reaches(double total, std::span<const double> values, double unit) {
  double longs = 0;
  double shorts = 0;
  std::size_t count = 0;
  for (const double value : values) {
    (value > 0 ? longs : shorts) += std::abs(value);
    ++count;
    for (const double sum : {longs, shorts, longs + shorts, std::abs(longs - shorts)}) {
      if (is_near(std::abs(total), sum, count, unit)) return true;
    }
  }
  return false;
}

}  // namespace comove::cli
