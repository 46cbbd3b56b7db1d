#include "replay/windows.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <optional>
#include <utility>

#include "base/error.hpp"
#include "catalog/list_view.hpp"
#include "client/blocking.hpp"
#include "comove/list_view.pb.h"
#include "lists/cost.hpp"
#include "market/reslotter.hpp"
#include "market/stepper.hpp"
#include "replay/replayed_factors.hpp"
#include "system/system_env.hpp"
#include "usual/memory.hpp"
#include "view/list_tape.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// Takes a chain of steps and hands on the selected windows.
class Selector {
 public:
  Selector(const Selection& selection, const EachWindow& each)
      : selection_(selection), each_(each) {
    if (selection.has_every_mover) reslot();
    if (selection.residual.value_or(false)) factors_.emplace(selection.factors);
    if (!selection.symbols.empty()) list_.emplace(selection.symbols);
  }

  /// For recorded steps, whose slots and reach were worked out under the recorded settings. A list
  /// needs no slots.
  void reslot() {
    is_refitted_ = true;
    if (selection_.symbols.empty()) reslotter_.emplace();
  }

  /// Returns whether later steps are wanted. `book` is the one that sealed it, if that is at hand.
  bool take(wire::Step& step, const PriceTable* book = nullptr) {
    const Version version = to_version(step.version());
    const Version previous = to_version(step.previous());
    const bool is_first = tape_.version() == Version{};
    if (!is_first && previous != tape_.version() && previous >= selection_.from) {
      throw Error(
          "the log no longer has the steps between versions {0} and {1}, which retention has "
          "dropped or a gateway has lost; --from {1} replays what follows",
          count(tape_.version()), count(version));
    }
    if (previous != Version{} && previous < selection_.from) before_ = previous;
    if (version > selection_.to) {
      is_dropped_ = is_first && previous != Version{} && previous >= selection_.from;
      after_ = version;
      return false;
    }
    push(step, book);
    if (selection_.on_step) selection_.on_step(step);
    const bool is_selected = version >= selection_.from;
    if (!is_selected) before_ = version;
    if (!tape_.is_whole()) {
      is_cut_ |= is_selected;
      return true;
    }
    if (std::exchange(is_cut_, false)) {
      spdlog::warn("the versions before {} are left out: the log no longer has their whole windows",
                   count(version));
    }
    in_range_ |= is_selected;
    if (!is_selected && selection_.lead_in == 0) return true;
    if (const WindowPtr window = open()) {
      found_ |= is_selected;
      if (selection_.on_tape) selection_.on_tape(tape_);
      each_(window);
    }
    return version < selection_.to;
  }

  usual::Memory& memory() { return memory_; }

  void require_found() const {
    if (beyond_reach_) {
      const std::string reason = fmt::format(
          "up to version {}, view {} looks further back than the cluster's list_reach was; "
          "--window replays it with a longer reach",
          count(*beyond_reach_), selection_.view);
      if (!found_) throw Error("{}", reason);
      spdlog::warn("versions are left out: {}", reason);
    }
    if (found_) return;
    if (is_cut_ || is_dropped_) {
      throw Error("retention has dropped part of the window of every version asked for");
    }
    if (in_range_) {
      throw Error(
          "there is no view named \"{}\" at that time; a list view needs its id and the node token",
          selection_.view);
    }
    std::string hint;
    if (before_) hint += fmt::format("; the nearest earlier one is {}", count(*before_));
    if (after_) hint += fmt::format("; the nearest later one is {}", count(*after_));
    throw Error("no version that was asked for is sealed and holds quotes{}", hint);
  }

 private:
  void push(wire::Step& step, const PriceTable* book) {
    const wire::Settings settings = selection_.applied_to(step.settings());
    if (factors_) factors_->apply(step, memory_.past());
    memory_.add(step);
    tape_.set_past(memory_.past());
    if (reslotter_) {
      wire::Settings for_slots = settings;
      if (selection_.has_every_mover) for_slots.set_min_moves(1);
      step = reslotter_->apply(step, for_slots, book);
    }
    if (is_refitted_) step.clear_reaches_from();
    step.clear_first_group_id();
    *step.mutable_settings() = settings;
    list_ ? tape_.absorb(step) : tape_.push(step);
  }

  /// Null if the step has no such view, or its settings have no room for the list view.
  WindowPtr open() {
    const wire::Settings& settings = tape_.settings();
    if (selection_.list_view) {
      const wire::View view = selection_.list_view_in(settings);
      if (lists::is_within_reach(view, settings)) return open_list(view);
      if (tape_.version() >= selection_.from) beyond_reach_ = tape_.version();
      return nullptr;
    }
    const wire::View* found =
        selection_.view.empty() ? &settings.views(0) : find_view(settings, selection_.view);
    if (found == nullptr) return nullptr;
    return list_ ? open_list(*found) : tape_.window(found->name());
  }

  WindowPtr open_list(const wire::View& view) {
    const Track::Shape kind = MarketReturns::kind_of(view, tape_.settings());
    if (!market_ || market_->kind() != kind) market_.emplace(kind);
    if (view.market_neutral() && selection_.on_market) selection_.on_market(tape_, view);
    return list_->follow(tape_, view, view.market_neutral() ? &*market_ : nullptr);
  }

