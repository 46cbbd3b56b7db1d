#include "history/index_keeper.hpp"

#include <spdlog/spdlog.h>

#include <array>
#include <utility>

#include "wire/settings.hpp"

namespace comove::history {
namespace {

/// After each answer, which has about a megabyte at most.
constexpr Duration kCopyPause = 20ms;
/// Until a view is tried again, if a publisher that may have it has not answered, or if its results
/// do not fit its draft.
constexpr Duration kRetryPause = 30s;

void take_crop(Shelf& shelf, const std::string& view, const publisher::Harvest::Unpack& unpack,
               std::chrono::seconds step) {
  if (view.empty()) return shelf.forget_all();
  if (!unpack || step == 0s) return shelf.forget(view);
  alignas(std::max_align_t) std::array<char, lists::kArenaBytes> memory;
  google::protobuf::Arena arena(memory.data(), memory.size());
  shelf.hear(view, unpack(*google::protobuf::Arena::CreateMessage<wire::PackedResult>(&arena)),
             step);
}

}  // namespace

IndexKeeper::IndexKeeper(Env& env, IndexFiles& files)
    : env_(env),
      publisher_(files.publisher()),
      files_(files),
      harvest_(publisher_.board()->newest()->harvest),
      peers_(env, files.cluster(), files.name()),
      lane_(env.make_lane("spells")) {
  if (files.volumes() == nullptr) return;
  harvest_->begin();
  timer_ = env.every(kHarvestPeriod, [this] { tick(); });
}

void IndexKeeper::post(std::function<void(Shelf&)> work, std::function<void()> done) {
  if (const wire::Settings* settings = publisher_.settings()) step_ = wire::step_of(*settings);
  const std::uint64_t epoch = files_.epoch();
  const auto run = [this, epoch, step = step_, work = std::move(work),
                    crops = std::make_shared<publisher::Harvest::Crops>(harvest_->take())] {
    if (!shelf_.enter(epoch)) crops->clear();
    try {
      for (const auto& [view, unpack] : std::exchange(*crops, {}))
        take_crop(shelf_, view, unpack, step);
    } catch (const Error& error) {
      spdlog::warn("cannot index a result: {}", error.what());
      shelf_.forget_all();
    }
    try {
      work(shelf_);
    } catch (const Error& error) {
      spdlog::warn("the index of groups: {}", error.what());
    }
  };
  lane_->post(run, std::move(done));
}

void IndexKeeper::tick() {
  save_completed();
  plan_copying();
  if (!copying_) copy_next();
}

void IndexKeeper::save_completed() {
  const auto completed = std::make_shared<decltype(shelf_.take_completed())>();
  const auto save = [this, completed, epoch = files_.epoch()](const std::optional<Error>& error) {
    if (error || epoch != files_.epoch()) return;
    for (const auto& [view, draft] : *completed) {
      post([draft,
            files = files_.files_of(view, step_)](Shelf& shelf) { shelf.save(files, *draft); },
           [] {});
    }
  };
  const auto behind = std::make_shared<std::set<std::string>>();
  post(
      [completed, behind](Shelf& shelf) {
        *completed = shelf.take_completed();
        *behind = shelf.take_behind();
      },
      [this, completed, behind, save] {
        for (const std::string& view : *behind) copy_soon(view);
        if (!completed->empty()) files_.check(save);
      });
}

void IndexKeeper::copy_soon(const std::string& view) {
  Instant& at = copy_at_[view];
  at = std::min(at, env_.now() + kRetryPause);
}

void IndexKeeper::plan_copying() {
  const wire::Settings* settings = publisher_.settings();
  if (settings == nullptr || !due_.empty()) return;
  std::map<std::string, Instant> planned;
  const auto plan = [&](const std::string& view) {
    Instant& at = planned[view] = copy_at_[view];
    if (at > env_.now()) return;
    at = env_.now() + kRoundPause;
    due_.push_back(view);
  };
  for (const wire::View& view : settings->views()) {
    if (publisher_.newest(view.name()) != Version{}) plan(view.name());
  }
  for (const std::string& view : harvest_->views()) plan(view);
  copy_at_ = std::move(planned);
}

void IndexKeeper::copy_next() {
  if (copying_ && copying_->has_failed) copy_soon(copying_->view);
  copying_.reset();
  if (due_.empty()) return;
  copying_ = {due_.front(), peers_.of(due_.front())};
  due_.pop_front();
  ask_peer();
}

void IndexKeeper::ask_peer() {
  if (copying_->peers.empty() && publisher_.knows(copying_->view) &&
      !std::exchange(copying_->is_of_events, true)) {
    copying_->peers = peers_.of(copying_->view);
    copying_->before = kEndOfTime;
  }
  if (copying_->peers.empty()) {
    copy_step_ = env_.after(0s, [this] { copy_next(); });
    return;
  }
  const ViewFiles files = files_.files_of(copying_->view, step_);
  const Version last = newest(files.view);
  const auto question = std::make_shared<wire::IndexQuestion>();
  const auto take = [this, epoch = files_.epoch()](wire::IndexAnswer& answer) {
    copying_->has_failed |= answer.has_failed();
    const Version rest = to_version(answer.rest_before());
    if (rest > Version{} && rest < copying_->before) {
      copying_->before = rest;
    } else {
      copying_->peers.erase(copying_->peers.begin());
      copying_->before = kEndOfTime;
    }
    answer.periods().empty() ? ask_peer() : store(std::move(answer), epoch);
  };
  post(
      [=, copying = *copying_](Shelf& shelf) {
        *question = shelf.wants(files, copying.before, last, copying.is_of_events);
      },
      [=, this] { copy_step_ = peers_.ask(copying_->peers.front(), *question, take); });
}

Version IndexKeeper::newest(const std::string& view) const {
  return std::max(publisher_.newest(view), harvest_->newest(view));
}

void IndexKeeper::store(wire::IndexAnswer answer, std::uint64_t epoch) {
  const auto go_on = [this] { copy_step_ = env_.after(kCopyPause, [this] { ask_peer(); }); };
  files_.check(
      [=, this, last = newest(copying_->view),
       answer = std::make_shared<wire::IndexAnswer>(std::move(answer))](const auto& error) {
        if (error || epoch != files_.epoch()) {
          copying_->has_failed = true;
          copying_->peers.clear();
          return go_on();
        }
        const ViewFiles files = files_.files_of(copying_->view, step_);
        post(
            [=, heard = harvest_->last(files.view)](Shelf& shelf) {
              shelf.copy(files, *answer, last, heard != nullptr);
              // It may have come since the draft was sent.
              if (heard) take_crop(shelf, files.view, heard, files.step);
            },
            go_on);
      });
}

/// The log is asked afterwards, since most answers are empty and need no check.
void IndexKeeper::answer(const std::string& question, std::function<void(std::string)> reply) {
  const auto message = std::make_shared<wire::IndexMessage>();
  const bool is_sound = message->ParseFromString(question);
  message->mutable_answer()->set_has_failed(true);
  const auto send = [message, reply = std::move(reply)] {
    message->clear_question();
    reply(message->SerializeAsString());
  };
  if (!is_sound || files_.volumes() == nullptr || publisher_.settings() == nullptr) return send();
  step_ = wire::step_of(*publisher_.settings());
  const ViewFiles files = files_.files_of(message->question().view(), step_);
  const auto vouch = [=, this, epoch = files_.epoch()](const std::optional<Error>& error) {
    if (error || epoch != files_.epoch() || files.seed != files_.files_of(files.view, step_).seed) {
      message->clear_answer();
      message->mutable_answer()->set_has_failed(true);
    }
    send();
  };
  post([=](Shelf& shelf) { *message->mutable_answer() = shelf.answer(files, message->question()); },
       [=, this] { message->answer().periods().empty() ? send() : files_.check(vouch); });
}

}  // namespace comove::history
