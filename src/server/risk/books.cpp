#include "risk/books.hpp"

namespace comove::risk {
namespace {

constexpr Duration kTidyPeriod = 1s;
/// How long what has been read stays unused. Whole revisions are large, and soon made again.
constexpr Duration kKeepTime = 20s;
constexpr Duration kBuiltKeepTime = 2s;

}  // namespace

Books::Books(Env& env, Attachments& attachments, const Aliases& aliases,
             std::function<void()> on_read)
    : env_(env),
      attachments_(attachments),
      aliases_(aliases),
      on_read_(std::move(on_read)),
      timer_(env.every(kTidyPeriod, [this] { tidy_up(); })) {}

void Books::take(std::string_view key, const wire::CatalogEntry* entry) {
  const std::string id{key.substr(kBookPrefix.size())};
  if (entry == nullptr) {
    heads_.erase(id);
    return;
  }
  const auto head = std::make_shared<const BookHead>(*entry);
  const HeadPtr former = std::exchange(heads_[id], head);
  const auto& earlier = head->book.earlier();
  if (former && !earlier.empty() && earlier.rbegin()->number() == former->book.number()) {
    formers_[{entry->key(), entry->revision(), former->entry.sealed()}] = {former, env_.now()};
  }
  build(head);
}

HeadPtr Books::find(const users::Caller& who, std::string_view id) const {
  const auto found = heads_.find(id);
  const bool is_known =
      found != heads_.end() && users::may(who, users::Action::kRead, found->second->thing());
  return is_known ? found->second : nullptr;
}

Books::Found Books::at(HeadPtr head, Version version) {
  while (const wire::Book::Earlier* earlier = step_back(*head, version)) {
    const std::uint64_t revision =
        earlier->replaced_in() != 0 ? earlier->replaced_in() : head->entry.revision();
    const std::tuple key{head->entry.key(), revision, earlier->sealed()};
    const auto found = formers_.find(key);
    if (found == formers_.end()) {
      const auto take = [this, key](const std::optional<std::string>& bytes) {
        wire::CatalogEntry entry;
        const bool is_sound =
            bytes && entry.ParseFromString(*bytes) && entry.key() == std::get<0>(key);
        formers_[key] = {is_sound ? std::make_shared<BookHead>(entry) : nullptr, env_.now()};
        on_read_();
      };
      attachments_.read(revision, replaced_key(head->entry.key()), take);
      return {.is_coming = true};
    }
    if (!found->second.value) return {};
    found->second.used_at = env_.now();
    head = found->second.value;
  }
  return build(head);
}

Books::Found Books::shown_to(const users::Caller& who, const HeadPtr& head, Version version) {
  Found then = at(head, version);
  const bool is_hidden =
      then.revision && !users::may(who, users::Action::kRead, then.revision->head->thing());
  return is_hidden ? build(head) : then;
}

Books::Found Books::build(const HeadPtr& head) {
  const std::tuple own{head->entry.revision(), head->entry.written_ns(), head->entry.key()};
  if (const auto found = built_.find(own); found != built_.end()) {
    found->second.used_at = env_.now();
    return {found->second.value};
  }
  const std::pair key{head->entry.key(), head->book.base()};
  if (key.second == 0) bases_[key] = {std::make_shared<wire::Positions>()};
  const auto base = bases_.find(key);
  if (base == bases_.end()) {
    const auto take = [this, key, head](const std::optional<std::string>& bytes) {
      bases_[key] = {bytes ? base_of(*head, *bytes) : nullptr, env_.now()};
      build(head);
      on_read_();
    };
    attachments_.read(head->entry.attached_in(), head->entry.key(), take);
    return {.is_coming = true};
  }
  if (!base->second.value) return {};
  const auto revision = std::make_shared<const Revision>(head, base->second.value, aliases_);
  built_[own] = {revision, env_.now()};
  return {revision};
}

void Books::expect(const Revision& revision) {
  bases_[{revision.head->entry.key(), revision.head->book.base()}] = {revision.base, env_.now()};
}

void Books::tidy_up() {
  const Instant now = env_.now();
  for (const auto& [id, head] : heads_) build(head);
  for (auto& [key, base] : bases_) {
    if (base.value.use_count() > 1) base.used_at = now;
  }
  const auto drop_unused = [&](auto& kept, Duration time) {
    std::erase_if(kept, [&](const auto& each) { return now - each.second.used_at > time; });
  };
  drop_unused(built_, kBuiltKeepTime);
  drop_unused(bases_, kKeepTime);
  drop_unused(formers_, kKeepTime);
}

}  // namespace comove::risk
