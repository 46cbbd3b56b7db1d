#include "reader.hpp"

#include "base/error.hpp"
#include "market/price_table.hpp"
#include "market/quote_codec.hpp"
#include "wire/settings.hpp"

namespace comove::quorum {

Reader::Reader(Env& env, const Plan& plan, std::uint32_t group)
    : env_(env), first_(plan.first_version()) {
  for (std::uint32_t rank = 0; rank < kReplicas; ++rank) {
    replicas_.push_back(dial(env, plan.cutter(group, rank), wire::Hello::READ,
                             [this](Note& note) { take(note.sealed()); }));
  }
}

void Reader::take(const Sealed& sealed) {
  const auto [known, is_first] =
      arrivals_.try_emplace(to_version(sealed.cut().version()), Arrival{env_.wall_clock(), sealed});
  if (is_first) return;
  const bool equal = known->second.sealed.SerializeAsString() == sealed.SerializeAsString();
  ++(equal ? equal_copies_ : different_copies_);
}

const Reader::Arrival& Reader::arrival(Version version) const {
  const auto found = arrivals_.find(version);
  if (found == arrivals_.end()) throw Error("version {} never came", count(version));
  return found->second;
}

Duration Reader::wait_for(Version version) const { return arrival(version).time - version; }

void Reader::check(std::span<const Producer::Record> lines, Version last) const {
  if (different_copies_ > 0) throw Error("{} steps differ between replicas", different_copies_);
  struct Place {
    std::uint64_t batches = 0;
    std::vector<std::string> symbols;
    SymbolMap numbers;
  };
  std::vector<Place> places(lines.size());
  PriceTable book(wire::default_settings());
  std::vector<Quote> quotes;
  for (Version version = first_; version <= last; version += 1s) {
    const Sealed& sealed = arrival(version).sealed;
    for (std::size_t line = 0; line < lines.size(); ++line) {
      for (Place& place = places[line]; place.batches < sealed.cut().through(line);) {
        const Batch& batch = lines[line].batches.at(place.batches++).batch();
        place.symbols.insert(place.symbols.end(), batch.new_symbols().begin(),
                             batch.new_symbols().end());
        unpack_quotes(batch.packed(), place.symbols.size(), quotes);
        place.numbers.renumber(quotes, place.symbols, book.symbols());
        book.add(quotes);
      }
    }
    if (book.seal(version).SerializeAsString() != sealed.step()) {
      throw Error("the quotes of version {} do not give its step", count(version));
    }
  }
  std::uint64_t acknowledged = 0;
  for (const Producer::Record& line : lines) {
    if (line.acknowledged_quotes != line.quotes) throw Error("a quote was never acknowledged");
    acknowledged += line.acknowledged_quotes;
  }
  const std::uint64_t in_cuts = arrival(last).sealed.quotes();
  if (in_cuts != acknowledged) {
    throw Error("{} quotes were acknowledged, but the cuts hold {}", acknowledged, in_cuts);
  }
}

}  // namespace comove::quorum
