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

// Names are made of set parts, and symbols of consonants, so that chance spells no rude word.
constexpr auto kStarts = std::to_array<std::string_view>(
    {"Ald",  "Arv",  "Bel",  "Brem", "Cal", "Corv", "Dal", "Dren", "Elm",  "Esk",
     "Fal",  "Fern", "Gal",  "Grel", "Hal", "Hest", "Ilv", "Jor",  "Kel",  "Lum",
     "Lorv", "Mar",  "Mont", "Nor",  "Nov", "Orl",  "Pal", "Prem", "Quil", "Rav",
     "Sol",  "Stel", "Tam",  "Trev", "Ulm", "Val",  "Wex", "Yar",  "Zel"});
constexpr auto kMiddles =
    std::to_array<std::string_view>({"a", "e", "i", "o", "an", "en", "ar", "er", "il", "ol"});
constexpr auto kEnds =
    std::to_array<std::string_view>({"via", "ton", "dex", "ris", "mont", "field", "max", "tis",
                                     "wood", "by", "gate", "co", "line"});
constexpr std::string_view kConsonants = "BCDFGHJLMNPQRTVWXYZ";

std::string make_word(Random& random) {
  std::string word{pick(random, kStarts)};
  word += pick(random, kMiddles);
  word += pick(random, kEnds);
  return word;
}

/// The name's first letter and a few of its consonants, and now and then a share class. A large
/// market runs out of those, so `extra` random letters follow.
std::string abbreviate(Random& random, std::string_view name, std::size_t extra) {
  constexpr auto kSizes = std::to_array<std::size_t>({2, 3, 3, 3, 4, 4, 4, 4, 4, 4});
  std::string symbol{name.front()};
  for (const char letter : name.substr(1)) {
    const auto capital = static_cast<char>(letter & ~' ');
    if (kConsonants.find(capital) != std::string_view::npos && capital != symbol.back()) {
      symbol += capital;
    }
  }
  for (const std::size_t size = pick(random, kSizes); symbol.size() > size;) {
    symbol.erase(1 + random.below(symbol.size() - 1), 1);
  }
  for (; extra > 0; --extra) {
    symbol += pick(random, kConsonants);
  }
  return random.chance(0.005) ? symbol + ".B" : symbol;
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
    listing.industry = random.below(kSectors * kIndustriesPerSector);
    const auto& industries = kSectorTable[listing.sector()].industries;
    listing.name = make_word(random) + ' ';
    listing.name += industries[listing.industry % kIndustriesPerSector];
    for (std::size_t tries = 0; listing.symbol.empty() || !taken.insert(listing.symbol).second;
         ++tries) {
      listing.symbol = abbreviate(random, listing.name, tries / 4);
    }
    set_price(listing, random, profile.flat);
  }
  return listings;
}

}  // namespace comove::generator
