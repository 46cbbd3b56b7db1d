#include "files/read/sorter.hpp"

#include <algorithm>
#include <functional>
#include <queue>
#include <span>

#include "base/error.hpp"

namespace comove {
namespace {

/// The quotes in one read from the spill file, and in one block of a merge.
constexpr std::size_t kBlockQuotes = 8192;

}  // namespace

/// Merges runs. On equal times the earlier run goes first, which keeps the sort stable.
class Sorter::Merge {
 public:
  Merge(std::vector<Run> runs, ScratchFile* file) : runs_(std::move(runs)), file_(file) {
    for (std::size_t run = 0; run < runs_.size(); ++run) {
      enter(run);
    }
  }

  std::vector<Quote> next() {
    std::vector<Quote> block;
    while (!heads_.empty() && block.size() < kBlockQuotes) {
      const std::size_t first = heads_.top().second;
      heads_.pop();
      // Runs are often disjoint, so take all that comes before the next one's head.
      const Head limit = heads_.empty() ? Head{UnixNanos::max(), runs_.size()} : heads_.top();
      Run& run = runs_[first];
      if (run.taken == 0 && Head{run.quotes.back().time, first} < limit && block.empty()) {
        block.swap(run.quotes);
        enter(first);
        return block;
      }
      block.reserve(kBlockQuotes);
      do {
        block.push_back(run.quotes[run.taken++]);
      } while (run.taken < run.quotes.size() && block.size() < kBlockQuotes &&
               Head{run.quotes[run.taken].time, first} < limit);
      enter(first);
    }
    return block;
  }

 private:
  using Head = std::pair<UnixNanos, std::size_t>;

  /// Puts a run's next quote among the heads, or frees the run if it has none.
  void enter(std::size_t number) {
    Run& run = runs_[number];
    if (run.taken == run.quotes.size()) {
      if (run.offset == run.end) {
        run = {};
        return;
      }
      run.quotes.resize(std::min<std::uint64_t>(kBlockQuotes, run.end - run.offset));
      file_->read(run.offset * sizeof(Quote), std::as_writable_bytes(std::span{run.quotes}));
      run.offset += run.quotes.size();
      run.taken = 0;
    }
    heads_.emplace(run.quotes[run.taken].time, number);
  }

  std::vector<Run> runs_;
  ScratchFile* file_;
  std::priority_queue<Head, std::vector<Head>, std::greater<>> heads_;
};

Sorter::Sorter(std::uint64_t memory_bytes) : memory_bytes_(memory_bytes) {}

Sorter::~Sorter() = default;

void Sorter::add(std::vector<Quote> quotes) {
  invariant(!merge_, "quotes are added before any is taken");
  if (full()) {
    spill();
  }
  held_bytes_ += quotes.size() * sizeof(Quote);
  held_.push_back({std::move(quotes)});
}

void Sorter::spill() {
  if (!file_) {
    file_ = std::make_unique<ScratchFile>("sort", ", or raise --sort-memory");
  }
  const std::uint64_t offset = file_->size() / sizeof(Quote);
  Merge merge{std::exchange(held_, {}), nullptr};
  for (auto block = merge.next(); !block.empty(); block = merge.next()) {
    file_->append(std::as_bytes(std::span{block}));
  }
  spilled_.push_back({.offset = offset, .end = file_->size() / sizeof(Quote)});
  held_bytes_ = 0;
}

std::vector<Quote> Sorter::next() {
  if (!merge_) {
    std::ranges::move(held_, std::back_inserter(spilled_));
    merge_ = std::make_unique<Merge>(std::move(spilled_), file_.get());
  }
  return merge_->next();
}

}  // namespace comove
