#include "generator/listing.hpp"

#include <algorithm>
#include <array>
#include <set>

#include "base/quote.hpp"
#include "generator/draws.hpp"

namespace comove::generator {
namespace {

struct Sector {
  std::string_view name;
  std::array<std::string_view, kIndustriesPerSector> industries;
};

constexpr std::array<Sector, kSectors> kSectorTable = {{
    {"Communications", {"Media", "Telecom", "Networks", "Studios", "Publishing", "Games"}},
    {"Consumer Cyclicals", {"Motors", "Hotels", "Apparel", "Stores", "Homes", "Leisure"}},
    {"Consumer Staples", {"Foods", "Brewing", "Farms", "Grocers", "Brands", "Beverages"}},
    {"Energy", {"Oil", "Gas", "Drilling", "Pipelines", "Refining", "Coal"}},
    {"Financials", {"Bancorp", "Capital", "Insurance", "Credit", "Trust", "Securities"}},
    {"Health Care", {"Pharma", "Biotech", "Medical", "Health", "Labs", "Therapeutics"}},
    {"Industrials", {"Aerospace", "Rail", "Machinery", "Freight", "Airlines", "Engineering"}},
    {"Materials", {"Steel", "Mining", "Chemicals", "Paper", "Gold", "Cement"}},
    {"Real Estate", {"Properties", "Realty", "Storage", "Towers", "Residential", "Land"}},
    {"Technology", {"Software", "Semiconductor", "Systems", "Data", "Devices", "Cloud"}},
    {"Utilities", {"Power", "Water", "Electric", "Solar", "Grid", "Wind"}},
}};

constexpr std::string_view kConsonants = "bcdfghklmnprstvwxz";
constexpr std::string_view kVowels = "aeiou";

char upper(char letter) { return static_cast<char>(letter - 'a' + 'A'); }

/// Five to seven letters that can be said aloud.
std::string make_word(Random& random) {
  std::string word;
  const std::size_t first = random.chance(0.2) ? 1 : 0;
  for (std::size_t at = first, end = first + 5 + random.below(3); at < end; ++at) {
    word += pick(random, at % 2 == 0 ? kConsonants : kVowels);
  }
  return word;
}

/// The word's first letter and some of the rest, most often three, and now and then a share class.
std::string abbreviate(Random& random, std::string_view word) {
  constexpr auto kSizes = std::to_array<std::size_t>({2, 3, 3, 3, 4, 4, 4, 4, 4, 4, 4, 5});
  std::string symbol{word};
  for (const std::size_t size = pick(random, kSizes); symbol.size() > size;) {
    symbol.erase(1 + random.below(symbol.size() - 1), 1);
  }
  std::ranges::transform(symbol, symbol.begin(), upper);
  return random.chance(0.01) ? symbol + ".B" : symbol;
}

void set_price(Listing& listing, Random& random, bool flat) {
  if (flat) {
    // Moves of many ticks, so that rounding does not blur a finely balanced graph.
    listing.price = uniform(random, 400, 900);
    listing.volatility = 10e-4;
  } else if (random.chance(0.03)) {
    listing.price = uniform(random, 0.3, 0.9);
    listing.volatility = uniform(random, 6e-4, 12e-4);
  } else {
    listing.price = std::clamp(80 * std::exp(0.8 * normal(random)), 3.0, 3000.0);
    listing.volatility = uniform(random, 2e-4, 4e-4) * std::pow(listing.price / 80, -0.3);
  }
  listing.tick_nanos = Price::kOne / (listing.price < 1 ? 10'000 : 100);
}

}  // namespace

std::string_view Listing::sector_name() const { return kSectorTable[sector()].name; }

double Listing::price_in_ticks() const {
  return price * Price::kOne / static_cast<double>(tick_nanos);
}

std::vector<Listing> make_listings(const Profile& profile, Random random) {
  std::vector<Listing> listings(profile.instruments);
  std::set<std::string> taken;
  for (Listing& listing : listings) {
    std::string word;
    do {
      word = make_word(random);
      listing.symbol = abbreviate(random, word);
    } while (!taken.insert(listing.symbol).second);
    listing.industry = random.below(kSectors * kIndustriesPerSector);
    word.front() = upper(word.front());
    listing.name = word + ' ';
    listing.name +=
        kSectorTable[listing.sector()].industries[listing.industry % kIndustriesPerSector];
    set_price(listing, random, profile.flat);
  }
  return listings;
}

}  // namespace comove::generator
