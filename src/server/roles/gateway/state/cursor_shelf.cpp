#include "roles/gateway/state/cursor_shelf.hpp"

#include <utility>

namespace comove {
namespace {

std::size_t bytes_of(std::string_view line, const StoredCursor& cursor) {
  return line.size() + cursor.bytes.size() + cursor.owed.ByteSizeLong() + 144;
}

}  // namespace

CursorShelf::CursorShelf(const wire::ShelfState& state) {
  for (int i = 0; i < state.lines_size(); ++i) {
    put(state.lines(i),
        {state.cursors(i), i < state.floors_size() ? state.floors(i) : wire::Floor{},
         i < state.owed_size() ? state.owed(i) : wire::OwedPlaces{}});
  }
}

void CursorShelf::save(wire::ShelfState& state) const {
  for (const auto& [line, cursor] : cursors_) {
    state.add_lines(line);
    state.add_cursors(cursor.bytes);
    *state.add_floors() = cursor.floor;
    if (cursor.owed.run() == 0) continue;
    while (state.owed_size() + 1 < state.lines_size()) state.add_owed();
    *state.add_owed() = cursor.owed;
  }
}

void CursorShelf::clear_cursors(bool leaves_marks) {
  bytes_ = 0;
  for (auto& [line, cursor] : std::exchange(cursors_, {})) {
    if (leaves_marks && !cursor.bytes.empty()) cursor.floor.set_cursor_is_void(true);
    cursor.bytes.clear();
    cursor.owed.Clear();
    put(line, std::move(cursor));
  }
}

void CursorShelf::put(const std::string& line, StoredCursor cursor) {
  const std::size_t bytes = bytes_of(line, cursor);
  if (cursor.bytes.empty() && cursor.floor.time_ns() == 0 && !cursor.floor.cursor_is_void()) return;
  if (cursors_.emplace(line, std::move(cursor)).second) bytes_ += bytes;
}

StoredCursor CursorShelf::take(std::string_view line) {
  const auto found = cursors_.find(line);
  if (found == cursors_.end()) return {};
  bytes_ -= bytes_of(line, found->second);
  return cursors_.extract(found).mapped();
}

const StoredCursor* CursorShelf::find(std::string_view line) const {
  const auto found = cursors_.find(line);
  return found == cursors_.end() ? nullptr : &found->second;
}

}  // namespace comove
