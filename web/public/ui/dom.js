// Changes the page only where it differs. Users' text is never parsed as markup.

import { keepPlaces } from "../model/steady.js";

/** @param {string} id */
export function byId(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @param {Element} parent
 * @param {string} name A class.
 */
export function part(parent, name) {
  return /** @type {HTMLElement} */ (parent.querySelector(`.${name}`));
}

/**
 * @param {Element} element
 * @param {string} text
 */
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

/**
 * @param {Element} parent
 * @param {Record<string, string>} texts By the class of the part that shows each.
 */
export function setTexts(parent, texts) {
  for (const [name, text] of Object.entries(texts)) setText(part(parent, name), text);
}

/**
 * @param {Element} element
 * @param {Record<string, string | number | boolean>} attributes
 */
export function setAttributes(element, attributes) {
  for (const [name, value] of Object.entries(attributes)) {
    if (element.getAttribute(name) !== String(value)) element.setAttribute(name, String(value));
  }
}

export function remPixels() {
  return Number.parseFloat(getComputedStyle(document.documentElement).fontSize);
}

/**
 * Gives `parent` one child for each item. A child stays with its key for as long as that is
 * listed, and with it the focus. New ones are copies of the template named by the parent's
 * `data-item`.
 * @template T
 * @param {Element} parent
 * @param {T[]} items
 * @param {(item: T, index: number) => string | number} keyOf
 * @param {(child: HTMLElement, item: T, index: number) => void} update
 */
export function reconcile(parent, items, keyOf, update) {
  const keys = items.map((item, index) => String(keyOf(item, index)));
  const wanted = new Set(keys);
  const existing = new Map();
  for (const child of [...parent.children]) {
    const key = child.getAttribute("data-key") ?? "";
    if (wanted.has(key)) existing.set(key, child);
    else child.remove();
  }
  const focused = document.activeElement;
  let next = parent.firstElementChild;
  items.forEach((item, index) => {
    const child = existing.get(keys[index]) ?? create(parent, keys[index]);
    update(child, item, index);
    if (child === next) next = child.nextElementSibling;
    else parent.insertBefore(child, next);
  });
  // Moving an element takes the focus from it.
  if (focused instanceof HTMLElement && focused !== document.activeElement) {
    focused.focus({ preventScroll: true });
  }
}

/**
 * As `reconcile`, for a ranking whose rows can be clicked: they keep their places under the pointer.
 * @template T
 * @param {Element} parent
 * @param {T[]} items
 * @param {(item: T) => string | number} keyOf
 * @param {(child: HTMLElement, item: T) => void} update
 */
export function reconcileRanked(parent, items, keyOf, update) {
  const byKey = new Map(items.map((item) => [String(keyOf(item)), item]));
  const order = keepPlaces(parent.matches(":hover") ? keysOf(parent) : [], [...byKey.keys()]);
  reconcile(parent, order, String, (child, key) =>
    update(child, /** @type {T} */ (byKey.get(key))),
  );
}

/**
 * @param {Element} parent
 * @param {string} key
 */
function create(parent, key) {
  const template = /** @type {HTMLTemplateElement} */ (byId(`${parent.getAttribute("data-item")}`));
  const model = template.content.querySelector(parent instanceof SVGElement ? "svg > *" : "*");
  const child = document.importNode(/** @type {Element} */ (model), true);
  child.setAttribute("data-key", key);
  return child;
}

/**
 * The keys of the children that `reconcile` made, in order.
 * @param {Element} parent
 */
export function keysOf(parent) {
  return [...parent.children].map((child) => child.getAttribute("data-key") ?? "");
}

/**
 * The key of the child that `reconcile` made and that the pointer is over, if any.
 * @param {Element} parent
 */
export function pointedIn(parent) {
  return parent.querySelector(":scope > :hover")?.getAttribute("data-key") ?? undefined;
}

/**
 * Listens on behalf of the children that `reconcile` makes.
 * @param {Element} parent
 * @param {string} type
 * @param {(key: string) => void} handler
 */
export function onItem(parent, type, handler) {
  parent.addEventListener(type, ({ target }) => {
    const item = [...parent.children].find((child) => child.contains(/** @type {Node} */ (target)));
    if (item) handler(item.getAttribute("data-key") ?? "");
  });
}
