#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <tuple>
#include <utility>

#include "risk/attachments.hpp"
#include "risk/book.hpp"

namespace comove::risk {

/// A publisher's copy of the books. It keeps every present revision, and reads others from the log
/// as they are asked for.
class Books {
 public:
  using Heads = std::map<std::string, HeadPtr, std::less<>>;

  struct Found {
    /// Null while it is being read, and if the log no longer has it.
    RevisionPtr revision;
    bool is_coming = false;
  };

  /// `on_read` is called when something that was coming may have come.
  Books(Env& env, Attachments& attachments, const Aliases& aliases, std::function<void()> on_read);

  /// Takes the catalog's present entry under a key that starts with kBookPrefix, or null for none.
  void take(std::string_view key, const wire::CatalogEntry* entry);

  const Aliases& aliases() const { return aliases_; }
  /// By id.
  const Heads& heads() const { return heads_; }
  /// Null unless there is such a book, and the caller may read it.
  HeadPtr find(const users::Caller& who, std::string_view id) const;

  /// The revision of a present book that applied at `version`.
  Found at(HeadPtr head, Version version = Version::max());
  /// The same, but the present revision stands in for one that was not shared with the caller.
  Found shown_to(const users::Caller& who, const HeadPtr& head, Version version);

  /// Saves reading the attachment of a revision that we are about to make.
  void expect(const Revision& revision);

 private:
  /// A null value says that the log no longer has it.
  template <typename Value>
  struct Kept {
    Value value;
    Instant used_at;
  };

  Found build(const HeadPtr& head);
  void tidy_up();

  Env& env_;
  Attachments& attachments_;
  const Aliases& aliases_;
  std::function<void()> on_read_;
  Heads heads_;
  // A restored log gives revisions again, so no key is a revision alone.
  /// By the book's key and the attachment's hash.
  std::map<std::pair<std::string, std::uint64_t>, Kept<BasePtr>> bases_;
  /// By the book's key, the revision that replaced it, and its own `sealed`.
  std::map<std::tuple<std::string, std::uint64_t, std::int64_t>, Kept<HeadPtr>> formers_;
  /// By the entry's revision, time and key.
  std::map<std::tuple<std::uint64_t, std::int64_t, std::string>, Kept<RevisionPtr>> built_;
  Handle timer_;
};

}  // namespace comove::risk
