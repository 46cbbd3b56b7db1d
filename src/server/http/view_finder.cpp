#include "http/view_finder.hpp"

#include <algorithm>
#include <utility>

#include "wire/settings.hpp"

namespace comove::http {
namespace {

/// How often a request looks whether its view has been loaded.
constexpr Duration kLoadingPoll = 5ms;

}  // namespace

void ViewFinder::find(Search search) {
  const auto job = jobs_.insert(jobs_.end(), {std::move(search)});
  views_.when_current([this, job](bool is_current) {
    job->is_current = is_current;
    job->patient_until = env_.now() + publisher::Watch::kLoadingTime;
    go_on(job);
  });
}

void ViewFinder::go_on(JobRef job) {
  while (job->choices.size() < job->names.size()) {
    const std::string& name = job->names[job->choices.size()];
    const std::optional<Views::Found> found = views_.find(job->who, name);
    if (publisher_.knows(name)) {
      job->choices.push_back({name});
    } else if (found && found->list) {
      job->choices.push_back({name, found->id, publisher_.watch(found->id), found->list,
                              found->revision, found->hidden_until});
    } else if (!job->is_current || job->who.is_in_doubt || !publisher_.has_quorum()) {
      // What we know may be out of date, so we cannot deny the view.
      return refuse(job, starting());
    } else {
      std::vector<std::string> views;
      if (wire::is_name(name)) views.push_back(name);
      if (found && (views.empty() || found->id != name)) views.push_back(found->id);
      return look_up(job, std::move(views));
    }
  }
  await_loading(job);
}

void ViewFinder::look_up(JobRef job, std::vector<std::string> views) {
  const std::string name = job->names[job->choices.size()];
  if (views.empty()) return refuse(job, no_such_view(name));
  const std::string view = std::move(views.back());
  views.pop_back();
  const auto take = [=, this](const history::Extent& extent) {
    const std::optional<Views::Found> found = views_.find(job->who, name);
    if (extent.last == Version{} || (extent.is_list && (!found || found->id != view))) {
      return look_up(job, views);
    }
    job->choices.push_back({.asked = name,
                            .view = view,
                            .watch = extent.is_list ? publisher_.watch(view) : nullptr,
                            .last = extent.last});
    go_on(job);
  };
  const auto fail = [this, job](const history::Answer& answer) {
    refuse(job, error_response(Status::service_unavailable, answer.text, answer.cause));
  };
  // The first answer may have been read before the view's last results came.
  const auto ask_again = [=, this](const history::Extent& extent) {
    if (!extent.is_list) return take(extent);
    history_.forget_extent(view);
    history_.extent(view, take, {fail});
  };
  history_.extent(view, ask_again, {fail});
}

void ViewFinder::await_loading(JobRef job) {
  const auto is_loading = [this](const Choice& choice) {
    return choice.watch && publisher_.is_loading(*choice.watch, choice.revision);
  };
  publisher_.refresh();
  if (job->waits && env_.now() < job->patient_until &&
      std::ranges::any_of(job->choices, is_loading)) {
    job->waiting = env_.after(kLoadingPoll, [this, job] { await_loading(job); });
    return;
  }
  if (publisher_.settings() == nullptr) return refuse(job, starting());
  const Job done = std::move(*job);
  jobs_.erase(job);
  done.found(done.choices);
}

void ViewFinder::refuse(JobRef job, Response response) {
  const Views::Respond respond = std::move(job->refuse);
  jobs_.erase(job);
  respond(std::move(response));
}

}  // namespace comove::http
