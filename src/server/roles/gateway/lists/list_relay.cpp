#include "roles/gateway/lists/list_relay.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "base/trace.hpp"

namespace comove {
namespace {

constexpr std::size_t kFrameBytes = 256 << 10;
/// A greeting is sent in pieces, so that the loop goes on acknowledging quotes.
constexpr std::size_t kGreetingBytes = 512 << 10;
constexpr Duration kGreetingPause = 3ms;
/// A close's last results have left for the screens by then.
constexpr Duration kLastResultsLead = 5ms;

}  // namespace

ListRelay::Follower::Follower(ListRelay& relay, Link& link) : relay_(relay), link_(link) {
  relay.followers_.push_back(this);
}

ListRelay::Follower::~Follower() {
  for (const std::string& view : views_) stop(view);
  std::erase(relay_.followers_, this);
}

void ListRelay::Follower::take(const wire::ListFollow& request) {
  relay_.catch_up();
  flush();
  for (const std::string& view : request.remove()) {
    if (views_.erase(view) > 0) stop(view);
  }
  for (const std::string& view : request.add()) {
    if (!views_.insert(view).second) stop(view);
    relay_.topics_[view].readers.push_back({this});
    ungreeted_.insert(view);
  }
  if (views_.size() > kMaxFollowed) {
    throw Error("a node follows at most {} list views", kMaxFollowed);
  }
  serial_ = request.serial();
  can_wait_ = request.can_wait();
  if (request.stands_by()) {
    held_from_ = held_from_.value_or(relay_.committed_.key() + 1);
  } else if (held_from_) {
    const std::int64_t from = std::max(*std::exchange(held_from_, {}), request.has_before());
    for (const std::string& view : views_) {
      if (relay_.topics_.at(view).key >= from) owe_greeting(view, from);
    }
  }
  relay_.was_current_ = relay_.is_current_();
  greet();
}

void ListRelay::Follower::stop(const std::string& view) {
  ungreeted_.erase(view);
  const auto topic = relay_.topics_.find(view);
  std::erase_if(topic->second.readers, [this](const Reader& it) { return it.follower == this; });
  if (topic->second.readers.empty() && !relay_.committed_.definition(view)) {
    relay_.topics_.erase(topic);
  }
}

void ListRelay::Follower::owe_greeting(const std::string& view, std::int64_t has_before) {
  Reader& reader = *std::ranges::find(relay_.topics_.at(view).readers, this, &Reader::follower);
  if (std::exchange(reader.is_greeted, false)) reader.has_before = has_before;
  ungreeted_.insert(view);
}

void ListRelay::Follower::greet() {
  if (ungreeted_.empty() || !relay_.was_current_) return;
  relay_.catch_up();
  std::size_t bytes = link_.backlog_bytes();
  wire::ListMessage unread;
  while (!ungreeted_.empty() && bytes < kGreetingBytes) {
    const std::string view = std::move(ungreeted_.extract(ungreeted_.begin()).value());
    Topic& topic = relay_.topics_.at(view);
    Reader& reader = *std::ranges::find(topic.readers, this, &Reader::follower);
    reader.is_greeted = true;
    const lists::Definition list = relay_.committed_.definition(view);
    if (list && topic.definition == list->definition()) {
      if (topic.previous_key >= reader.has_before) topic.fold();
      bytes +=
          topic.last().size() + (reader.definition == topic.definition ? 0 : list->ByteSizeLong());
      relay_.queue(view, topic, reader);
      continue;
    }
    const ListTable::Chain& chain = relay_.committed_.chain(view);
    wire::ListResult& bare = *unread.mutable_committed()->add_results();
    bare.set_view(view);
    bare.set_version(chain.last());
    bare.set_next_group_id(std::max(chain.next_group_id(), relay_.committed_.first_id()));
  }
  flush(std::move(unread));
  if (!ungreeted_.empty()) relay_.greet_soon();
}

/// Puts the unsent results and `rest` in one frame.
void ListRelay::Follower::end_frame(wire::ListMessage rest) {
  if (!unsent_.empty()) rest.mutable_committed()->set_decided_at_ns(decided_at_ns_);
  rest.AppendToString(&unsent_);
  if (unsent_.empty()) return;
  wire::Message message;
  message.mutable_lists()->swap(unsent_);
  frames_.push_back(wire::encode(message));
  message.mutable_lists()->swap(unsent_);
  unsent_.clear();
}

void ListRelay::Follower::flush(wire::ListMessage rest) {
  end_frame(std::move(rest));
  for (wire::Frame& frame : frames_) link_.send(std::move(frame));
  frames_.clear();
}

/// Flushes, and says how far this gateway has come. One who waits is told that by no gateway, since
/// its sources would then seem to be behind.
void ListRelay::Follower::report() {
  const std::int64_t next_key = waits() ? reported_.next_key() : relay_.committed_.key() + 1;
  wire::ListMessage rest;
  if (serial_ != 0 && relay_.was_current_ && ungreeted_.empty() &&
      (reported_.next_key() != next_key || reported_.serial() != serial_ ||
       reported_.leads() != relay_.leads_)) {
    reported_.set_next_key(next_key);
    reported_.set_serial(serial_);
    reported_.set_leads(relay_.leads_);
    *rest.mutable_progress() = reported_;
  }
  if (rest.has_progress() || !waits()) flush(std::move(rest));
}

void ListRelay::Topic::fold() {
  if (last_at == 0) return;
  wire::ListMessage message;
  invariant(message.ParseFromString(run), "a run of results parses");
  auto& results = *message.mutable_committed()->mutable_results();
  lists::EditBase base;
  for (wire::ListResult& result : results) base.expand(result);
  results.DeleteSubrange(0, results.size() - 1);
  message.SerializeToString(&run);
  last_at = 0;
}

void ListRelay::publish(const std::string& serialized) {
  const StoredBatch batch(serialized);
  trace::mark(trace::Point::kListCommitted, batch.results.size());
  follow_rush(batch);
  const bool is_source = std::ranges::any_of(
      followers_, [](const Follower* it) { return !it->views_.empty() && !it->held_from_; });
  if (rush_ && !is_source) {
    unfiled_.emplace_back(serialized, committed_.key());
  } else {
    catch_up();
    file(batch, committed_.key(), is_source);
  }
  if (first_version_ == 0) first_version_ = newest_version_;
  if (flushing_) return;
  flushing_ = env_.after(0s, [this] {
    flushing_.reset();
    for (Follower* follower : followers_) {
      if (!follower->unsent_.empty()) follower->report();
    }
  });
}

void ListRelay::file(const StoredBatch& batch, std::int64_t key, bool is_source) {
  for (const StoredBatch::Result& result : batch.results) topics_.prefetch(result.view);
  for (const StoredBatch::Result& result : batch.results) {
    Topic& topic = topics_[result.view];
    if (!result.is_edit) topic.run.clear();
    topic.starts_whole |= !result.is_edit;
    topic.last_at = topic.run.size();
    result.append_message(topic.run);
    topic.definition = result.definition;
    topic.decided_at_ns = batch.decided_at_ns;
    topic.previous_key = std::exchange(topic.key, key);
    if (!is_source) continue;
    for (Reader& reader : topic.readers) {
      if (reader.is_greeted && !reader.follower->held_from_) queue(result.view, topic, reader);
    }
  }
}

void ListRelay::catch_up() {
  for (const auto& [serialized, key] : std::exchange(unfiled_, {})) {
    file(StoredBatch(serialized), key, false);
  }
}

void ListRelay::follow_rush(const StoredBatch& batch) {
  const auto end_after = [this](Duration wait) {
    rush_ = env_.after(wait, [this] {
      rush_.reset();
      catch_up();
      for (Follower* follower : followers_) follower->report();
    });
  };
  const std::size_t views = committed_.definitions().size();
  for (const StoredBatch::Result& result : batch.results) {
    if (result.version < newest_version_) continue;
    if (std::exchange(newest_version_, result.version) < result.version) {
      newest_results_ = 0;
      const Duration age = to_time(batch.decided_at_ns) - to_version(result.version);
      if (!rush_ && age >= 0s && age < kRush) end_after(kRush - age);
    }
    if (++newest_results_ == views && rush_) end_after(kLastResultsLead);
  }
}

void ListRelay::queue(std::string_view view, const Topic& topic, Reader& reader) const {
  Follower& follower = *reader.follower;
  const std::uint64_t before = std::exchange(reader.definition, topic.definition);
  // A follower keeps one definition of a view, and reads a frame's definitions first.
  if ((before != topic.definition && before != 0) || follower.unsent_.size() > kFrameBytes ||
      follower.decided_at_ns_ != topic.decided_at_ns) {
    follower.waits() ? follower.end_frame() : follower.flush();
  }
  follower.decided_at_ns_ = topic.decided_at_ns;
  follower.unsent_ += topic.last();
  if (before == topic.definition) return;
  wire::ListMessage message;
  *message.mutable_committed()->add_definitions() = *committed_.definition(view, topic.definition);
  message.AppendToString(&follower.unsent_);
}

void ListRelay::greet_soon() {
  if (greeting_) return;
  greeting_ = env_.after(kGreetingPause, [this] {
    greeting_.reset();
    for (Follower* follower : followers_) follower->greet();
  });
}

void ListRelay::restart() {
  was_current_ = false;
  first_version_ = newest_version_ = 0;
  rush_.reset();
  unfiled_.clear();
  for (auto& [view, topic] : topics_) {
    topic = {.readers = std::move(topic.readers)};
    for (Reader& reader : topic.readers) reader = {reader.follower};
  }
  for (Follower* follower : followers_) {
    follower->flush();
    follower->ungreeted_ = follower->views_;
  }
}

void ListRelay::take_earlier(NameMap<RunRecall::Run> runs) {
  catch_up();
  for (auto& [view, earlier] : runs) {
    if (!committed_.definition(view)) continue;
    Topic& topic = topics_[view];
    if (topic.starts_whole) continue;
    if (!topic.run.empty()) {
      topic.last_at += earlier.bytes.size();
      topic.run.insert(0, earlier.bytes);
    } else if (earlier.version == committed_.chain(view).last()) {
      topic.run = std::move(earlier.bytes);
      topic.last_at = earlier.last_at;
      topic.definition = earlier.definition;
      topic.decided_at_ns = earlier.decided_at_ns;
      topic.key = earlier.key;
    }
    topic.previous_key = topic.key;
  }
}

void ListRelay::tick() {
  was_current_ = is_current_();
  for (Follower* follower : followers_) {
    follower->greet();
    follower->report();
  }
  if (rush_ || std::exchange(revision_, committed_.revision()) == committed_.revision()) return;
  absl::erase_if(topics_, [this](const auto& entry) {
    return entry.second.readers.empty() && !committed_.definition(entry.first);
  });
  env_.metrics().set("list_views", static_cast<double>(committed_.definitions().size()));
}

}  // namespace comove
