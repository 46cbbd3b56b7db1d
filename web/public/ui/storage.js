// The browser's storage for this address. A browser that blocks site data throws at any use of it,
// and the page must work all the same.

/** @param {string} key */
export function stored(key) {
  try {
    return localStorage.getItem(key);
  } catch {
    return null;
  }
}

/**
 * @param {string} key
 * @param {string | null} text Null removes it.
 * @returns {boolean} False if storage is blocked or full. Nothing has then changed.
 */
export function store(key, text) {
  try {
    if (text === null) localStorage.removeItem(key);
    else localStorage.setItem(key, text);
    return true;
  } catch {
    return false;
  }
}
