/**
 * Single-key commands. Keys typed into a field or a dialog, or with a modifier, are left alone.
 * @param {Record<string, (event: KeyboardEvent) => void>} commands By KeyboardEvent.key.
 */
export function bindKeys(commands) {
  document.addEventListener("keydown", (event) => {
    const target = /** @type {Element} */ (event.target);
    const scrolls = /^Arrow(Up|Down)$/.test(event.key) && target.closest(".scrolls");
    const modified = event.ctrlKey || event.metaKey || event.altKey;
    if (scrolls || modified || target.closest("input, select, dialog")) return;
    if (!Object.hasOwn(commands, event.key)) return;
    event.preventDefault();
    commands[event.key](event);
  });
}
