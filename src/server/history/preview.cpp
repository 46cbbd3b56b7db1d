#include "history/preview.hpp"

#include "documents/documents.hpp"
#include "lists/list_round.hpp"
#include "screen/json.hpp"

namespace comove::history {

std::string preview_json(const Scene& scene, const wire::ListView& list) {
  const wire::Result result =
      lists::ListRound(list.symbols_size(), Crew::alone())
          .decide(open_list(scene.tape(), list), std::make_shared<wire::Result>());
  const auto describe = [](const wire::Group& group) {
    return boost::json::object{{"members", screen::array_of(group.members())},
                               {"mean_correlation", screen::rounded(group.mean_correlation(), 4)}};
  };
  return screen::compact({{"view", documents::name_of(result.view())},
                          {"definition", list.definition()},
                          {"version", result.version()},
                          {"warming_up", result.warming_up()},
                          {"proven", result.proven()},
                          {"groups", screen::array_of(result.groups(), describe)}});
}

}  // namespace comove::history
