// Light or dark: the system's choice, until the user makes one.

import { store, stored } from "./storage.js";

const KEY = "comove-theme";

export function restoreTheme() {
  document.documentElement.style.colorScheme = stored(KEY) ?? "";
}

export function toggleTheme() {
  const { style } = document.documentElement;
  const system = matchMedia("(prefers-color-scheme: dark)").matches ? "dark" : "light";
  style.colorScheme = (style.colorScheme || system) === "dark" ? "light" : "dark";
  store(KEY, style.colorScheme);
}
