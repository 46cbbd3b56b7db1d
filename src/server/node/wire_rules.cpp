#include "node/wire_rules.hpp"

namespace comove {
namespace {

using users::Action;
using users::Thing;

Action need_of(const wire::Query& query) {
  if (query.with_private()) return Action::kActAsNode;
  switch (query.kind()) {
    case wire::Query::SUMMARY:
    case wire::Query::STEPS:
    case wire::Query::RESULTS:
    case wire::Query::NEWEST_RESULT:
      return Action::kRead;
    case wire::Query::RECORDS:
    case wire::Query::POSITION:
      return Action::kExport;
    case wire::Query::CATALOG_CHANGES:
      return Action::kOperate;
    default:
      return Action::kActAsNode;
  }
}

}  // namespace

Action need_of(wire::Hello::Purpose purpose) {
  switch (purpose) {
    case wire::Hello::STATUS:
    case wire::Hello::CLOCK:
      return Action::kAskStatus;
    case wire::Hello::FEED:
      return Action::kFeed;
    case wire::Hello::READ:
      return Action::kRead;
    case wire::Hello::PROPOSE:
      return Action::kOperate;
    default:
      return Action::kActAsNode;
  }
}

bool may_call(const users::Caller& caller, wire::Hello::Purpose purpose) {
  // The audit trail is read on a reader's link, where each query has its own need.
  return may(caller, need_of(purpose)) ||
         (purpose == wire::Hello::READ && may(caller, Action::kOperate));
}

Need need_of(const wire::Message& message) {
  const wire::FeedMessage& feed = message.feed();
  if (feed.has_open()) return {Action::kFeed, {Thing::Kind::kLine, feed.open().line()}};
  // A split changes an instrument's prices on every line.
  if (feed.has_split()) return {Action::kFeed, {Thing::Kind::kLine}};
  if (feed.has_batch() || feed.has_forward() || feed.has_clock()) return {Action::kFeed};
  const wire::ArchiveMessage& archive = message.archive();
  if (archive.has_follow()) return {Action::kRead};
  if (archive.has_query()) return {need_of(archive.query())};
  if (archive.has_settings()) return {Action::kOperate};
  return {};
}

}  // namespace comove