  const Selection& selection_;
  const EachWindow& each_;
  bool is_refitted_ = false;
  std::optional<Reslotter> reslotter_;
  usual::Memory memory_;
  std::optional<ReplayedFactors> factors_;
  Tape tape_;
  std::optional<ListTape> list_;
  std::optional<MarketReturns> market_;
  /// Whether the selected windows so far depend on steps that were not given.
  bool is_cut_ = false;
  /// Whether the log starts after all the selected versions, and once had some of them.
  bool is_dropped_ = false;
  bool in_range_ = false;
  bool found_ = false;
  /// The last selected version whose settings kept fewer steps than the list view looks back.
  std::optional<Version> beyond_reach_;
  std::optional<Version> before_;
  std::optional<Version> after_;
};

/// As LogStepper::apply(), with advice for when it fails.
std::optional<wire::Step> recompute(LogStepper& stepper, const wire::Record& record) try {
  return stepper.apply(record);
} catch (const Error& error) {
  throw Error("{}; --stored-returns replays from the seals alone", error.what());
}

/// An item handler that stops `env` once `wants_more` returns false, and then calls it no more.
template <typename Handler>
auto until_false(SystemEnv& env, Handler wants_more) {
  return [&env, wants_more = std::move(wants_more), going = true](auto& item) mutable {
    going = going && wants_more(item);
    if (!going) env.stop();
  };
}

/// The archive behind blocking calls.
class LogReader {
 public:
  explicit LogReader(const Cluster& cluster)
      : env_(cluster.credentials),
        archive_(env_, cluster, "replay"),
        summary_(read_summary(env_, archive_)) {
    archive_.keep_to(summary_);
  }

  /// If the selection names a list view, gives it the definition that the name had at its end. So a
  /// replay shows what one definition makes of the past, even from before it was made.
  void find_list_view(Selection& selection) {
    if (selection.view.empty() || !archive_.reads_lists()) return;
    Version to = std::min(selection.to, to_version(summary_.head().version()));
    wire::Step last = first_step(to);
    // What is changed in a silence is not in force for the versions before it.
    if (last.version() > count(to) && last.previous() != 0) {
      to = std::min(to, to_version(last.previous()));
      last = first_step(to);
    }
    if (find_view(last.settings(), selection.view) != nullptr) return;
    const std::optional<wire::ListView> list = definition_at(selection.view, to);
    if (!list) return;
    selection.list_view = list->view();
    if (selection.symbols.empty()) {
      selection.symbols = {list->symbols().begin(), list->symbols().end()};
    }
  }

  /// Recomputes the steps from the quotes. If retention has dropped the oldest of those, or
  /// overtakes the replay, or if some are lost, it goes on from the seals.
  void read_recomputed(const Selection& selection, Selector& selector) {
    LogStepper stepper;
    std::optional<std::string> dropped;
    Version reached;
    std::optional<Error> overtaken;
    bool is_wanted = true;
    bool has_lost = false;
    const auto on_start = [&](const Archive::RecordsStart& start) {
      has_lost = has_lost || start.is_after_loss || start.is_after_damage;
      if (!has_lost && !start.is_whole) dropped = start.describe_dropped();
      if (has_lost || dropped) env_.stop();
    };
    const auto wants_more = [&](const wire::Record& record) {
      if (dropped || has_lost) return false;
      std::optional<wire::Step> step = recompute(stepper, record);
      if (step) reached = to_version(step->version());
      is_wanted = !step || selector.take(*step, &stepper.book());
      return is_wanted;
    };
    await_query(env_, [&](const Archive::Done& done) {
      const auto on_overtaken = [&, done](const std::optional<Error>& reason) {
        overtaken = reason;
        done(std::nullopt);
      };
      return archive_.records(summary_, until_false(env_, wants_more), done, on_start, true,
                              on_overtaken);
    });
    if (is_wanted && (overtaken || has_lost)) {
      spdlog::warn("{}, so after version {} this replay uses the returns in the log's seals",
                   overtaken ? overtaken->what() : "the log has lost some entries", count(reached));
      read_steps(reached + 1s, [&](wire::Step& step) {
        reached = to_version(step.version());
        return is_wanted = selector.take(step);
      });
    }
    if (!dropped && is_wanted && reached < to_version(summary_.head().version())) {
      throw Error("the log has lost its entries after version {}", count(reached));
    }
    if (!dropped) return;
    spdlog::warn("{}, so this replay starts from the returns in the log's seals", *dropped);
    read_stored(selection, selector);
  }

