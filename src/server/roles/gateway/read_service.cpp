#include "roles/gateway/read_service.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "roles/gateway/queries.hpp"
#include "wire/result.hpp"

namespace comove {
namespace {

/// A burst that is longer than this is a backlog, which nothing should hold up.
constexpr std::size_t kMaxHeldFrames = 32;
/// The longest that a reader waits for a step's groups. Those of a crash take about half of it.
constexpr Duration kLongestChoice = 200ms;

wire::Frame encode_result(wire::Result result) {
  wire::Message message;
  *message.mutable_archive()->mutable_result() = std::move(result);
  return wire::encode(message);
}

bool takes(const wire::Follow& follow, bool is_whole) {
  return follow.results() > 0 && (is_whole || follow.groups_first());
}

}  // namespace

void ReadService::accept(std::unique_ptr<Link>&& link, bool may_propose, ReaderPlace place) {
  if (readers_.size() == kMaxReaders)
    throw Error("this gateway has {} readers already", kMaxReaders);
  const auto is_later = [&](const Reader& each) {
    return each.place.precedence > place.precedence;
  };
  const auto reader = readers_.insert(std::ranges::find_if(readers_, is_later),
                                      {std::move(link), may_propose, place});
  reader->link->set_max_frame_bytes(may_propose ? log::kMaxPayloadBytes / 2 : wire::kMaxHelloBytes);
  reader->link->set_handlers({
      .on_message =
          [this, reader](wire::Message& message) { receive(*reader, *message.mutable_archive()); },
      .on_close = [this, reader](std::string_view) { readers_.erase(reader); },
  });
}

void ReadService::receive(Reader& reader, wire::ArchiveMessage& message) {
  if (message.has_query()) return query(reader, message.query());
  if (message.has_follow()) {
    reader.follow = message.follow();
    reader.greeted = false;
    return greet(reader);
  }
  if (!message.has_result() && !message.has_graph() && !message.has_settings()) {
    throw Error("a reader may send only Follow, Query and proposals");
  }
  if (!reader.may_propose) throw Error("proposing results or settings needs the node token");
  propose_(message);
  if (!message.has_refusal()) return;
  wire::Message answer;
  *answer.mutable_archive() = std::move(message);
  reader.link->send(answer);
}

void ReadService::query(Reader& reader, const wire::Query& query) {
  if (is_hoarding(reader)) throw Error("the reader asks for more than it reads");
  const auto reply = [this, &reader, id = query.id()](wire::Page& page) {
    if (is_hoarding(reader)) {
      page.Clear();
      page.set_error("the gateway holds too many answers that have not been read");
    }
    page.set_id(id);
    if (page.has_summary()) page.mutable_summary()->set_tuning(tuning_);
    wire::Message message;
    *message.mutable_archive()->mutable_page() = std::move(page);
    reader.link->send(message);
    reader.queries.erase(std::uint64_t{id});
  };
  if (reader.queries.contains(query.id())) return;
  if (reader.queries.size() == kMaxQueries) {
    wire::Page busy;
    busy.set_error("the gateway is busy with this reader's other queries");
    return reply(busy);
  }
  if (Handle reading = answer_query(query, log_, committed_, reply)) {
    reader.queries[query.id()] = std::move(reading);
  }
}

bool ReadService::is_hoarding(const Reader& reader) const {
  const std::size_t own = reader.link->backlog_bytes();
  if (own == 0) return false;
  std::size_t total = 0;
  for (const Reader& each : readers_) total += each.link->backlog_bytes();
  return own > kMaxQueries * kMaxBacklogBytes || total > kMaxTotalBacklogBytes;
}

void ReadService::send_ahead(std::string_view step) {
  const auto judge = std::ranges::find_if(readers_, [](const Reader& reader) {
    return reader.may_propose && reader.greeted && reader.follow->steps_ahead() &&
           reader.link->backlog_bytes() == 0;
  });
  if (judge == readers_.end()) return;
  judge->link->send(wire::encode_archive(wire::ArchiveMessage::kStepAheadFieldNumber, step));
}

bool ReadService::pass_on(std::string_view record) {
  if (const auto result = wire::find_field(record, wire::Record::kEarlyResultFieldNumber)) {
    send_to(wire::encode_archive(wire::ArchiveMessage::kResultFieldNumber, *result),
            [](const wire::Follow& follow) { return takes(follow, false); });
  } else if (const auto step = wire::find_field(record, wire::Record::kSealFieldNumber)) {
    send_to(wire::encode_archive(wire::ArchiveMessage::kStepFieldNumber, *step),
            &wire::Follow::steps, std::exchange(had_groups_, false) ? kLongestChoice : 0ms);
  } else {
    return false;
  }
  return true;
}

void ReadService::publish(wire::Record& record) {
  if (record.has_result()) {
    const bool is_whole = wire::is_whole(record.result());
    send_to(remember(std::move(*record.mutable_result())),
            [=](const wire::Follow& follow) { return takes(follow, is_whole); });
  } else if (record.has_settings()) {
    send_to(head(false), std::not_fn(&wire::Follow::omissions));
    send_to(head(true), &wire::Follow::omissions);
  } else if (record.has_early_result() && has_all_groups()) {
    had_groups_ = true;
    for (Reader& reader : readers_) {
      if (!reader.place.awaits_groups || !reader.release) continue;
      reader.release = env_.after(reader.place.delay, [&reader] { release(reader); });
    }
  }
}

bool ReadService::has_all_groups() const {
  return std::ranges::all_of(committed_.settings().views(), [this](const wire::View& view) {
    return committed_.results().last(view.name()) >= committed_.sealed();
  });
}

void ReadService::release(Reader& reader) {
  reader.release.reset();
  for (wire::Frame& each : std::exchange(reader.held, {})) reader.link->send(std::move(each));
}

void ReadService::send_to(const wire::Frame& frame,
                          const std::function<bool(const wire::Follow&)>& wants,
                          Duration for_groups) {
  for (Reader& reader : readers_) {
    if (reader.link->backlog_bytes() > kMaxBacklogBytes) reader.greeted = false;
    if (!reader.greeted || !wants(*reader.follow)) continue;
    const bool waits = reader.place.delay > 0s && committed_.lines().is_live();
    waits || !reader.held.empty() ? hold(reader, frame, for_groups) : reader.link->send(frame);
  }
}

void ReadService::hold(Reader& reader, const wire::Frame& frame, Duration for_groups) {
  reader.held.push_back(frame);
  if (reader.held.size() == kMaxHeldFrames) return release(reader);
  const Duration delay = reader.place.delay + (reader.place.awaits_groups ? for_groups : 0ms);
  if (!reader.release) reader.release = env_.after(delay, [&reader] { release(reader); });
}

void ReadService::restart() {
  recent_results_.clear();
  for (const auto& [name, view] : committed_.results().views()) {
    if (view.last_final) remember(*view.last_final);
  }
  for (Reader& reader : readers_) reader.greeted = false;
}

void ReadService::greet_followers() {
  for (Reader& reader : readers_) greet(reader);
}

void ReadService::greet(Reader& reader) {
  if (!reader.follow || reader.greeted || reader.link->backlog_bytes() > kMaxBacklogBytes / 2) {
    return;
  }
  const log::Status status = log_.status();
  if (status.gated || status.catching_up || !status.leader || !committed_.is_started()) return;
  reader.greeted = true;
  reader.held.clear();
  reader.link->send(head(reader.follow->omissions()));
  for (const auto& [view, results] : recent_results_) {
    const std::size_t wanted = std::min<std::size_t>(reader.follow->results(), results.size());
    for (auto result = results.end() - wanted; result != results.end(); ++result) {
      if (takes(*reader.follow, result->is_whole)) reader.link->send(result->frame);
    }
  }
  if (!takes(*reader.follow, false)) return;
  for (const auto& [name, view] : committed_.results().views()) {
    for (const ResultBook::Shared& result : view.early) reader.link->send(encode_result(*result));
  }
}

wire::Frame ReadService::remember(wire::Result result) {
  std::deque<FinalResult>& results = recent_results_[result.view()];
  if (results.size() == kRecentResults) results.pop_front();
  const bool is_whole = wire::is_whole(result);
  results.push_back({encode_result(std::move(result)), is_whole});
  return results.back().frame;
}

wire::Frame ReadService::head(bool with_omissions) const {
  wire::Message message;
  wire::Head& told = *message.mutable_archive()->mutable_head() = committed_.head();
  if (with_omissions) committed_.list_omissions(*told.mutable_omissions());
  return wire::encode(message);
}

}  // namespace comove
