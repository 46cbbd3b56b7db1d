// The part of History that answers from a version's window. All who ask about one view at one
// version wait for the same scene.
#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "history/detail.hpp"
#include "history/history.hpp"
#include "history/preview.hpp"
#include "history/related.hpp"

namespace comove::history {

void History::group(const Subject& subject, Version version, std::uint64_t id, std::size_t limit,
                    const std::string& include, const std::vector<std::size_t>& keep, Reply reply) {
  ask(subject, version,
      {fmt::format("detail {} {} [{}] {}", id, limit, fmt::join(keep, ","), include),
       [=](const Scene& scene) {
         return Answer{.text = detail_json(scene, id, limit, include, keep)};
       },
       std::move(reply), id});
}

void History::related(const Subject& subject, Version version, const std::string& symbol,
                      std::size_t limit, Reply reply) {
  ask(subject, version,
      {fmt::format("symbol {} {}", limit, symbol),
       [=](const Scene& scene) { return related_to_symbol(scene, symbol, limit); },
       std::move(reply)});
}

void History::related(const Subject& subject, Version version, std::uint64_t id, std::size_t limit,
                      Reply reply) {
  ask(subject, version,
      {fmt::format("group {} {}", id, limit),
       [=](const Scene& scene) { return related_to_group(scene, id, limit); }, std::move(reply),
       id});
}

void History::followers(const Subject& subject, Version version, std::optional<Version> base,
                        Reply reply) {
  ask(subject, version,
      {fmt::format("followers {}", count(base.value_or(Version{}))),
       [=, this](const Scene& scene) { return Answer{.text = followers_.describe(scene, base)}; },
       std::move(reply)});
}

void History::preview(const Subject& subject, Reply reply) {
  const auto make = [list = subject.list](const Scene& scene) {
    return Answer{.text = preview_json(scene, *list)};
  };
  ask(subject, subject.newest,
      {fmt::format("preview {}", subject.list->definition()), make, std::move(reply)});
}

void History::study(const Subject& subject, Version version, std::uint64_t id,
                    std::function<Answer(const Scene&)> make, Reply reply) {
  ask(subject, version, {{}, std::move(make), std::move(reply), id});
}

void History::ask(const Subject& subject, Version version, Question question) {
  if (subject.hides(version)) return question.reply(unshared());
  question.is_live = is_live(subject, version);
  if (count_of(question) >= kMaxQuestions) return question.reply(too_many());
  notice_rewinds();
  last_asked_ = env_.now();
  ++count_of(question);
  const auto found = std::ranges::find_if(stages_, [&](const std::shared_ptr<Stage>& stage) {
    return stage->version == version && stage->view == subject.view;
  });
  if (found == stages_.end()) {
    const auto stage = stages_.emplace_back(std::make_shared<Stage>(Stage{subject.view, version}));
    stage->waiting.push_back(std::move(question));
    return prepare(subject, stage);
  }
  stages_.splice(stages_.end(), stages_, found);
  Stage& stage = **found;
  stage.scene ? answer(stage.scene, std::move(question))
              : stage.waiting.push_back(std::move(question));
}

void History::prepare(const Subject& subject, const std::shared_ptr<Stage>& stage) {
  const auto release = [this, stage](const Answer& outcome) {
    if (stage->scene) {
      make_room(kScenesPerTape * room_for(stage->scene->window(), stage->scene->market_size()));
    } else {
      stages_.remove(stage);
    }
    for (Question& question : std::exchange(stage->waiting, {})) {
      if (stage->scene) {
        answer(stage->scene, std::move(question));
      } else {
        --count_of(question);
        question.reply(outcome);
      }
    }
  };
  const auto is_wanted = [stage] {
    return std::ranges::any_of(stage->waiting,
                               [](const Question& each) { return each.reply.is_wanted(); });
  };
  const auto begun = begin({release, is_wanted}, {.live = is_live(subject, stage->version)});
  if (!begun) return;
  read_results(*begun, {subject, stage->version, stage->version}, [=, this, query = *begun] {
    if (query->results.empty()) return explain(query, subject, stage->version);
    turn_away(*stage, query->results.front());
    if (stage->waiting.empty()) return finish(query, {});
    const auto done = [=, this](std::shared_ptr<Scene> scene, const Answer& failure) {
      if (query->rewinds != rewinds()) return finish(query, overtaken());
      stage->scene = std::move(scene);
      finish(query, failure);
    };
    read_definition(query, subject, [=, this] {
      query->is_lent = true;
      builder_.build(std::move(query->results.front()), query->list, subject.step,
                     {done, is_wanted, query->kind.live});
    });
  });
}

void History::turn_away(Stage& stage, const wire::Result& result) {
  for (Question& question : std::exchange(stage.waiting, {})) {
    try {
      if (question.group) rank_of(result, *question.group);
      stage.waiting.push_back(std::move(question));
    } catch (const Error& error) {
      --count_of(question);
      question.reply({Answer::Status::kNotFound, error.what()});
    }
  }
}

void History::make_room(std::size_t scenes) {
  const auto is_built = [](const std::shared_ptr<Stage>& stage) { return stage->scene != nullptr; };
  while (std::cmp_greater(std::ranges::count_if(stages_, is_built), scenes)) {
    stages_.erase(std::ranges::find_if(stages_, is_built));
  }
}

void History::answer(const std::shared_ptr<Scene>& scene, Question question) {
  run(*question_lane_,
      [scene, key = std::move(question.key), make = std::move(question.make)] {
        if (key.empty()) return compressed(make(*scene));
        return scene->remember(key, [&] { return make(*scene); });
      },
      {[&asked = count_of(question), reply = std::move(question.reply)](Answer made) {
        --asked;
        reply(std::move(made));
      }});
}

void History::forget_windows() {
  stages_.clear();
  builder_.forget();
  question_lane_->post([this] { followers_.clear(); }, {});
}

}  // namespace comove::history
