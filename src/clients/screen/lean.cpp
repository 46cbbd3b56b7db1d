#include "screen/lean.hpp"

#include <algorithm>
#include <boost/json/parse.hpp>
#include <utility>

#include "base/error.hpp"
#include "screen/json.hpp"

namespace comove::screen {
namespace {

namespace json = boost::json;

json::array apply_edits(const json::array& old, const json::array& edits) {
  json::array members;
  members.reserve(old.size());
  const json::value* next = old.begin();
  for (const json::value& edit : edits) {
    if (edit.is_string()) {
      members.push_back(edit);
      continue;
    }
    const std::int64_t run = edit.as_int64();
    if (run > old.end() - next || run < next - old.end()) {
      throw Error("an edit passes the end of the members");
    }
    if (run > 0) members.insert(members.end(), next, next + run);
    next += std::abs(run);
  }
  return members;
}

/// The group with `members` where it had `edits`.
json::object make_whole(const json::object& group, const Expander::Groups* base) {
  if (base == nullptr) throw Error("a result has edits and no base");
  const auto* const old = std::ranges::find_if(
      base->parsed, [&](const json::value& each) { return each.at("id") == group.at("id"); });
  if (old == base->parsed.end()) throw Error("the base lacks a group that is edited");
  json::object whole;
  for (const auto& field : group) {
    if (field.key() == "edits") {
      whole["members"] = apply_edits(old->at("members").as_array(), field.value().as_array());
    } else {
      whole[field.key()] = field.value();
    }
  }
  return whole;
}

Expander::Groups parse_groups(const Expander::Groups* base, std::string_view sent) try {
  // The text ends with the brace that closes the result.
  json::value list = json::parse(sent.substr(0, sent.rfind('}')));
  for (json::value& group : list.as_array()) {
    if (group.as_object().contains("edits")) group = make_whole(group.get_object(), base);
  }
  return {compact(list) + '}', std::move(list.get_array())};
} catch (const std::exception& error) {
  throw Error("malformed groups from a publisher: {}", error.what());
}

}  // namespace

Expander::GroupsPtr Expander::expand(const GroupsPtr& base, std::string_view sent) {
  for (const Answer& answer : answers_) {
    if (answer.base == base && answer.sent == sent) return answer.whole;
  }
  GroupsPtr whole = std::make_shared<const Groups>(parse_groups(base.get(), sent));
  // Connections that began at different versions come to hold one and the same base.
  for (const Answer& answer : answers_) {
    if (answer.whole->text == whole->text) whole = answer.whole;
  }
  answers_.push_front({base, std::string{sent}, whole});
  if (answers_.size() > kRemembered) answers_.pop_back();
  return whole;
}

Message LeanReader::read(std::string_view text) {
  Message message = decode(text);
  if (message.type != Message::Type::kResult) return message;
  if (message.base && (!groups_ || *message.base != version_)) {
    throw Error("result {} builds on {}, which was not the result before it", count(message.to),
                count(*message.base));
  }
  groups_ = expander_->expand(message.base ? groups_ : nullptr, message.groups);
  version_ = message.to;
  message.groups = groups_->text;
  return message;
}

}  // namespace comove::screen
