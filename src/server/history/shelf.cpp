#include "history/shelf.hpp"

#include <algorithm>
#include <ranges>

#include "log/storage/blocks.hpp"

namespace comove::history {
namespace {

constexpr std::string_view kKind = "spells";
constexpr std::string_view kEventsKind = "events";
constexpr std::size_t kMaxBegun = 256;
/// An answer ends after either.
constexpr int kAnswerPeriods = 512;
constexpr std::size_t kAnswerBytes = 1 << 20;

}  // namespace

void Draft::add(const wire::Result& result) {
  const Version version = to_version(result.version());
  if (version < next) return;
  period.add(result);
  next = version + 1s;
}

bool Shelf::enter(std::uint64_t epoch) {
  if (std::exchange(epoch_, epoch) == epoch) return true;
  forget_all();
  return false;
}

void Shelf::forget_all() {
  live_.clear();
  completed_.clear();
  begun_.clear();
}

std::optional<Period> Shelf::load(const ViewFiles& files, Version period, Period::Symbols symbols) {
  std::optional<Period> found;
  files.load(period, kKind, [&](const Volumes::Reader& read) {
    found = Period::read(read, files.seed_of(period), symbols);
    return found.has_value();
  });
  return found;
}

void Shelf::save(const ViewFiles& files, const Draft& draft) {
  if (!load(files, draft.from, {})) {
    files.save(draft.from, kKind, draft.period.encode(files.seed_of(draft.from)));
  }
  begun_.erase({files.view, draft.from});
}

std::optional<std::string> Shelf::load_events(const ViewFiles& files, Version period) {
  wire::PeriodEvents stored;
  const bool is_there = files.load(period, kEventsKind, [&](const Volumes::Reader& read) {
    const std::string block = read(0, SIZE_MAX);
    std::string_view bytes = block;
    return log::take_block(bytes, stored, files.seed_of(period));
  });
  return is_there ? std::optional{stored.json()} : std::nullopt;
}

void Shelf::save_events(const ViewFiles& files, Version period, const std::string& json) {
  if (load_events(files, period)) return;
  wire::PeriodEvents stored;
  stored.set_json(json);
  std::string block;
  log::put_block(block, stored, files.seed_of(period));
  files.save(period, kEventsKind, block);
}

std::shared_ptr<Draft> Shelf::find_draft(const std::string& view, Version period) const {
  const auto begun = begun_.find({view, period});
  std::shared_ptr<Draft> found = begun != begun_.end() ? begun->second : nullptr;
  const auto live = live_.find(view);
  const bool is_live = live != live_.end() && live->second->from == period &&
                       (!found || live->second->next >= found->next);
  return is_live ? live->second : found;
}

std::shared_ptr<Draft> Shelf::begin_draft(const std::string& view, Version period) {
  if (auto found = find_draft(view, period)) return found;
  if (begun_.size() >= kMaxBegun) begun_.clear();
  return begun_[{view, period}] = std::make_shared<Draft>(Draft{period});
}

void Shelf::hear(const std::string& view, const wire::Result& result, std::chrono::seconds step) {
  const Version period = period_of(to_version(result.version()), step);
  // A view whose last result the gateways have forgotten seems to have had none.
  const Version follows = to_version(std::max(result.follows(), result.forgotten_until()));
  std::shared_ptr<Draft> draft = live_.contains(view) ? live_.at(view) : nullptr;
  if (draft && draft->from > period) return;
  if (draft && draft->from < period) {
    if (follows < draft->next) {
      draft->next = draft->from + kPeriodSteps * step;
      completed_.emplace_back(view, draft);
      begun_[{view, draft->from}] = draft;
    }
    live_.erase(view);
  }
  draft = find_draft(view, period);
  if (!draft && follows < period) draft = std::make_shared<Draft>(Draft{period});
  if (!draft || follows >= draft->next) return void(behind_.insert(view));
  draft->add(result);
  live_[view] = draft;
}

wire::IndexQuestion Shelf::wants(const ViewFiles& files, Version before, Version last,
                                 bool is_of_events) const {
  wire::IndexQuestion question;
  const Version from = files.volumes->floor();
  question.set_view(files.view);
  question.set_from(count(from));
  question.set_before(count(before));
  question.set_events(is_of_events);
  const std::string_view kind = is_of_events ? kEventsKind : kKind;
  for (const auto& [volume, bits] : files.volumes->held(files, kind, from, before)) {
    (*question.mutable_held())[count(volume)] = bits;
  }
  if (is_of_events) return question;
  if (const auto live = live_.find(files.view); live != live_.end() && live->second->next > last) {
    const Version period = live->second->from;
    (*question.mutable_held())[count(files.volume_of(period))] |= 1ULL << files.slot_of(period);
  }
  return question;
}

wire::IndexAnswer Shelf::answer(const ViewFiles& files, const wire::IndexQuestion& question) const {
  const Version from = to_version(std::max<std::int64_t>(question.from(), 0));
  const Version before = to_version(question.before());
  const std::vector<std::string> symbols(question.symbols().begin(), question.symbols().end());
  wire::IndexAnswer answer;
  std::size_t bytes = 0;
  const auto is_wanted = [&](Version period) {
    if (period < from || period >= before) return false;
    const auto held = question.held().find(count(files.volume_of(period)));
    return held == question.held().end() || (held->second >> files.slot_of(period) & 1) == 0;
  };
  const auto add = [&](Version period, Version next, const Period& made) {
    if (question.events()) return;
    wire::SpellPeriod& sent = *answer.add_periods();
    sent.set_from(count(period));
    sent.set_next(count(next));
    made.describe(sent, symbols);
    bytes += sent.ByteSizeLong();
  };
  if (const auto live = live_.find(files.view);
      live != live_.end() && is_wanted(live->second->from)) {
    add(live->second->from, live->second->next, live->second->period);
  }
  for (auto each = begun_.lower_bound({files.view, from});
       each != begun_.end() && each->first.first == files.view; ++each) {
    const Draft& draft = *each->second;
    const bool is_whole = draft.next >= draft.from + files.period_length();
    if (is_whole && is_wanted(draft.from)) add(draft.from, draft.next, draft.period);
  }
  const Volumes::Held held =
      files.volumes->held(files, question.events() ? kEventsKind : kKind, from, before);
  for (const auto& [volume, bits] : std::views::reverse(held)) {
    for (int slot = kVolumePeriods - 1; slot >= 0; --slot) {
      const Version period = volume + slot * files.period_length();
      if ((bits >> slot & 1) == 0 || !is_wanted(period)) continue;
      if (!question.events()) {
        if (const auto made = load(files, period, symbols)) {
          add(period, period + files.period_length(), *made);
        }
      } else if (auto json = load_events(files, period)) {
        wire::SpellPeriod& sent = *answer.add_periods();
        sent.set_from(count(period));
        bytes += json->size();
        sent.set_events(std::move(*json));
      }
      if (answer.periods_size() < kAnswerPeriods && bytes < kAnswerBytes) continue;
      answer.set_rest_before(count(period));
      return answer;
    }
  }
  return answer;
}

void Shelf::copy(const ViewFiles& files, const wire::IndexAnswer& answer, Version last,
                 bool is_heard) {
  for (const wire::SpellPeriod& sent : answer.periods()) {
    auto draft = std::make_shared<Draft>(
        Draft{to_version(sent.from()), to_version(sent.next()), Period::of(sent)});
    const Version end = draft->from + files.period_length();
    if (!sent.events().empty()) {
      if (end <= last) save_events(files, draft->from, sent.events());
    } else if (draft->next >= end) {
      if (end <= last + files.step) save(files, *draft);
    } else if (is_heard) {
      std::shared_ptr<Draft>& live = live_[files.view];
      if (!live || live->next < draft->next) live = std::move(draft);
    }
  }
}

}  // namespace comove::history
