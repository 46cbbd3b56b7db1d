#include "sim/world/disk.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace comove::sim {

void Disk::Change::apply(std::string& content) const {
  if (!data) return content.resize(offset);
  content.resize(std::max<std::size_t>(content.size(), offset + data->size()));
  content.replace(offset, data->size(), *data);
}

void Disk::Inode::sync() {
  for (const Change& change : std::exchange(unsynced, {})) change.apply(durable);
}

class Disk::OpenFile final : public File {
 public:
  OpenFile(Disk& disk, std::string name)
      : disk_(disk), name_(std::move(name)), inode_(disk.find(name_)) {}

  std::uint64_t size() override { return inode_->visible.size(); }

  std::string read(std::uint64_t offset, std::size_t bytes) override {
    const std::optional<std::uint64_t> bad = inode_->unreadable_at;
    if ((disk_.faults.read_fails && disk_.faults.read_fails()) ||
        (bad && *bad >= offset && *bad - offset < bytes && *bad < size())) {
      throw Error("cannot read: Input/output error");
    }
    return offset < size() ? inode_->visible.substr(offset, bytes) : std::string();
  }

  void forget_cache() override {
    if (std::exchange(inode_->hides_damage, false)) inode_->visible = inode_->durable;
  }

  void write(std::uint64_t offset, std::string_view data) override {
    const std::uint64_t limit = size() + disk_.free_bytes();
    const std::string_view fits = data.substr(0, limit - std::min(limit, offset));
    if (!fits.empty()) change({offset, std::string(fits)});
    if (fits.size() < data.size()) throw Error("cannot write: No space left on device");
  }

  void truncate(std::uint64_t bytes) override { change({bytes, std::nullopt}); }

  void sync() override {
    if (disk_.faults.syncs_fail) {
      std::erase_if(inode_->unsynced, [](const Change& lost) { return lost.data.has_value(); });
    }
    if (disk_.begin_sync()) inode_->sync();
  }

  /// An old disk is put back as a snapshot is, with nothing to show it.
  std::int64_t birth_ns() override { return 0; }

  bool is_in_place() override {
    const auto named = disk_.names_.find(name_);
    return named != disk_.names_.end() && named->second == inode_;
  }

 private:
  void change(Change next) {
    disk_.count_call();
    next.apply(inode_->visible);
    inode_->unsynced.push_back(std::move(next));
  }

  Disk& disk_;
  std::string name_;
  std::shared_ptr<Inode> inode_;
};

std::vector<std::string> Disk::list() {
  std::vector<std::string> names;
  names.reserve(names_.size());
  for (const auto& [name, inode] : names_) names.push_back(name);
  return names;
}

std::unique_ptr<File> Disk::open(const std::string& name) {
  if (faults.opens_fail || name == faults.unopenable)
    throw Error("cannot open {}: Too many open files", name);
  return std::make_unique<OpenFile>(*this, name);
}

std::unique_ptr<File> Disk::create(const std::string& name) {
  count_call();
  if (!names_.contains(name)) {
    names_[name] = std::make_shared<Inode>();
    history_.push_back(names_);
  }
  auto file = open(name);
  file->truncate(0);
  return file;
}

void Disk::rename(const std::string& from, const std::string& to) {
  count_call();
  if (faults.refuses_name && faults.refuses_name(to)) {
    throw Error("cannot rename {}: Input/output error", from);
  }
  auto inode = find(from);
  names_.erase(from);
  names_[to] = std::move(inode);
  history_.push_back(names_);
}

void Disk::remove(const std::string& name) {
  count_call();
  find(name);
  names_.erase(name);
  history_.push_back(names_);
}

void Disk::sync_names() {
  if (begin_sync()) history_ = {names_};
}

std::uint64_t Disk::free_bytes() {
  std::uint64_t used = 0;
  for (const auto& [name, inode] : names_) used += inode->visible.size();
  return faults.capacity_bytes - std::min(used, faults.capacity_bytes);
}

DiskImage Disk::durable_image() const {
  DiskImage image;
  for (const auto& [name, inode] : history_.front()) image[name] = inode->durable;
  return image;
}

void Disk::restore(const DiskImage& image) {
  names_.clear();
  for (const auto& [name, content] : image) {
    names_[name] = std::make_shared<Inode>(Inode{content, content, {}});
  }
  history_ = {names_};
}

void Disk::lose_power() {
  faults.calls_until_power_cut.reset();
  names_ = history_[random_.below(history_.size())];
  history_ = {names_};
  const double survival = random_.chance(0.5) ? 0 : random_.unit();
  for (const auto& [name, inode] : names_) {
    for (Change& change : std::exchange(inode->unsynced, {})) {
      if (!random_.chance(survival)) continue;
      if (change.data && random_.chance(0.3))
        change.data->resize(random_.below(change.data->size()));
      change.apply(inode->durable);
    }
    inode->visible = inode->durable;
  }
}

void Disk::settle() {
  if (faults.syncs_lie) return;
  for (const auto& [name, inode] : names_) inode->sync();
  history_ = {names_};
}

void Disk::flip_bit(const std::string& name, std::uint64_t bit) {
  const auto inode = find(name);
  for (std::string* content : {&inode->visible, &inode->durable}) {
    if (bit / 8 < content->size()) (*content)[bit / 8] ^= static_cast<char>(1 << (bit % 8));
  }
}

void Disk::flip_bit_beneath_cache(const std::string& name, std::uint64_t bit) {
  Inode& inode = *find(name);
  std::string cached = inode.visible;
  flip_bit(name, bit);
  inode.visible = std::move(cached);
  inode.hides_damage = true;
}

void Disk::make_unreadable(const std::string& name, std::uint64_t offset) {
  find(name)->unreadable_at = offset;
}

void Disk::count_call() {
  if (faults.calls_until_power_cut && --*faults.calls_until_power_cut <= 0) throw PowerCut{};
}

bool Disk::begin_sync() {
  count_call();
  ++syncs_;
  if (faults.syncs_fail) throw Error("cannot sync: Input/output error");
  return !faults.syncs_lie;
}

std::shared_ptr<Disk::Inode> Disk::find(const std::string& name) const {
  const auto found = names_.find(name);
  if (found == names_.end()) throw Error("cannot open {}: No such file or directory", name);
  return found->second;
}

}  // namespace comove::sim
