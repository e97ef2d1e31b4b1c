"""The dashboard in a real Chromium: fixtures, and measurements that are made inside the page."""

import contextlib
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

CHROMIUM = shutil.which("chromium")
WIDE = {"viewport": {"width": 1360, "height": 900}}
PHONE = {"viewport": {"width": 360, "height": 740}, "has_touch": True, "is_mobile": True}

needs_chromium = pytest.mark.skipif(not CHROMIUM, reason="needs chromium")
expect.set_options(timeout=60_000)


@contextlib.contextmanager
def chromium():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=CHROMIUM)


@contextlib.contextmanager
def new_page(browser, **options):
    """A script error or a breach of the page's policy fails the test."""
    with browser.new_context(ignore_https_errors=True, **WIDE | options) as context:
        page, faults = context.new_page(), []
        page.on("pageerror", lambda error: faults.append(error))
        page.on("console", lambda line: "Failed to load resource" in line.text or faults.append(line.text))
        yield page
        assert not faults


def heights(page, chart):
    """Of the corners of a stepped curve, from left to right. Higher on the screen is more."""
    path = page.locator(f"#{chart} .curve").get_attribute("d")
    return [-float(step.partition("H")[0]) for step in path.split("V")[1:]]


def contrasts(page):
    """WCAG's ratio for each visible text, against all that is painted behind it."""
    return page.evaluate("""() => {
        const canvas = new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true });
        const linear = (byte) => (byte <= 10 ? byte / 255 / 12.92 : ((byte / 255 + 0.055) / 1.055) ** 2.4);
        const paint = (colour) => {
            canvas.fillStyle = colour;
            canvas.fillRect(0, 0, 1, 1);
            const [red, green, blue] = [...canvas.getImageData(0, 0, 1, 1).data].map(linear);
            return 0.2126 * red + 0.7152 * green + 0.0722 * blue + 0.05;
        };
        const hasText = (node) => [...node.childNodes].some((each) => each.nodeType === 3 && each.data.trim());
        const texts = [...document.body.querySelectorAll("*")].filter(hasText);
        return texts.filter((node) => node.checkVisibility()).map((node) => {
            const layers = [];
            for (let each = node; each; each = each.parentElement) layers.unshift(getComputedStyle(each));
            const behind = layers.map((style) => paint(style.backgroundColor)).at(-1);
            canvas.globalAlpha = layers.reduce((product, style) => product * style.opacity, 1);
            const text = paint(layers.at(-1)[node instanceof SVGElement ? "fill" : "color"]);
            canvas.globalAlpha = 1;
            return [Math.max(text / behind, behind / text), node.textContent.slice(0, 40)];
        });
    }""")


def overflowing(page):
    """Texts that stick out of their card or chart, and the page itself if it scrolls sideways."""
    return page.evaluate("""() => {
        const sticksOut = (node) => {
            const range = document.createRange();
            range.selectNodeContents(node);
            const [inner, outer] = [range, node.closest("svg, .card")].map((each) => each.getBoundingClientRect());
            return inner.width > 0 && (inner.left < outer.left - 1 || inner.right > outer.right + 1);
        };
        const texts = [...document.querySelectorAll("#figures b, svg text")].filter(sticksOut);
        const { scrollWidth, clientWidth } = document.documentElement;
        return [...texts.map((node) => node.textContent), ...(scrollWidth > clientWidth ? ["the page"] : [])];
    }""")
