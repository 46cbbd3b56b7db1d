#include "roles/gateway/state/past_names.hpp"

#include <memory>
#include <optional>
#include <utility>

#include "base/error.hpp"
#include "market/trail.hpp"
#include "roles/gateway/state/stored_seal.hpp"

namespace comove {
namespace {

constexpr std::size_t kReadBytes = 1 << 20;

class Search : public std::enable_shared_from_this<Search> {
 public:
  Search(log::ReplicatedLog& log, const Ledger& ledger, PastNames::Table table, Version version,
         std::function<void(PastNames&)> done, log::Index from)
      : log_(log),
        ledger_(ledger),
        table_(table),
        from_(from),
        reached_(version),
        done_(std::move(done)) {}

  void go_on() {
    const PriceTable& book = ledger_.book();
    if (reader_.is_complete() || book.trail_from() == Version{} ||
        reached_ >= (of_slots() ? book.reassigned_at() : book.sealed())) {
      return finish_from_present();
    }
    using enum log::ReplicatedLog::Gaps;
    // Seals of format 1 change no name, so they need not be read.
    reading_ = log_.read_marked(
        kStepStream, count(std::max(reached_ + 1s, book.trail_from())), count(book.sealed()),
        kReadBytes, [this](const log::ReadResult& result) { take(result); }, from_,
        of_slots() ? kCross : kFail);
  }

 private:
  bool of_slots() const { return table_ == PastNames::Table::kSlots; }

  void take(const log::ReadResult& result) {
    if (!result.error.empty()) {
      return finish({.error = result.error, .damage_ends = result.damage_ends});
    }
    if (result.records.empty()) return finish({.resumes_at = ledger_.book().sealed()});
    wire::Trail trail;
    for (const log::Record& stored : result.records) {
      if (reader_.is_complete()) break;
      const StoredSeal seal(stored.payload);
      if (seal.previous != reached_ && seal.version != ledger_.book().trail_from()) {
        return finish({.damage_ends = stored.index, .resumes_at = seal.version});
      }
      reached_ = seal.version;
      invariant(trail.ParseFromArray(seal.trail.data(), static_cast<int>(seal.trail.size())),
                "a stored trail parses");
      reader_.take(of_slots() ? trail.slots() : trail.table());
    }
    go_on();
  }

  /// A place that no trail has named has not changed since.
  void finish_from_present() {
    if (of_slots()) {
      reader_.take_present(ledger_.book().slot_names());
    } else {
      reader_.take_present(ledger_.book().symbols().names());
    }
    finish({.names = std::move(reader_.names())});
  }

  void finish(PastNames found) {
    const auto keep_alive = shared_from_this();
    done_(found);
  }

  log::ReplicatedLog& log_;
  const Ledger& ledger_;
  PastNames::Table table_;
  log::Index from_;
  Version reached_;  ///< The last seal whose trail is not needed or has been taken.
  std::function<void(PastNames&)> done_;
  TrailReader reader_;
  Handle reading_;
};

}  // namespace

Handle find_past_names(log::ReplicatedLog& log, const Ledger& committed, PastNames::Table table,
                       Version version, std::function<void(PastNames&)> done, log::Index from) {
  const auto search =
      std::make_shared<Search>(log, committed, table, version, std::move(done), from);
  search->go_on();
  return search;
}

}  // namespace comove
