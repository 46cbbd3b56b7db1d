#include "roles/gateway/cursor_shelf.hpp"

namespace comove {
namespace {

std::size_t bytes_of(std::string_view line, std::string_view cursor) {
  return line.size() + cursor.size() + 96;
}

}  // namespace

CursorShelf::CursorShelf(const wire::ShelfState& state) {
  for (int i = 0; i < state.lines_size(); ++i) put(state.lines(i), state.cursors(i));
}

void CursorShelf::save(wire::ShelfState& state) const {
  for (const auto& [line, cursor] : cursors_) {
    state.add_lines(line);
    state.add_cursors(cursor);
  }
}

void CursorShelf::put(const std::string& line, const std::string& cursor) {
  if (!cursor.empty() && cursors_.emplace(line, cursor).second) bytes_ += bytes_of(line, cursor);
}

std::string CursorShelf::take(std::string_view line) {
  const auto found = cursors_.find(line);
  if (found == cursors_.end()) return {};
  bytes_ -= bytes_of(line, found->second);
  return cursors_.extract(found).mapped();
}

std::string_view CursorShelf::find(std::string_view line) const {
  const auto found = cursors_.find(line);
  return found == cursors_.end() ? std::string_view() : found->second;
}

}  // namespace comove
