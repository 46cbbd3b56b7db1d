#include "roles/gateway/attachments/carrier.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "catalog/archive_key.hpp"
#include "wire/format.hpp"

namespace comove {
namespace {

constexpr std::size_t kReadBytes = 2 << 20;
constexpr Duration kRetryDelay = 1s;
/// So many files are read again this often, and whatever is lacking is asked for.
constexpr Duration kCheckPeriod = 10s;
constexpr std::size_t kScrubbedFiles = 32;
/// A single gateway gives a file that it cannot read this long to recover.
constexpr Duration kDamagePatience = 10min;

wire::CatalogChange change_in(const wire::Record& record) {
  wire::CatalogChange change;
  invariant(change.ParseFromString(record.catalog()), "a change to the catalog parses");
  return change;
}

}  // namespace

AttachmentCarrier::AttachmentCarrier(Env& env, const Cluster& cluster, std::string name,
                                     log::ReplicatedLog& log, const Ledger& committed)
    : env_(env),
      cluster_(cluster),
      name_(std::move(name)),
      log_(log),
      committed_(committed),
      has_files_(AttachmentFiles::are_in(env.disk())) {}

Handle AttachmentCarrier::use_files(std::function<void(AttachmentFiles&)> work,
                                    std::function<void(const std::string&)> done) {
  if (!lane_) lane_ = env_.make_lane("attachments");
  const auto waiter = std::make_shared<decltype(done)>(std::move(done));
  // It may hold part of the catalog, which only this thread may destroy.
  const auto job = std::make_shared<decltype(work)>(std::move(work));
  log::attempt(
      *lane_,
      [this, run = job.get()] {
        if (!files_) files_.emplace(log::Folder(env_.disk(), cluster_.log_id()));
        (*run)(*files_);
      },
      [job, weak = std::weak_ptr(waiter)](const std::string& error) {
        if (const auto alive = weak.lock()) (*alive)(error);
      });
  return waiter;
}

std::uint64_t AttachmentCarrier::first_revision() const {
  return log_.first_key(kCatalogStream).value_or(committed_.catalog().revision() + 1);
}

bool AttachmentCarrier::has_archive() const {
  return committed_.catalog().find(kArchiveKey) != nullptr;
}

std::uint64_t AttachmentCarrier::kept_from() const {
  return has_archive() ? 0 : std::max(first_revision(), carried_before_);
}

bool AttachmentCarrier::has_any_before_the_log() const {
  const Catalog::Attached& present = committed_.catalog().attached();
  return !present.empty() && present.begin()->first < first_revision();
}

log::Mark AttachmentCarrier::keep_from() const {
  const Catalog::Attached& present = committed_.catalog().attached();
  const auto oldest =
      std::ranges::find_if(present, [this](const auto& place) { return !lost_.contains(place); });
  return {kCatalogStream,
          oldest == present.end() ? INT64_MAX : static_cast<std::int64_t>(oldest->first)};
}

bool AttachmentCarrier::has_carried(log::Index first, log::Index last) {
  if (committed_.catalog().attached().empty()) return true;
  if (pass_.first <= first && last <= pass_.last) return pass_.is_done;
  pass_ = {first, last};
  damaged_since_.reset();
  carry(first);
  return false;
}

void AttachmentCarrier::carry(log::Index next) {
  if (next > pass_.last) {
    pass_.is_done = true;
    return;
  }
  pass_.waiting = log_.read_marked(
      kCatalogStream, 0, INT64_MAX, kReadBytes,
      [this, next](const log::ReadResult& read) { take(next, read); }, next,
      log::ReplicatedLog::Gaps::kCross, pass_.last);
}

void AttachmentCarrier::take(log::Index next, const log::ReadResult& read) {
  if (!read.error.empty()) {
    if (read.damage_ends <= next) return retry(next, read.error);
    if (!damaged_since_) damaged_since_ = env_.now();
    if (log_.roster().seats_size() == 1 && env_.now() < *damaged_since_ + kDamagePatience) {
      return retry(next, read.error);
    }
    // A repair could take until the disk is full. The others carry their own copies.
    list_again();
    return carry(read.damage_ends);
  }
  AttachmentBytes found;
  for (const log::Record& stored : read.records) {
    wire::Record record;
    invariant(record.ParseFromString(stored.payload), "a committed record parses");
    wire::CatalogChange change = change_in(record);
    const auto revision = static_cast<std::uint64_t>(stored.key);
    for (wire::CatalogEntry& write : *change.mutable_writes()) {
      const wire::CatalogEntry* present = committed_.catalog().find(write.key());
      if (write.attachment().empty() || present == nullptr) continue;
      if (present->attached_in() == revision ||
          (present->attached_in() > revision && !has_archive())) {
        found[{revision, write.key()}] = std::move(*write.mutable_attachment());
      }
    }
    carried_before_ = std::max(carried_before_, revision + 1);
  }
  const log::Index after = 1 + (read.more ? read.records.back().index : pass_.last);
  if (found.empty()) return carry(after);
  has_files_ = true;
  const auto store = [found = std::move(found), present = committed_.catalog().attached(),
                      kept_from = kept_from()](AttachmentFiles& files) {
    files.add(found);
    files.keep_needed(present, kept_from);
  };
  pass_.waiting = use_files(store, [this, next, after](const std::string& error) {
    error.empty() ? carry(after) : retry(next, error);
  });
}

void AttachmentCarrier::retry(log::Index next, const std::string& error) {
  spdlog::warn("log: cannot carry the books and alerts from entry {} yet: {}", next, error);
  pass_.waiting = env_.after(kRetryDelay, [this, next] { carry(next); });
}

void AttachmentCarrier::restart() {
  upkeep_.reset();
  has_checked_ = false;
  list_again();
}

void AttachmentCarrier::list_again() {
  listers_.clear();
  next_seat_ = 0;
  check_at_ = {};
}

bool AttachmentCarrier::is_copying() const {
  return !lacking_.empty() || (!has_checked_ && has_any_before_the_log());
}

void AttachmentCarrier::poll() {
  if (upkeep_) return;
  if (!fetched_.empty()) return store_fetched();
  if (env_.now() < check_at_) return;
  // Gateways delete at different times, and only one whose log starts like this one's has its past.
  const auto& seats = log_.roster().seats();
  while (next_seat_ < seats.size()) {
    const std::string& gateway = seats[next_seat_++].name();
    if (gateway == name_ || listers_.contains(gateway)) continue;
    if (may_lack_any()) return ask_for_list(gateway);
    listers_.insert(gateway);
  }
  next_seat_ = 0;
  check_files();
}

bool AttachmentCarrier::may_lack_any() const {
  return committed_.format() >= wire::kFormat8 && !committed_.catalog().attached().empty() &&
         !log_.status().whole;
}

void AttachmentCarrier::ask_for_list(const std::string& gateway) {
  const auto take = [this, gateway](const wire::Record& record) {
    listers_.insert(gateway);
    const wire::CatalogChange change = change_in(record);
    for (const wire::CatalogEntry& write : change.writes()) {
      listed_.emplace(write.attached_in(), write.key());
    }
  };
  if (!lister_) lister_.emplace(env_, cluster_, name_);
  upkeep_ = lister_->carried_attachments(gateway, take, [this](const auto&) { upkeep_.reset(); });
}

void AttachmentCarrier::check_files() {
  lister_.reset();
  if (lacking_.empty()) reader_.reset();
  check_at_ = env_.now() + kCheckPeriod;
  if (!has_files_ && listed_.empty() && !has_any_before_the_log()) {
    has_checked_ = true;
    return fetch({});
  }
  struct Findings {
    std::set<AttachmentPlace> lacking;
    std::optional<std::vector<AttachmentPlace>> damage;
  };
  const auto found = std::make_shared<Findings>(Findings{listed_});
  const auto check = [found, present = committed_.catalog().attached(), first = first_revision(),
                      kept_from = kept_from()](AttachmentFiles& files) {
    files.scrub(kScrubbedFiles);
    files.keep_needed(present, kept_from);
    found->lacking.insert(present.begin(), present.lower_bound(AttachmentPlace{first, {}}));
    std::erase_if(found->lacking, [&](const auto& place) { return files.has(place); });
    found->damage = files.take_damage();
  };
  upkeep_ = use_files(check, [this, found](const std::string& error) {
    upkeep_.reset();
    if (!error.empty()) return spdlog::warn("log: cannot check the attachments' files: {}", error);
    has_checked_ = true;
    fetch(std::move(found->lacking));
    if (!found->damage) return;
    listed_.insert(found->damage->begin(), found->damage->end());
    list_again();
  });
}

void AttachmentCarrier::fetch(std::set<AttachmentPlace> lacking) {
  const auto is_over = [&](const AttachmentPlace& place) { return !lacking.contains(place); };
  std::erase_if(listed_, is_over);
  std::erase_if(lost_, is_over);
  for (const AttachmentPlace& place : lacking) {
    if (!reader_) reader_.emplace(env_, cluster_, name_);
    reader_->read(place.first, place.second, [this, place](std::optional<std::string> bytes) {
      if (bytes) {
        fetched_[place] = std::move(*bytes);
        return;
      }
      listed_.erase(place);
      lacking_.erase(place);
      if (committed_.catalog().attached().find(place) != nullptr && lost_.insert(place).second) {
        spdlog::warn("log: no gateway has a sound copy of {}", place.second);
      }
    });
  }
  std::erase_if(lacking, [this](const AttachmentPlace& place) { return lost_.contains(place); });
  lacking_ = std::move(lacking);
}

void AttachmentCarrier::store_fetched() {
  has_files_ = true;
  const auto fetched = std::make_shared<const AttachmentBytes>(std::exchange(fetched_, {}));
  const auto done = [this, fetched](const std::string& error) {
    upkeep_.reset();
    if (!error.empty()) return spdlog::warn("log: cannot store books and alerts yet: {}", error);
    for (const auto& [place, bytes] : *fetched) {
      for (auto* places : {&listed_, &lacking_, &lost_}) places->erase(place);
    }
  };
  upkeep_ = use_files([fetched](AttachmentFiles& files) { files.add(*fetched); }, done);
}

}  // namespace comove
