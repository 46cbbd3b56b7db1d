#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

/// Which of the files in a folder or an archive are data.
namespace comove {

/// Is told of each member that gives no file, with its name and the cause.
using LeftOut = std::function<void(const std::string& what)>;

/// Why the member at this path within `holder` is left out, or empty text. Throws Error if it
/// shows that the other members cannot be trusted.
std::string_view why_left_out(std::string_view holder, const std::filesystem::path& member);

/// In name order, and each once. Links are followed.
std::vector<std::filesystem::path> files_below(const std::filesystem::path& top,
                                               const LeftOut& left_out);

}  // namespace comove
