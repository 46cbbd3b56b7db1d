#include "files/checks/shared_quotes.hpp"

#include <algorithm>
#include <bit>
#include <functional>

#include "base/random.hpp"
#include "files/read/file_name.hpp"

namespace comove {
namespace {

constexpr std::size_t kMostSamples = 1 << 17;
/// A few trades may be alike by chance, and in a sample those between them do not show.
constexpr std::size_t kLeastShared = 3;
constexpr std::size_t kLeastSharedInSample = 8;
/// A quote that many files have is compared for the first.
constexpr std::size_t kMostRivals = 4;
constexpr std::string_view kRemedy =
    "move one away, or give --repeats last if the rows of both are to be read";

std::uint64_t hash_of(std::string_view text) { return std::hash<std::string_view>{}(text); }

/// The sampled quotes that two files have equally often.
struct Shared {
  std::size_t samples = 0;
  UnixNanos first = UnixNanos::max();
  UnixNanos last = UnixNanos::min();

  /// Whether they are nearly all of a file's samples over their time.
  bool fill(const std::vector<UnixNanos>& times) const {
    const std::size_t all =
        std::ranges::upper_bound(times, last) - std::ranges::lower_bound(times, first);
    return samples * 10 >= all * 9;
  }
};

}  // namespace

std::vector<std::uint64_t> hash_quotes(const Batch& batch) {
  std::vector<std::uint64_t> keys;
  keys.reserve(batch.listings.size());
  for (const Batch::Listing& listing : batch.listings) keys.push_back(hash_of(listing.key));
  std::vector<std::uint64_t> hashes;
  hashes.reserve(batch.quotes.size());
  for (const Quote& quote : batch.quotes) {
    const std::uint64_t stamp = mix(keys[index(quote.symbol)] + count(quote.time));
    hashes.push_back(mix(mix(stamp + quote.bid.nanos) + quote.ask.nanos));
  }
  return hashes;
}

void SharedQuotes::add(const Layout& layout, const Batch& batch) {
  if (!layout.is_member) return;
  if (files_.empty() || files_.back().number != layout.number) {
    const Form form = layout.is_parquet ? kParquet : layout.row_lines ? kJson : kCsv;
    files_.push_back({layout.number, layout.file, form, layout.kind <= RowKind::kTickOrBar});
  }
  File& file = files_.back();
  for (const auto* splits : {&batch.splits, &batch.split_rows}) {
    for (const ShareSplit& split : *splits) {
      file.digest +=
          hash_of(fmt::format("{} {} {}", split.symbol, count(split.time), split.ratio()));
    }
  }
  if (batch.hashes.empty()) return;
  file.quotes += batch.hashes.size();
  file.first = std::min(file.first, batch.quotes.front().time);
  file.last = std::max(file.last, batch.quotes.back().time);
  for (std::size_t i = 0; i < batch.hashes.size(); ++i) {
    const std::uint64_t hash = batch.hashes[i];
    file.digest += hash;
    if (hash > limit_ || !file.has_ticks) continue;
    samples_.push_back({hash, files_.size() - 1, batch.quotes[i].time});
    if (samples_.size() < kMostSamples) continue;
    limit_ /= 2;
    std::erase_if(samples_, [this](const Sample& sample) { return sample.hash > limit_; });
  }
}

void SharedQuotes::check_copies() const {
  std::map<std::pair<std::uint64_t, std::uint64_t>, const File*> firsts;
  ReadOptions::Copies copies;
  for (const File& file : files_) {
    const File* first = firsts.try_emplace({file.quotes, file.digest}, &file).first->second;
    if (first != &file && file.quotes != 0) copies[{file.number, file.name}] = first->name;
  }
  if (copies.empty()) return;
  const auto& [copy, original] = *copies.begin();
  throw RepeatedFiles(
      fmt::format("{} has the same quotes as {}; move one away", copy.second, original), copies);
}

void SharedQuotes::check_overlaps() {
  if (files_.size() < 2) return;
  std::ranges::sort(samples_);
  std::vector<std::vector<UnixNanos>> times(files_.size());
  std::map<std::pair<std::size_t, std::size_t>, Shared> pairs;
  // The files that have the present quote, and how often.
  std::vector<std::pair<std::size_t, std::size_t>> rivals;
  for (auto sample = samples_.begin(); sample != samples_.end();) {
    const auto end = std::upper_bound(sample, samples_.end(), *sample);
    const std::size_t repeats = end - sample;
    times[sample->file].insert(times[sample->file].end(), repeats, sample->time);
    for (const auto& [rival, its_repeats] : rivals) {
      if (its_repeats != repeats) continue;
      Shared& shared = pairs[{rival, sample->file}];
      shared = {shared.samples + repeats, std::min(shared.first, sample->time),
                std::max(shared.last, sample->time)};
    }
    if (rivals.size() < kMostRivals) rivals.emplace_back(sample->file, repeats);
    if (end != samples_.end() && end->hash != sample->hash) rivals.clear();
    sample = end;
  }
  for (std::vector<UnixNanos>& own : times) std::ranges::sort(own);
  const auto is_stretch = [&](const auto& entry) {
    const auto& [pair, shared] = entry;
    return shared.first < shared.last &&
           (shared.fill(times[pair.first]) || shared.fill(times[pair.second]));
  };
  // The more pairs share quotes by chance, the longer is the longest stretch that chance gives.
  const std::size_t by_chance = std::erase_if(pairs, std::not_fn(is_stretch));
  const std::size_t least = std::max(kLeastShared + std::bit_width(by_chance) / 2,
                                     limit_ == kNoLimit ? 0 : kLeastSharedInSample);
  for (const auto& [pair, shared] : pairs) {
    if (shared.samples >= least) {
      throw Error("{} and {}: both have the same quotes from about {} to {}; {}",
                  files_[pair.first].name, files_[pair.second].name, in_utc(shared.first),
                  in_utc(shared.last), kRemedy);
    }
  }
  check_names();
}

/// A conversion may round the times or the prices, or join the venues.
void SharedQuotes::check_names() const {
  if (std::ranges::count(files_, files_[0].form, &File::form) == std::ssize(files_)) return;
  std::map<std::string, const File*> stems;
  for (const File& file : files_) {
    const File& other = *stems.try_emplace(without_extensions(file.name), &file).first->second;
    if (other.form != file.form && (file.has_ticks || other.has_ticks) && other.first < file.last &&
        file.first < other.last) {
      throw Error("{} and {}: cover the same time, so one may be made from the other; {}",
                  other.name, file.name, kRemedy);
    }
  }
}

}  // namespace comove
