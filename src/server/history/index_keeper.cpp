#include "history/index_keeper.hpp"

#include <spdlog/spdlog.h>

#include <array>
#include <utility>

#include "wire/settings.hpp"

namespace comove::history {
namespace {

/// After each answer, which has about a megabyte at most.
constexpr Duration kCopyPause = 20ms;
/// Until a view is tried again, if a publisher that may have it has not answered.
constexpr Duration kRetryPause = 1min;

}  // namespace

IndexKeeper::IndexKeeper(Env& env, const Cluster& cluster, const std::string& name,
                         const publisher::Outlook& publisher, IndexFiles& files)
    : env_(env),
      publisher_(publisher),
      files_(files),
      harvest_(publisher.board()->newest()->harvest),
      peers_(env, cluster, name),
      lane_(env.make_lane("spells")) {
  if (files.volumes() == nullptr) return;
  harvest_->begin();
  timer_ = env.every(kHarvestPeriod, [this] { tick(); });
}

void IndexKeeper::post(std::function<void(Shelf&)> work, std::function<void()> done) {
  if (const wire::Settings* settings = publisher_.settings()) step_ = wire::step_of(*settings);
  // The epoch is read first, so that no result counts as of a later one than it was heard in.
  const std::uint64_t epoch = files_.epoch();
  const auto run = [this, epoch, step = step_, work = std::move(work),
                    crops = std::make_shared<publisher::Harvest::Crops>(harvest_->take())] {
    shelf_.enter(epoch);
    try {
      for (const auto& [view, unpack] : std::exchange(*crops, {})) {
        if (view.empty()) {
          shelf_.forget_all();
        } else if (!unpack || step == 0s) {
          shelf_.forget(view);
        } else {
          alignas(std::max_align_t) std::array<char, lists::kArenaBytes> memory;
          google::protobuf::Arena arena(memory.data(), memory.size());
          shelf_.hear(view, unpack(*google::protobuf::Arena::CreateMessage<wire::PackedResult>(&arena)), step);
        }
      }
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
      post([draft, files = files_.files_of(view, step_)](Shelf& shelf) { shelf.save(files, *draft); },
           [] {});
    }
  };
  post([completed](Shelf& shelf) { *completed = shelf.take_completed(); },
       [this, completed, save] {
         if (!completed->empty()) files_.check(save);
       });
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
  if (copying_ && copying_->has_failed) copy_at_[copying_->view] = env_.now() + kRetryPause;
  copying_.reset();
  if (due_.empty()) return;
  copying_ = {due_.front(), peers_.of(due_.front())};
  due_.pop_front();
  ask_peer();
}

void IndexKeeper::ask_peer() {
  if (copying_->peers.empty()) {
    copy_step_ = env_.after(0s, [this] { copy_next(); });
    return;
  }
  const std::string& view = copying_->view;
  const Version last = std::max(publisher_.newest(view), harvest_->newest(view));
  files_.check([this, last, epoch = files_.epoch()](const std::optional<Error>& error) {
    if (error) {
      copying_->has_failed = true;
      copying_->peers.clear();
      return ask_peer();
    }
    const ViewFiles files = files_.files_of(copying_->view, step_);
    const auto question = std::make_shared<wire::IndexQuestion>();
    const auto take = [=, this](wire::IndexAnswer& answer) {
      if (epoch != files_.epoch()) return ask_peer();
      store(files, last, std::move(answer));
    };
    post([=, before = copying_->before](Shelf&) { *question = Shelf::wants(files, before); },
         [=, this] { copy_step_ = peers_.ask(copying_->peers.front(), *question, take); });
  });
}

void IndexKeeper::store(const ViewFiles& files, Version last, wire::IndexAnswer answer) {
  copying_->has_failed |= answer.has_failed();
  const Version rest = to_version(answer.rest_before());
  if (rest > Version{} && rest < copying_->before) {
    copying_->before = rest;
  } else {
    copying_->peers.erase(copying_->peers.begin());
    copying_->before = kEndOfTime;
  }
  const bool is_heard = harvest_->newest(files.view) != Version{};
  post([=, answer = std::move(answer)](Shelf& shelf) { shelf.copy(files, answer, last, is_heard); },
       [this] { copy_step_ = env_.after(kCopyPause, [this] { ask_peer(); }); });
}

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
  files_.check([=, this](const std::optional<Error>& error) {
    if (error) return send();
    post(
        [message, files = files_.files_of(message->question().view(), step_)](Shelf& shelf) {
          *message->mutable_answer() = shelf.answer(files, message->question());
        },
        send);
  });
}

}  // namespace comove::history
