#include "roles/judge/lists/list_judge.hpp"

#include "base/error.hpp"

namespace comove {

void ListJudge::accept(std::unique_ptr<Link>&& /*link*/, const wire::Hello& /*hello*/) {
  throw Error("this judge computes only list views, and takes no reports");
}

void ListJudge::describe(wire::NodeStatus& status) const {
  status.set_ready(lists_.is_ready());
  status.set_state(status.ready() ? "ready" : "catching up");
  status.set_version(count(lists_.newest()));
  status.set_detail("lists only");
  lists_.describe(status);
}

}  // namespace comove
