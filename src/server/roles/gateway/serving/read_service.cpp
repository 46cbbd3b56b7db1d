#include "roles/gateway/serving/read_service.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "roles/gateway/attachments/answers.hpp"
#include "roles/gateway/serving/step_share.hpp"
#include "wire/long_columns.hpp"
#include "wire/result.hpp"
#include "wire/rules.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

constexpr const char* kMisreadsSteps =
    "this program is older than the cluster, and would make wrong windows of its steps: upgrade it";
constexpr const char* kMisreadsRecords =
    "this program is older than the cluster, and cannot read its records: upgrade it";
constexpr const char* kClearsSettings =
    "this program is older than the cluster, and would clear settings that it does not know: "
    "upgrade it";

wire::Frame encode_result(wire::Result result) {
  wire::Message message;
  *message.mutable_archive()->mutable_result() = std::move(result);
  return wire::encode(message);
}

bool takes(const wire::Follow& follow, bool is_whole) {
  return follow.results() > 0 && (is_whole || follow.groups_first());
}

}  // namespace

void ReadService::accept(std::unique_ptr<Link>&& link, const wire::Hello& hello, bool is_urgent) {
  const bool may_propose = hello.purpose() == wire::Hello::PROPOSE;
  if (readers_.size() == kMaxReaders)
    throw Error("this gateway has {} readers already", kMaxReaders);
  const auto reader = readers_.insert(is_urgent ? readers_.begin() : readers_.end(),
                                      {std::move(link), hello.name(), may_propose, hello.rules()});
  reader->link->set_max_frame_bytes(may_propose ? wire::kMaxResultBytes : wire::kMaxHelloBytes);
  reader->link->set_handlers({
      .on_message =
          [this, reader](wire::Message& message) { receive(*reader, *message.mutable_archive()); },
      .on_close = [this, reader](std::string_view) { readers_.erase(reader); },
  });
}

void ReadService::receive(Reader& reader, wire::ArchiveMessage& message) {
  if (message.has_query()) return query(reader, message.query());
  if (message.has_follow()) {
    if (reader.rules == 0 && message.follow().steps()) throw Error("{}", kMisreadsSteps);
    reader.follow = message.follow();
    reader.greeted = false;
    return greet(reader);
  }
  if (!message.has_result() && !message.has_graph() && !message.has_settings()) {
    throw Error("a reader may send only Follow, Query and proposals");
  }
  if (!reader.may_propose) throw Error("proposing results or settings needs the node token");
  if (reader.rules < wire::kRules && message.has_settings()) {
    message.set_refusal(kClearsSettings);
  } else {
    propose_(message);
  }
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
    if (const std::optional<std::size_t> leader = log_.status().leader) page.set_leader(*leader);
    if (page.has_summary()) page.mutable_summary()->set_tuning(tuning_);
    if (page.has_summary() && doubt_) page.mutable_summary()->set_doubt(doubt_());
    wire::Message message;
    *message.mutable_archive()->mutable_page() = std::move(page);
    reader.link->send(message);
    reader.queries.erase(std::uint64_t{id});
  };
  if (reader.queries.contains(query.id())) return;
  const auto decline = [&](const char* reason) {
    wire::Page page;
    page.set_error(reason);
    reply(page);
  };
  // One step makes no window, and tells any reader whether the log is still the same.
  if (reader.rules == 0 && query.kind() == wire::Query::STEPS && !query.only_first()) {
    return decline(kMisreadsSteps);
  }
  if (reader.rules < wire::kRules && query.kind() == wire::Query::RECORDS) {
    return decline(kMisreadsRecords);
  }
  if (reader.queries.size() == kMaxQueries) {
    return decline("the gateway is busy with this reader's other queries");
  }
  // The reply gives the place back, also if it comes at once.
  reader.queries[query.id()] = nullptr;
  Handle reading = answer_with_carried(query, name_, log_, committed_, carrier_, reply);
  if (const auto open = reader.queries.find(query.id()); open != reader.queries.end()) {
    open->second = std::move(reading);
  }
}

bool ReadService::is_hoarding(const Reader& reader) const {
  const std::size_t own = reader.link->backlog_bytes();
  if (own == 0) return false;
  std::size_t total = 0;
  for (const Reader& each : readers_) total += each.link->backlog_bytes();
  return own > kMaxQueries * kMaxBacklogBytes || total > kMaxTotalBacklogBytes;
}

