#pragma once

#include <boost/json/array.hpp>
#include <boost/json/object.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "screen/json.hpp"

namespace comove::screen {

/// Tells the edits that turn one list of names into another: to `run`, how many to keep or, if
/// negative, to drop, and to `add` each new name. They are right for any two lists, and short if
/// both are sorted. See the lean stream in spec/api.md.
void for_each_edit(const auto& from, const auto& to, const auto& run, const auto& add) {
  std::int64_t open = 0;
  const auto end_run = [&] {
    if (open != 0) run(std::exchange(open, 0));
  };
  auto old = from.begin();
  for (const std::string_view name : to) {
    int order = 1;
    for (; old != from.end() && (order = std::string_view{*old}.compare(name)) < 0; ++old) {
      if (open > 0) end_run();
      --open;
    }
    if (order == 0) {
      if (open < 0) end_run();
      ++open;
      ++old;
    } else {
      end_run();
      add(name);
    }
  }
  end_run();
}

template <typename Names>
boost::json::array edits(const Names& from, const Names& to) {
  boost::json::array list;
  const auto add = [&](auto edit) { list.emplace_back(edit); };
  for_each_edit(from, to, add, add);
  return list;
}

/// The end of a result message, from its list of groups on, and where each member stands in it.
/// So edits are found and applied on the text, and no name needs memory of its own.
class Listing {
 public:
  /// It makes room for that many groups and bytes at once.
  explicit Listing(std::size_t groups = 0, std::size_t bytes = 0);

  /// Adds a group with these fields. Its `members`, or `edits`, are left to `fill`, which adds
  /// them by the next two.
  void add_group(const boost::json::object& fields, const std::function<void()>& fill);
  /// The same for a writer of fields, which calls `add_list` where the members belong.
  void write_group(std::string id, const auto& members, const auto& write) {
    FieldWriter fields{open_group(std::move(id))};
    write(fields, [&] {
      open_members(std::size(members));
      add_members(members);
      close_members();
    });
    close_group();
  }
  void add_members(const auto& names) {
    // Almost no name needs an escape, so they are copied first and looked at together.
    std::vector<std::uint32_t>& marks = groups_.back().marks;
    const std::size_t members = marks.size();
    const std::size_t start = text_->size();
    for (const std::string_view name : names) marks.push_back(marks.back() + name.size() + 3);
    text_->resize(marks.back());
    char* out = text_->data() + start;
    for (const std::string_view name : names) {
      *out++ = '"';
      out += name.copy(out, name.size());
      *out++ = '"';
      *out++ = ',';
    }
    if (count_escapes(std::string_view{*text_}.substr(start)) == 2 * (marks.size() - members))
      return;
    marks.resize(members);
    text_->resize(start);
    for (const std::string_view name : names) add_member(name);
  }
  /// Throws Error if `base` lacks the group, or the edits do not fit it.
  void add_edited(const Listing& base, const boost::json::array& edits);

  const std::string& text() const { return *text_; }
  /// The text alone, for those who may outlast this.
  std::shared_ptr<const std::string> share() const { return text_; }

  /// The text with edits in place of members, for each group whose id `base` has too.
  std::string as_edits_of(const Listing& base) const;

 private:
  struct Group {
    std::string id;
    /// Where each member's opening quote is, and then where the list has ended.
    std::vector<std::uint32_t> marks;
  };

  std::string& open_group(std::string id);
  void open_members(std::size_t expected);
  void close_members();
  void close_group();
  void add_member(std::string_view name);
  const Group* find(std::string_view id) const;
  /// As they are written between their quotes.
  auto names(const Group& group) const;

  std::shared_ptr<std::string> text_;
  std::vector<Group> groups_;
};

}  // namespace comove::screen
