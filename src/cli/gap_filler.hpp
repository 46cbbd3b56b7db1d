#pragma once

#include <functional>
#include <optional>
#include <string>

#include "cli/publishers.hpp"
#include "screen/message.hpp"

namespace comove::cli {

/// Passes on one view's stream, with results from history in place of the versions that the stream
/// skipped although the log has them.
class GapFiller {
 public:
  using Show = std::function<void(const screen::Message&)>;

  /// `env` and `publishers` outlive this. `on_page` is called between reading one and showing it.
  GapFiller(Env& env, Publishers& publishers, std::string view, Show show,
            std::function<void()> on_page)
      : env_(env),
        publishers_(publishers),
        view_(std::move(view)),
        show_(std::move(show)),
        on_page_(std::move(on_page)) {}

  void take(const screen::Message& message);

 private:
  void fill_page();
  /// Shows the gap at `next_` in one piece, however many pages long it is.
  void pass_gap();
  std::optional<boost::json::object> ask(const std::string& path, std::optional<Version> to);
  /// False if history does not yet reach the page's end.
  bool show_page(const boost::json::object& page, const boost::json::array& events);
  void show_result(const boost::json::object& result, const boost::json::array& events);

  Env& env_;
  Publishers& publishers_;
  std::string view_;
  Show show_;
  std::function<void()> on_page_;
  std::chrono::seconds step_{};
  /// It halves whenever a page does not come, as that may be too long.
  int page_steps_ = 0;
  /// The newest gap. Its versions from `next_` on have yet to be shown.
  Version first_;
  Version next_;
  Version last_;
  Handle timer_;
};

}  // namespace comove::cli