void ReadService::publish(wire::Record& record, Instant now) {
  if (record.has_seal()) return publish(*record.mutable_seal(), now);
  const bool is_result = record.has_result() || record.has_early_result();
  const bool is_whole = record.has_result() && wire::is_whole(record.result());
  wire::Frame frame;
  if (record.has_early_result()) {
    wire::Message message;
    wire::Result& result = *message.mutable_archive()->mutable_result();
    result.Swap(record.mutable_early_result());
    frame = wire::encode(message);
    result.Swap(record.mutable_early_result());
  } else if (record.has_result()) {
    frame = remember(std::move(*record.mutable_result()));
  } else if (record.has_settings()) {
    forget_removed_views();
    send_spares();
    frame = head();
  } else {
    return;
  }
  for (Reader& reader : readers_) {
    if (!is_listening(reader, now) || (is_result && !takes(*reader.follow, is_whole))) continue;
    reader.link->send(frame);
  }
}

void ReadService::publish(wire::Step& step, Instant now) {
  send_spares();
  std::optional<StepShare> share;
  if (step.returns_size() >= kLargeStep && !step.in_turn()) {
    share.emplace(log_.status(), log_.roster(), name_);
    sending_spares_ = env_.after(kSpareDelay, [this] { send_spares(); });
  }
  wire::Frame frame;
  for (Reader& reader : readers_) {
    if (!is_listening(reader, now) || !reader.follow->steps()) continue;
    wire::Message message;
    if (std::exchange(reader.ahead, {}) == std::pair(step.version(), step.sealed_at_ns())) {
      message.mutable_archive()->set_committed(step.version());
      reader.link->send(message);
      continue;
    }
    if (!frame) frame = wire::encode_step(wire::ArchiveMessage::kStepFieldNumber, step);
    if (share && !share->has(reader.name, reader.follow->ahead())) {
      reader.spare = frame;
    } else {
      reader.link->send(frame);
    }
  }
}

void ReadService::send_spares() {
  sending_spares_.reset();
  for (Reader& reader : readers_) {
    wire::Frame frame = std::exchange(reader.spare, nullptr);
    if (frame && is_listening(reader, env_.now())) reader.link->send(std::move(frame));
  }
}

void ReadService::publish_ahead(wire::Step step, Instant now) {
  const std::pair seal(step.version(), step.sealed_at_ns());
  wire::Frame frame;
  for (Reader& reader : readers_) {
    if (!is_listening(reader, now) || !reader.may_propose || !reader.follow->ahead()) continue;
    if (!frame) frame = wire::encode_step(wire::ArchiveMessage::kAheadFieldNumber, step);
    reader.ahead = seal;
    reader.link->send(frame);
  }
}

bool ReadService::is_listening(Reader& reader, Instant now) {
  if (!reader.watch.keeps_up(*reader.link, now)) reader.greeted = false;
  return reader.greeted;
}

void ReadService::restart() {
  recent_results_.clear();
  for (const auto& [name, view] : committed_.results().views()) {
    if (view.last_final) remember(*view.last_final);
  }
  for (Reader& reader : readers_) reader.greeted = false;
}

/// A view that comes back goes on from its last result, so every judge must have that one.
void ReadService::forget_removed_views() {
  for (auto& [view, results] : recent_results_) {
    if (wire::find_view(committed_.settings(), view) != nullptr) continue;
    results.erase(results.begin(), results.end() - 1);
  }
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
  reader.spare.reset();
  const auto send = [&](wire::Frame frame) {
    reader.watch.catch_up(*reader.link, std::move(frame));
  };
  send(head());
  for (const auto& [view, results] : recent_results_) {
    const std::size_t wanted = std::min<std::size_t>(reader.follow->results(), results.size());
    for (auto result = results.end() - wanted; result != results.end(); ++result) {
      if (takes(*reader.follow, result->is_whole)) send(result->frame);
    }
  }
  if (!takes(*reader.follow, false)) return;
  for (const auto& [name, view] : committed_.results().views()) {
    for (const ResultTable::Shared& result : view.early) send(encode_result(*result));
  }
}

wire::Frame ReadService::remember(wire::Result result) {
  std::deque<FinalResult>& results = recent_results_[result.view()];
  if (results.size() == kRecentResults) results.pop_front();
  const bool is_whole = wire::is_whole(result);
  results.push_back({encode_result(std::move(result)), is_whole});
  return results.back().frame;
}

wire::Frame ReadService::head() const {
  wire::Message message;
  *message.mutable_archive()->mutable_head() = committed_.head();
  return wire::encode(message);
}

}  // namespace comove
