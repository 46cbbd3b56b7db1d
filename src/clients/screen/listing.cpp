#include "screen/listing.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/error.hpp"
#include "screen/json.hpp"

namespace comove::screen {
namespace {

namespace json = boost::json;

constexpr std::string_view kMembers = R"("members":[)";
/// It closes the list of groups, and the result.
constexpr std::string_view kEnd = "]}";
/// Of a group that is given as edits.
constexpr std::size_t kUsualLeanBytes = 144;

/// Every item is written with a comma after it. The last one's gives way to the bracket.
void close(std::string& text, char bracket) {
  if (text.back() == ',') text.pop_back();
  text += bracket;
}

}  // namespace

Listing::Listing(std::size_t groups, std::size_t bytes) : text_(std::make_shared<std::string>()) {
  groups_.reserve(groups);
  text_->reserve(bytes);
  (*text_ += '[') += kEnd;
}

std::string& Listing::open_group(std::string id) {
  text_->resize(text_->size() - kEnd.size());
  *text_ += groups_.empty() ? "{" : ",{";
  groups_.push_back({std::move(id)});
  return *text_;
}

void Listing::open_members(std::size_t expected) {
  *text_ += kMembers;
  groups_.back().marks.reserve(expected + 1);
  groups_.back().marks.push_back(text_->size());
}

void Listing::close_members() {
  close(*text_, ']');
  *text_ += ',';
}

void Listing::close_group() {
  close(*text_, '}');
  *text_ += kEnd;
}

void Listing::add_group(const json::object& fields, const std::function<void()>& fill) {
  constexpr std::size_t kUsualMembers = 30;
  const json::value* id = fields.if_contains("id");
  std::string& text = open_group(id != nullptr ? compact(*id) : "");
  for (const auto& field : fields) {
    if (field.key() != "members" && field.key() != "edits") {
      append_quoted(text, field.key());
      append(text += ':', field.value());
      text += ',';
    } else if (groups_.back().marks.empty()) {
      open_members(kUsualMembers);
      fill();
      close_members();
    }
  }
  close_group();
}

void Listing::add_member(std::string_view name) {
  append_quoted(*text_, name);
  *text_ += ',';
  groups_.back().marks.push_back(text_->size());
}

void Listing::add_edited(const Listing& base, const json::array& edits) {
  std::vector<std::uint32_t>& marks = groups_.back().marks;
  const Group* old = base.find(groups_.back().id);
  if (old == nullptr) throw Error("the base lacks a group that is edited");
  auto next = old->marks.begin();
  for (const json::value& edit : edits) {
    if (edit.is_string()) {
      add_member(edit.get_string());
      continue;
    }
    const std::int64_t run = edit.as_int64();
    const std::int64_t left = old->marks.end() - 1 - next;
    if (run > left || run < -left) throw Error("an edit passes the end of the members");
    if (run > 0) {
      const std::uint32_t shift = text_->size() - *next;
      text_->append(base.text(), *next, next[run] - *next).back() = ',';
      const auto kept = marks.insert(marks.end(), next + 1, next + 1 + run);
      std::for_each(kept, marks.end(), [shift](std::uint32_t& mark) { mark += shift; });
    }
    next += std::abs(run);
  }
}

const Listing::Group* Listing::find(std::string_view id) const {
  const auto found = std::ranges::find(groups_, id, &Group::id);
  return found == groups_.end() || found->marks.empty() ? nullptr : &*found;
}

auto Listing::names(const Group& group) const {
  const auto name = [text = text_->data(), marks = group.marks.data()](std::size_t member) {
    return std::string_view{text + marks[member] + 1, text + marks[member + 1] - 2};
  };
  return std::views::iota(std::size_t{0}, group.marks.size() - 1) | std::views::transform(name);
}

std::string Listing::as_edits_of(const Listing& base) const {
  std::string lean;
  lean.reserve(std::min(text_->size(), kUsualLeanBytes * groups_.size()));
  std::size_t copied = 0;
  for (const Group& group : groups_) {
    const Group* old = base.find(group.id);
    if (old == nullptr || group.marks.empty()) continue;
    lean.append(*text_, copied, group.marks.front() - kMembers.size() - copied) += R"("edits":[)";
    for_each_edit(
        base.names(*old), names(group),
        [&](std::int64_t run) { (lean += std::to_string(run)) += ','; },
        [&](std::string_view name) { ((lean += '"') += name) += "\","; });
    close(lean, ']');
    // An empty list has its bracket where the first member would be.
    copied = std::max(group.marks.back(), group.marks.front() + 1);
  }
  return std::move(lean.append(*text_, copied));
}

}  // namespace comove::screen