  void read_stored(const Selection& selection, Selector& selector) {
    // The first version's own settings say how far back its window reaches.
    const Version from =
        std::clamp(selection.from, Version{}, to_version(summary_.head().version()));
    std::optional<Version> start;
    // Each turn goes back by one reach, until the places that it has passed cover the lead-in.
    std::int64_t wanted = selection.lead_in;
    for (bool goes_on = true; std::exchange(goes_on, false);) {
      read_steps(start.value_or(from), [&](const wire::Step& step) {
        const wire::Settings settings = selection.applied_to(step.settings());
        if (step.reaches_from() != 0 && !selection.changes_reach() && !selection.has_every_mover) {
          const Version earlier = to_version(step.reaches_from());
          goes_on = wanted > 0 && (!start || earlier < *start);
          wanted -= wire::reach(settings) - 1;
          start = std::min(earlier, start.value_or(earlier));
        } else {
          // In trading time, only the steps themselves can tell how many take a place.
          const Version first = start.value_or(from) - selection.lead_in * wire::step_of(settings);
          start = settings.trading_time() ? Version{}
                                          : std::max(Version{}, window_start(first, settings));
        }
        return false;
      });
    }
    if (!start) return;
    if (selection.recalls_past) recall_before(*start, selector.memory());
    read_steps(*start, [&](wire::Step& step) { return selector.take(step); });
  }

 private:
  void recall_before(Version start, usual::Memory& memory) {
    read_steps(start, [&](const wire::Step& step) {
      memory.add(step);
      return false;
    });
    while (const std::optional<usual::Memory::Lack> lack = memory.lack()) {
      await_query(env_, [&](Archive::Done done) {
        return archive_.steps(
            lack->from, lack->to, [&](wire::Step& step) { memory.recall(step); }, std::move(done));
      });
      memory.finish(*lack);
    }
  }

  wire::Step first_step(Version from) {
    wire::Step found;
    await_query(env_, [&](Archive::Done done) {
      return archive_.first_step(
          from, [&](wire::Step& step) { found = std::move(step); }, std::move(done));
    });
    return found;
  }

  /// The one that its result has, or else the one in force. While the view was not in force, the
  /// last that it had, or else its first. Empty if that is not of a list view.
  std::optional<wire::ListView> definition_at(const std::string& view, Version version) {
    const auto read = [&](const auto& ask) {
      wire::Result found;
      await_query(env_, [&](Archive::Done done) {
        return ask([&](wire::Result& result) { found = std::move(result); }, std::move(done));
      });
      return found;
    };
    const wire::Result last =
        read(std::bind_front(&Archive::newest_result, &archive_, view, version));
    if (last.version() == count(version)) return read_definition(view, last.definition());
    std::uint64_t next =
        read(std::bind_front(&Archive::first_result, &archive_, view, version)).definition();
    if (next == 0) next = read(std::bind_front(&Archive::ending, &archive_, view)).definition();
    std::optional<wire::ListView> list = read_definition(view, next);
    const auto is_later = [&] { return lists::is_too_new(*list, count(version)); };
    while (list && is_later() && list->replaces() != 0) {
      // Retention drops a definition only after all of its versions.
      std::optional<wire::ListView> earlier = find_definition(view, list->replaces());
      if (!earlier) break;
      list = std::move(earlier);
    }
    const bool goes_by_last =
        last.version() != 0 &&
        (!list || is_later() || (last.definition() == 0 && list->defined_after() < last.version()));
    return goes_by_last ? read_definition(view, last.definition()) : list;
  }

  std::optional<wire::ListView> read_definition(const std::string& view, std::uint64_t id) {
    if (id == 0) return std::nullopt;
    if (auto list = find_definition(view, id)) return list;
    throw Error("the log no longer has the definition of view \"{}\"; give it with --symbols",
                view);
  }

  std::optional<wire::ListView> find_definition(const std::string& view, std::uint64_t id) {
    wire::ListView list;
    await_query(env_, [&](Archive::Done done) {
      return archive_.definition(
          view, id, [&](const std::string& bytes) { list.ParseFromString(bytes); },
          std::move(done));
    });
    if (list.symbols().empty()) return std::nullopt;
    return list;
  }

  void read_steps(Version from, const std::function<bool(wire::Step&)>& wants_more) {
    await_query(env_, [&](Archive::Done done) {
      return archive_.steps(from, to_version(summary_.head().version()),
                            until_false(env_, wants_more), std::move(done));
    });
  }

  SystemEnv env_;
  Archive archive_;
  wire::Summary summary_;
};

}  // namespace

void read_windows(QuoteSource& source, const wire::Settings& settings, const Selection& selection,
                  const EachWindow& each) {
  Selector selector(selection, each);
  SourceStepper stepper(source, settings);
  for (auto step = stepper.next(); step && selector.take(*step);) step = stepper.next();
  selector.require_found();
}

void read_windows(const Cluster& cluster, LogReturns returns, Selection selection,
                  const EachWindow& each) {
  LogReader log(cluster);
  log.find_list_view(selection);
  Selector selector(selection, each);
  if (selection.changes_reach()) selector.reslot();
  // The quotes give prices only from the log's start on. Other slots need those prices.
  const bool starts_late =
      selection.from > Version{} && !selection.changes_reach() && !selection.has_every_mover;
  if (returns == LogReturns::kRecomputed && !starts_late) {
    log.read_recomputed(selection, selector);
  } else {
    log.read_stored(selection, selector);
  }
  selector.require_found();
}

}  // namespace comove
