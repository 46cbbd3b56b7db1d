#pragma once

#include <fmt/format.h>

#include "base/random.hpp"
#include "client/catalog_client.hpp"
#include "risk/books/books.hpp"
#include "risk/checking/rules.hpp"

namespace comove::sim {

/// Changes books in each way that a publisher does, and keeps a plain account of what they held.
class Dealer {
 public:
  /// `catalog` follows books and trades.
  Dealer(Env& env, const Cluster& cluster, CatalogClient& catalog, Random& random,
         std::vector<std::string> ids, std::uint64_t instruments)
      : catalog_(catalog),
        random_(random),
        ids_(std::move(ids)),
        instruments_(instruments),
        attachments_(env, cluster, "trader"),
        books_(env, attachments_, aliases_, [] {}) {}

  /// Takes the keys that the catalog has changed. Returns whether a book's positions have.
  bool take(const std::vector<std::string>& keys) {
    books_.take(catalog_.copy(), keys);
    std::multimap<std::uint64_t, const wire::CatalogEntry*> own;
    for (const std::string& key : keys) {
      const wire::CatalogEntry* entry = catalog_.copy().find(key);
      if (entry != nullptr && sent_.contains(key + entry->value()))
        own.emplace(entry->revision(), entry);
    }
    for (const auto& [revision, entry] : own) {
      const auto sent = sent_.extract(entry->key() + entry->value());
      for (const auto& [id, given] : sent.mapped().values) {
        auto& states = past[id];
        risk::Values values = given;
        if (!states.empty() && !sent.mapped().replaces) {
          values.insert(states.rbegin()->second.begin(), states.rbegin()->second.end());
        }
        std::erase_if(values, [](const auto& each) { return each.second == 0; });
        states[entry->sealed()] = std::move(values);
      }
    }
    return !own.empty();
  }

  /// Does nothing while two of its changes are under way.
  void trade() {
    Handle& busy = busy_[0] ? busy_[1] : busy_[0];
    if (busy || !catalog_.has_copy()) return;
    const std::string& id = ids_.at(random_.below(1 + random_.below(ids_.size())));
    wire::CatalogChange change =
        !books_.head_of(id) || random_.chance(rewrite_share) ? rewrite(id) : batch(id);
    if (change.writes().empty()) return;
    busy = catalog_.change(std::move(change), [&busy](const auto&) { busy.reset(); });
  }

  /// By book, and by the version after which they applied.
  std::map<std::string, std::map<std::int64_t, risk::Values>> past;
  /// Of the changes, those that rewrite an entry.
  double rewrite_share = 0.2;

 private:
  struct Sent {
    std::map<std::string, risk::Values> values;
    bool replaces = false;
  };

  risk::Values draw() {
    // A new symbol each time makes the changes fold into a new attachment now and then.
    ++serial_;
    risk::Values values{{fmt::format("NEW{}", serial_ % 100), 1 + serial_ / 1024.0}};
    for (int trade = 0; trade < 3; ++trade) {
      values[fmt::format("S{}", random_.below(instruments_))] =
          random_.chance(0.4) ? 0 : static_cast<double>(random_.below(2000)) - 1000;
    }
    return values;
  }

  wire::CatalogChange rewrite(const std::string& id) {
    const risk::HeadPtr head = books_.head_of(id);
    const bool replaces = !head || (ids_.size() > 1 && random_.chance(0.3));
    const risk::RevisionPtr kept = replaces ? nullptr : books_.at(head).revision;
    if (!replaces && !kept) return {};
    const risk::Values values = draw();
    const risk::Draft draft = risk::draft_revision(id, {}, head.get(), kept.get(), values, aliases_,
                                                   {}, books_.trades_in(id));
    const wire::CatalogEntry& entry = draft.revision->head->entry;
    sent_[entry.key() + entry.value()] = {{{id, values}}, replaces};
    books_.expect(draft.revision);
    return draft.change;
  }

  wire::CatalogChange batch(const std::string& first) {
    wire::CatalogChange change;
    wire::Trades trades;
    Sent sent;
    for (const std::string& id : ids_) {
      if (!books_.head_of(id) || (id != first && random_.chance(0.8))) continue;
      catalog_.copy().require_unchanged(change, risk::kBookPrefix + id);
      wire::Trades::OfBook& own = *trades.add_books();
      own.set_book(id);
      *own.mutable_positions() = risk::pack(sent.values[id] = draw());
    }
    const wire::CatalogEntry& entry = risk::add_write(
        change, fmt::format("{}{:x}", risk::kTradesPrefix, random_.below(1ULL << 60)), &trades);
    sent_[entry.key() + entry.value()] = std::move(sent);
    return change;
  }

  CatalogClient& catalog_;
  Random& random_;
  std::vector<std::string> ids_;
  std::uint64_t instruments_;
  risk::Aliases aliases_;
  Attachments attachments_;
  risk::Books books_;
  /// By the key and value of the entry that they write.
  std::map<std::string, Sent> sent_;
  int serial_ = 0;
  std::array<Handle, 2> busy_;
};

}  // namespace comove::sim
