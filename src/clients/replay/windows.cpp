#include "replay/windows.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "base/error.hpp"
#include "client/blocking.hpp"
#include "market/reslotter.hpp"
#include "market/stepper.hpp"
#include "system/system_env.hpp"
#include "view/tape.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// Takes a chain of steps and hands on the selected windows.
class Selector {
 public:
  Selector(const Selection& selection, const EachWindow& each)
      : selection_(selection), each_(each) {}

  /// For recorded steps, whose slots were given out under the recorded settings.
  void reslot() { reslotter_.emplace(); }

  /// Whether later steps are wanted.
  bool take(wire::Step& step) {
    const Version version = to_version(step.version());
    if (version > selection_.to) {
      after_ = version;
      return false;
    }
    const wire::Settings settings = selection_.applied_to(step.settings());
    if (reslotter_) step = reslotter_->apply(step, settings);
    *step.mutable_settings() = settings;
    tape_.push(step);
    const bool was_cut = std::exchange(cut_, !tape_.is_whole());
    left_out_ += cut_ && version >= selection_.from ? 1 : 0;
    if (cut_) return true;
    if (was_cut && left_out_ > 0) {
      spdlog::warn("{} versions before {} are left out: the log no longer has their whole windows",
                   std::exchange(left_out_, 0), count(version));
    }
    if (version < selection_.from) {
      before_ = version;
      return true;
    }
    in_range_ = true;
    const std::string& view = selection_.view;
    if (const WindowPtr window = view.empty() ? tape_.windows().front() : tape_.window(view)) {
      found_ = true;
      each_(window);
    }
    return version < selection_.to;
  }

  void require_found() const {
    if (found_ && left_out_ > 0) {
      throw Error("the last {} versions are left out: the log has lost part of their windows",
                  left_out_);
    }
    if (found_) return;
    if (cut_) throw Error("retention has dropped part of the window of every version asked for");
    if (in_range_) throw Error("there is no view named \"{}\" at that time", selection_.view);
    std::string hint;
    if (before_) hint += fmt::format("; the nearest earlier one is {}", count(*before_));
    if (after_) hint += fmt::format("; the nearest later one is {}", count(*after_));
    throw Error("no version that was asked for is sealed and holds quotes{}", hint);
  }

 private:
  const Selection& selection_;
  const EachWindow& each_;
  std::optional<Reslotter> reslotter_;
  Tape tape_;
  /// Whether the latest window depends on steps that were not given.
  bool cut_ = false;
  /// How many selected versions that has been so for.
  std::size_t left_out_ = 0;
  bool in_range_ = false;
  bool found_ = false;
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

  /// Recomputes the steps from the quotes. If retention has dropped the oldest of those, or
  /// overtakes the replay, it goes on from the seals.
  void read_recomputed(const Selection& selection, Selector& selector) {
    LogStepper stepper;
    std::optional<std::string> dropped;
    Version reached;
    bool is_overtaken = false;
    bool is_wanted = true;
    const auto on_start = [&](const Archive::RecordsStart& start) {
      if (start.is_whole) return;
      dropped = start.describe_dropped();
      env_.stop();
    };
    const auto wants_more = [&](const wire::Record& record) {
      if (dropped) return false;
      std::optional<wire::Step> step = recompute(stepper, record);
      if (step) reached = to_version(step->version());
      is_wanted = !step || selector.take(*step);
      return is_wanted;
    };
    await_query(env_, [&](const Archive::Done& done) {
      const auto on_overtaken = [&, done](const std::optional<Error>& /*error*/) {
        is_overtaken = true;
        done(std::nullopt);
      };
      return archive_.records(summary_, until_false(env_, wants_more), done, on_start, false,
                              on_overtaken);
    });
    if (is_overtaken) return read_rest(reached, selector);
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
    read_steps(from, [&](const wire::Step& step) {
      const wire::Settings settings = selection.applied_to(step.settings());
      if (step.reaches_from() != 0 && !selection.changes_reach()) {
        start = to_version(step.reaches_from());
      } else {
        // In trading time, only the steps themselves can tell how many take a place.
        start =
            settings.trading_time() ? Version{} : std::max(Version{}, window_start(from, settings));
      }
      return false;
    });
    if (start) read_steps(*start, [&](wire::Step& step) { return selector.take(step); });
  }

 private:
  /// Reads the seals after `reached`, which the selector has taken.
  void read_rest(Version reached, Selector& selector) {
    spdlog::warn("retention has dropped quotes that were being read, so after version {} {}",
                 count(reached), "this replay uses the returns in the log's seals");
    const auto take = [&](wire::Step& step) {
      if (to_version(step.previous()) != std::exchange(reached, to_version(step.version()))) {
        throw Error("retention has dropped the steps before version {} too; replay again",
                    step.version());
      }
      return selector.take(step);
    };
    read_steps(reached + 1s, take, false);
  }

  void read_steps(Version from, const std::function<bool(wire::Step&)>& wants_more,
                  bool all_symbols = true) {
    await_query(env_, [&](Archive::Done done) {
      return archive_.steps(from, to_version(summary_.head().version()),
                            until_false(env_, wants_more), std::move(done), all_symbols);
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

void read_windows(const Cluster& cluster, LogReturns returns, const Selection& selection,
                  const EachWindow& each) {
  Selector selector(selection, each);
  if (selection.changes_reach()) selector.reslot();
  LogReader log(cluster);
  if (returns == LogReturns::kRecomputed) {
    log.read_recomputed(selection, selector);
  } else {
    log.read_stored(selection, selector);
  }
  selector.require_found();
}

}  // namespace comove
