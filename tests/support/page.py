import json
import os
import shutil
import time

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common import utils
from selenium.webdriver.common.action_chains import ActionChains
from selenium.webdriver.common.actions.action_builder import ActionBuilder
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

from support.cluster import wait_for

FLAGS = [
    "--headless",
    "--window-size=1500,1000",
    "--disable-gpu",
    "--disable-quic",
    "--disable-dev-shm-usage",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--no-proxy-server",
    "--remote-debugging-pipe",  # Otherwise the driver looks up localhost.
]

RECORD_FRAMES = """
window.frames_seen = [];
new MutationObserver(() => frames_seen.push({
  state: document.body.dataset.state,
  version: Number(document.body.dataset.version),
  notices: [...document.querySelectorAll("#notices li")].map((item) => item.dataset.key),
})).observe(document.body, {attributes: true});
"""

USABLE = """
const it = document.querySelector(arguments[0]);
return it?.checkVisibility() && !it.matches(":disabled, [aria-busy] *") ? it : null;
"""

MIDDLE = """
const { x, y, width, height } = document.querySelector(arguments[0])?.getBoundingClientRect() ?? {};
return width ? [Math.round(x + width / 2), Math.round(y + height / 2)] : null;
"""

PLACES = """
const controls = document.querySelectorAll(`${arguments[0]} :is(button, input, select, textarea)`);
return Object.fromEntries([...controls]
  .filter((it) => it.checkVisibility() && !it.closest(".scrolls"))
  .map((it) => [it.id || it.textContent, it.getBoundingClientRect().toJSON()]));
"""


def program(name):
    path = shutil.which(name)
    assert path, f"{name} is not on PATH; scripts/test installs it"
    return path


class LoopbackService(Service):
    """Dials the driver by number, since a bare Debian root has no /etc/hosts to name localhost."""

    @property
    def service_url(self):
        return f"http://127.0.0.1:{self.port}"

    def is_connectable(self):
        return utils.is_connectable(self.port, "127.0.0.1")


class Page:
    """A tab of headless Chromium."""

    def __init__(self, downloads, preferences=None, flags=()):
        options = webdriver.ChromeOptions()
        options.binary_location = program("chromium")
        for flag in [*FLAGS, *flags] + ["--no-sandbox"] * (os.geteuid() == 0):
            options.add_argument(flag)
        options.accept_insecure_certs = True  # A test cluster has an authority of its own.
        options.set_capability("goog:loggingPrefs", {"browser": "ALL", "performance": "ALL"})
        preferences = {"download.default_directory": str(downloads), **(preferences or {})}
        options.add_experimental_option("prefs", preferences)
        service = LoopbackService(program("chromedriver"))
        self.driver = webdriver.Chrome(service=service, options=options)
        self.run = self.driver.execute_script
        self._folder = downloads

    def open(self, cluster, query="", state="live"):
        """Waits out the feed's history first, since a page that sees it shows its skips."""
        wait_for(cluster.latest)
        serving = time.time()
        wait_for(lambda: (result := cluster.latest()) and result["version"] > serving)
        self.visit(cluster, query)
        wait_for(lambda: self.state() == state and self.version())

    def visit(self, cluster, query=""):
        self.driver.get(f"http://127.0.0.1:{cluster.port}/{query}")

    def new_tab(self):
        """Opens one and goes to it. Returns the handles of the tab before and of the new one."""
        before = self.driver.current_window_handle
        self.driver.switch_to.new_window("tab")
        return before, self.driver.current_window_handle

    def go_to_tab(self, handle):
        self.driver.switch_to.window(handle)

    def set_viewport(self, width, height):
        size = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", size)

    def point_at(self, selector):
        """It goes by the place, since a live list may replace the element meanwhile."""
        actions = ActionBuilder(self.driver)
        actions.pointer_action.move_to_location(*wait_for(lambda: self.run(MIDDLE, selector)))
        actions.perform()
        wait_for(lambda: self.texts(f"{selector}:hover"))

    def state(self):
        return self.run("return document.body.dataset.state")

    def version(self):
        return self.run("return Number(document.body.dataset.version)")

    def await_versions(self, count):
        wanted = self.version() + count
        wait_for(lambda: self.version() >= wanted)

    def texts(self, selector):
        script = "return [...document.querySelectorAll(arguments[0])].map((e) => e.textContent)"
        return self.run(script, selector)

    def text(self, selector):
        return " ".join(self.texts(selector))

    def await_text(self, selector, part):
        try:
            wait_for(lambda: part in self.text(selector))
        except AssertionError:
            raise AssertionError(f"{selector} lacks {part!r}: {self.text(selector)!r}") from None

    def element(self, selector):
        return self.driver.find_element(By.CSS_SELECTOR, selector)

    def control(self, selector):
        """The element, once it is on show and enabled, in a dialog that is not busy."""
        try:
            return wait_for(lambda: self.run(USABLE, selector))
        except AssertionError:
            raise AssertionError(f"{selector} cannot be used") from None

    def click(self, selector):
        self.control(selector).click()

    def type(self, selector, *keys):
        self.control(selector).send_keys(*keys)

    def select(self, selector, value):
        Select(self.control(selector)).select_by_value(value)

    def places(self, dialog):
        """Where its controls are, but for those in the rows of a list."""
        return self.run(PLACES, dialog)

    def press(self, *keys):
        ActionChains(self.driver).send_keys(*keys).perform()

    def choose(self, role, text):
        """Answers a question of the dialog that shows how positions are read."""
        Select(self.control(f"[id='choose-{role}']")).select_by_visible_text(text)

    def pick_file(self, text, encoding="utf-8", name="book.csv"):
        path = self._folder / name
        path.write_text(text, encoding)
        self.element("#positions-file").send_keys(str(path))

    def offer_positions(self, text, encoding="utf-8", name="book.csv"):
        """Loads a file, as far as that dialog."""
        self.pick_file(text, encoding, name)
        wait_for(self.element("#columns").is_displayed)
        wait_for(lambda: "not known yet" not in self.text("#columns .doubts"))

    def use_positions(self):
        assert self.element("#use-positions").is_enabled(), self.texts("[data-asked=true] .name")
        self.click("#use-positions")

    def copy_link(self):
        self.run("navigator.clipboard.writeText = async (text) => { window.copied = text; }")
        self.press("c")
        return self.run("return window.copied")

    def record_frames(self):
        """Returns a function that gives every state and version shown from now on."""
        self.run(RECORD_FRAMES)
        return lambda: self.run("return frames_seen")

    def traffic(self):
        """The network events since the last call, as (method, parameters)."""
        log = self.driver.get_log("performance")
        events = [json.loads(entry["message"])["message"] for entry in log]
        return [(e["method"], e["params"]) for e in events if e["method"].startswith("Network.")]

    def faults(self):
        """Uncaught exceptions and breaches of the page's policy since the last call."""
        log = self.driver.get_log("browser")
        return [e for e in log if e["level"] == "SEVERE" and e["source"] != "network"]
