#include "screen/lean.hpp"

#include <xxhash.h>

#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>
#include <ranges>
#include <utility>

#include "base/error.hpp"

namespace comove::screen {
namespace {

namespace json = boost::json;

void add_members(Listing& whole, const json::object& group, const Expander::Groups* base) {
  if (const json::value* edits = group.if_contains("edits")) {
    if (base == nullptr) throw Error("a result has edits and no base");
    return whole.add_edited(base->listing, edits->as_array());
  }
  const auto text_of = [](const json::value& name) -> std::string_view { return name.as_string(); };
  whole.add_members(group.at("members").as_array() | std::views::transform(text_of));
}

Expander::Groups parse_groups(const Expander::Groups* base, std::string_view sent) try {
  json::monotonic_resource memory{4 * sent.size()};
  // The text ends with the brace that closes the result.
  const json::value list = json::parse(sent.substr(0, sent.rfind('}')), &memory);
  Listing whole;
  for (const json::value& group : list.as_array()) {
    whole.add_group(group.as_object(), [&] { add_members(whole, group.get_object(), base); });
  }
  const std::uint64_t hash = XXH3_64bits(whole.text().data(), whole.text().size());
  return {std::move(whole), hash};
} catch (const std::exception& error) {
  throw Error("malformed groups from a publisher: {}", error.what());
}

}  // namespace

Message Expander::read(std::string_view text) {
  for (const Head& head : heads_) {
    if (!text.starts_with(head.text) || !text.substr(head.text.size()).starts_with('[')) continue;
    Message message = head.message;
    message.head = text.substr(0, head.text.size());
    message.groups = text.substr(head.text.size());
    return message;
  }
  Message message = decode(text);
  if (message.type == Message::Type::kResult) {
    heads_.push_front({std::string{message.head}, message});
    if (heads_.size() > kRemembered) heads_.pop_back();
  }
  return message;
}

Expander::GroupsPtr Expander::expand(const GroupsPtr& base, std::string_view sent) {
  for (const Answer& answer : answers_) {
    if (answer.base == base && answer.sent == sent) return answer.whole;
  }
  GroupsPtr whole = std::make_shared<const Groups>(parse_groups(base.get(), sent));
  // Connections that began at different versions come to hold one and the same base.
  for (const Answer& answer : answers_) {
    if (answer.whole->hash == whole->hash &&
        answer.whole->listing.text() == whole->listing.text()) {
      whole = answer.whole;
    }
  }
  answers_.push_front({base, std::string{sent}, whole});
  if (answers_.size() > kRemembered) answers_.pop_back();
  return whole;
}

Message LeanReader::read(std::string_view text) {
  Message message = expander_->read(text);
  if (message.type != Message::Type::kResult) return message;
  if (message.base && (!groups_ || *message.base != version_)) {
    throw Error("result {} builds on {}, which was not the result before it", count(message.to),
                count(*message.base));
  }
  groups_ = expander_->expand(message.base ? groups_ : nullptr, message.groups);
  version_ = message.to;
  message.groups = groups_->listing.text();
  message.groups_hash = groups_->hash;
  return message;
}

}  // namespace comove::screen
