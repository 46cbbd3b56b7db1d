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

  /// `env` and `publishers` outlive this.
  GapFiller(Env& env, Publishers& publishers, std::string view, Show show)
      : env_(env), publishers_(publishers), view_(std::move(view)), show_(std::move(show)) {}

  void take(const screen::Message& message);

 private:
  void fill_page();
  std::optional<boost::json::object> ask(const std::string& path, std::optional<Version> to);
  /// False if history does not yet reach the page's end.
  bool show_page(const boost::json::object& page, const boost::json::array& events);
  void show_result(const boost::json::object& result, const boost::json::array& events);

  Env& env_;
  Publishers& publishers_;
  std::string view_;
  Show show_;
  std::chrono::seconds step_{};
  /// The newest gap. Its versions from `next_` on have yet to be shown.
  Version first_;
  Version next_;
  Version last_;
  Handle timer_;
};

}  // namespace comove::cli
