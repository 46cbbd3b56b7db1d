#include "catalog/list_view.hpp"

#include <algorithm>
#include <array>
#include <charconv>
#include <deque>
#include <utility>

#include "base/error.hpp"

namespace comove::lists {
namespace {

using Names = google::protobuf::RepeatedPtrField<std::string>;

using Run = std::span<const std::uint32_t>;

/// Calls `visit(names, their positions)`. Those that are not `known` are empty.
void for_each_run(wire::Result& result, const Positions& known, const auto& visit) {
  const auto run = [](const auto& runs, std::size_t i) {
    return i < runs.size() ? runs[i] : Run{};
  };
  for (std::size_t i = 0; wire::Group & group : *result.mutable_groups()) {
    visit(*group.mutable_members(), run(known.groups, i++));
    visit(*group.mutable_quiet(), Run{});
  }
  for (std::size_t i = 0; wire::LapsedGroup & group : *result.mutable_lapsed()) {
    visit(*group.mutable_members(), run(known.lapsed, i++));
  }
  visit(*result.mutable_unknown_symbols(), Run{});
}

/// A name is two cache misses away, and these overlap only if all are asked for first.
void prefetch_names(const wire::PackedResult& packed, const wire::ListView& list) {
  const auto for_each_name = [&](const auto& visit) {
    std::uint32_t left = 0;
    std::uint32_t position = 0;
    for (const std::uint32_t number : packed.positions()) {
      if (left == 0) {
        left = number;
        position = 0;
        continue;
      }
      --left;
      position += number;
      if (std::cmp_less(position, list.symbols_size())) visit(list.symbols().data() + position);
    }
  };
  for_each_name(
      [](const std::string* const* name) { __builtin_prefetch(static_cast<const void*>(name)); });
  for_each_name([](const std::string* const* name) { __builtin_prefetch(*name); });
}

std::uint32_t position_of(const std::string& name, const Names& symbols) {
  const auto found = std::lower_bound(symbols.begin(), symbols.end(), name);
  invariant(found != symbols.end() && *found == name, "a result names only its list's symbols");
  return found - symbols.begin();
}

/// Gives a result what its ListResult has in place of `packed`.
void put_head(wire::Result& result, const wire::ListResult& stored) {
  result.set_view(stored.view());
  result.set_definition(stored.definition());
  result.set_version(stored.version());
  result.set_follows(stored.follows());
  result.set_next_group_id(stored.next_group_id());
}

/// Gives each share its date. `logged_after` is the version that was sealed before the entry.
void settle_shares(wire::ListView& list, std::int64_t logged_after) {
  auto& dates = *list.mutable_shared_after();
  // Release 0.8.0 stored only the `defined_after` of the share's time. The latest date that such a
  // share can have is taken, since any other could show what was never shared.
  const bool are_exact = dates.size() > list.shares_size();
  dates.Resize(list.shares_size(), 0);
  for (std::int64_t& date : dates) {
    if (date != 0 && are_exact) continue;
    date = date != 0 && date < list.defined_after() ? list.defined_after() : logged_after;
  }
  mark_dates_exact(list);
}

}  // namespace

void mark_dates_exact(wire::ListView& list) {
  if (!list.shares().empty()) list.add_shared_after(0);
}

Definition definition_in(const wire::CatalogEntry* entry) {
  if (entry == nullptr || !entry->key().starts_with(kViewPrefix)) return nullptr;
  auto list = std::make_shared<wire::ListView>();
  const std::string_view name = std::string_view(entry->key()).substr(kViewPrefix.size());
  if (!list->ParseFromString(entry->value()) || name.empty() || list->view().name() != name) {
    return nullptr;
  }
  if (list->definition() == 0) list->set_definition(entry->revision());
  if (list->defined_after() == 0) {
    list->set_defined_after(std::max<std::int64_t>(entry->sealed(), 1));
  }
  settle_shares(*list, std::max<std::int64_t>(entry->sealed(), 1));
  std::uint64_t hash = stable_hash(list->view().SerializeAsString());
  for (const std::string& symbol : list->symbols()) hash = stable_hash(symbol, hash);
  list->set_fingerprint(hash);
  return list;
}

std::string former_key(std::string_view view, std::int64_t until) {
  return fmt::format("{}{}/{}", kFormerPrefix, view, until);
}

std::string view_of_former(std::string_view key) {
  key.remove_prefix(kFormerPrefix.size());
  return std::string(key.substr(0, key.rfind('/')));
}

Formers find_formers(const Catalog& catalog, std::string_view view) {
  Formers formers;
  const std::string prefix = fmt::format("{}{}/", kFormerPrefix, view);
  for (const auto& [key, entry] : catalog.starting_with(prefix)) {
    auto list = std::make_shared<wire::ListView>();
    if (!list->ParseFromString(entry.value()) || list->view().name() != view) continue;
    std::int64_t until = 0;
    std::from_chars(key.data() + prefix.size(), key.data() + key.size(), until);
    formers[until] = std::move(list);
  }
  return formers;
}

Definition definition_for(std::int64_t version, const Definition& present, const Formers& formers) {
  const auto former = formers.lower_bound(version);
  const Definition& list = former == formers.end() ? present : former->second;
  return present && !is_too_new(*list, version) ? list : nullptr;
}

std::uint64_t stable_hash(std::string_view text, std::uint64_t seed) {
  std::uint64_t hash = seed ^ 0xcbf29ce484222325;  // FNV-1a.
  for (const unsigned char byte : text) hash = (hash ^ byte) * 0x100000001b3;
  return hash ^ (hash >> 32);
}

wire::View resolve(wire::View view, const wire::Settings& settings) {
  if (view.threshold_e4() == 0) view.set_threshold_e4(settings.views(0).threshold_e4());
  if (view.horizon() == 0) view.set_horizon(1);
  return view;
}

wire::ListResult pack(const wire::Result& whole, const wire::ListView& list) {
  alignas(std::max_align_t) std::array<char, kArenaBytes> memory;
  google::protobuf::Arena arena(memory.data(), memory.size());
  return pack(*google::protobuf::Arena::CreateMessage<wire::Result>(&arena) = whole, list, {});
}

wire::ListResult pack(wire::Result& whole, const wire::ListView& list, const Positions& known) {
  wire::ListResult stored;
  stored.set_view(list.view().name());
  stored.set_definition(list.definition());
  stored.set_version(whole.version());
  stored.set_follows(whole.follows());
  stored.set_next_group_id(whole.next_group_id());
  stored.set_sealed_at_ns(whole.sealed_at_ns());
  stored.set_fingerprint(list.fingerprint());
  put_head(whole, wire::ListResult::default_instance());

  alignas(std::max_align_t) std::array<char, 4096> memory;
  google::protobuf::Arena arena(memory.data(), memory.size());
  auto& packed = *google::protobuf::Arena::CreateMessage<wire::PackedResult>(&arena);
  std::deque<Names> aside;
  for_each_run(whole, known, [&](Names& names, Run run) {
    packed.add_positions(names.size());
    const bool is_known = std::ssize(run) == names.size();
    std::uint32_t before = 0;
    for (int i = 0; i < names.size(); ++i) {
      const std::uint32_t position = is_known ? run[i] : position_of(names[i], list.symbols());
      packed.add_positions(position - std::exchange(before, position));
    }
    aside.emplace_back(whole.GetArena()).Swap(&names);
  });
  packed.unsafe_arena_set_allocated_rest(&whole);
  packed.SerializeToString(stored.mutable_packed());
  packed.unsafe_arena_release_rest();

  for_each_run(whole, {}, [&](Names& names, Run /*run*/) {
    names.Swap(&aside.front());
    aside.pop_front();
  });
  put_head(whole, stored);
  return stored;
}

wire::Result unpack(const wire::ListResult& stored, const wire::ListView& list,
                    std::int64_t decided_at_ns) {
  wire::PackedResult packed;
  return std::move(unpack(stored, list, decided_at_ns, packed));
}

wire::Result& unpack(const wire::ListResult& stored, const wire::ListView& list,
                     std::int64_t decided_at_ns, wire::PackedResult& packed) {
  const auto require = [&](bool is_sound) {
    if (!is_sound) throw Error("a result of view {} does not fit its definition", stored.view());
  };
  require(stored.definition() == list.definition() && packed.ParseFromString(stored.packed()));
  wire::Result& result = *packed.mutable_rest();
  prefetch_names(packed, list);
  int next = 0;
  const auto take = [&] {
    require(next < packed.positions_size());
    return packed.positions(next++);
  };
  for_each_run(result, {}, [&](Names& names, Run /*run*/) {
    std::uint32_t position = 0;
    for (std::uint32_t left = take(); left > 0; --left) {
      position += take();
      require(std::cmp_less(position, list.symbols_size()));
      *names.Add() = list.symbols(static_cast<int>(position));
    }
  });
  put_head(result, stored);
  *result.mutable_gaps() = stored.gaps();
  result.set_forgotten_until(stored.forgotten_until());
  // A judge's own times are not stored, so that two judges' drafts have the same bytes.
  result.set_graph_at_ns(decided_at_ns);
  result.set_chosen_at_ns(decided_at_ns);
  result.set_decided_at_ns(decided_at_ns);
  return result;
}

wire::Frame encode(const wire::ListMessage& inner) {
  wire::Message message;
  message.set_lists(inner.SerializeAsString());
  return wire::encode(message);
}

wire::ListMessage list_message(const wire::Message& message) {
  wire::ListMessage inner;
  read_into(inner, message);
  return inner;
}

void read_into(wire::ListMessage& inner, const wire::Message& message) {
  // Clear() would free the batch. It stays in its place, and gives way if another kind comes.
  wire::ListMessage blank;
  if (inner.has_committed()) blank.set_allocated_committed(inner.release_committed());
  if (inner.has_proposed()) blank.set_allocated_proposed(inner.release_proposed());
  inner.Swap(&blank);
  if (inner.has_committed()) inner.mutable_committed()->Clear();
  if (inner.has_proposed()) inner.mutable_proposed()->Clear();
  if (!message.has_lists() || !inner.MergeFromString(message.lists())) {
    throw Error("only messages about list views are expected here");
  }
}

}  // namespace comove::lists
