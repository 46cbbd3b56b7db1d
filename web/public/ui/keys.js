/**
 * Single-key commands. Keys typed into a field or a dialog, or with a modifier, are left alone.
 * @param {AbortSignal} closed Ends them.
 * @param {Record<string, (event: KeyboardEvent) => void>} commands By KeyboardEvent.key.
 */
export function bindKeys(closed, commands) {
  document.addEventListener("keydown", (event) => {
    const target = /** @type {Element} */ (event.target);
    const scrolls = /^Arrow(Up|Down)$/.test(event.key) && target.closest(".scrolls");
    const modified = event.ctrlKey || event.metaKey || event.altKey;
    if (scrolls || modified || target.closest("input, select")) return;
    // A dialog loses the focus when the row that had it is removed.
    if (document.querySelector("dialog[open]")) return;
    if (closed.aborted || !Object.hasOwn(commands, event.key)) return;
    event.preventDefault();
    commands[event.key](event);
  });
}
