// Numbers in words, and elements. Text only ever enters the page as text nodes.

const data = JSON.parse(document.getElementById("data").textContent);

function scaled(value, units) {
  const [size, unit] = units.find(([size]) => Math.abs(value) >= size * 0.9995) ?? units.at(-1);
  return `${Number((value / size).toPrecision(3))}${unit}`;
}
const metric = (unit) => (value) =>
  scaled(value, [[1e12, " T"], [1e9, " G"], [1e6, " M"], [1e3, " k"], [1, " "]].map(([size, prefix]) => [size, prefix + unit])).trim();
const asBytes = metric("B");
const asBitRate = metric("bit/s");
const asRounded = metric("");
const asCount = (value) => value.toLocaleString("en");
const asPercent = (value) => (value > 0 && value < 1e-5 ? "under 0.001%" : `${Number((value * 100).toPrecision(3))}%`);
const asDuration = (seconds) => (seconds === 0 ? "0" : scaled(seconds, [[1, " s"], [1e-3, " ms"], [1e-6, " µs"], [1e-9, " ns"]]));
const asInstant = (seconds) => `${Number(seconds.toFixed(9))} s`;
const counted = (count, noun, plural = `${noun}s`) => `${asCount(count)} ${count === 1 ? noun : plural}`;

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") node.addEventListener(name, value);
    else node.setAttribute(name, value);
  }
  for (const child of children.flat()) {
    if (child) node.append(child);
  }
  return node;
}
const element = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);
const shape = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

const note = (text) => element("p", { class: "note" }, text);
const badge = (tone, text) => element("span", { class: `badge ${tone}` }, text);
const button = (text, click) => element("button", { click }, text);

function card({ title, wide, tools = [] }, ...children) {
  const heading = element("div", { class: "title" }, element("h3", {}, title), tools);
  return element("div", { class: wide ? "card wide" : "card" }, heading, ...children);
}

// A column is [heading, row => cell]. A heading that starts with # is over numbers.
function table(columns, rows, { rowAttributes = () => ({}), headingAttributes = () => ({}) } = {}) {
  const kind = (heading) => (heading.startsWith("#") ? "number" : "");
  const headings = columns.map(([heading], index) =>
    element("th", { class: kind(heading), ...headingAttributes(index) }, heading.replace(/^#/, "")));
  const cells = (row) => columns.map(([heading, cell]) => element("td", { class: kind(heading) }, cell(row)));
  const body = rows.map((row) => element("tr", rowAttributes(row), cells(row)));
  return element("div", { class: "scroll" }, element("table", {}, element("tr", {}, headings), body));
}

// A section is [name, cards], and one with no cards is left out.
function drawPage(title, sections) {
  document.title = document.querySelector("h1").textContent = title;
  for (const [name, cards] of sections.filter(([, cards]) => cards)) {
    const id = name.toLowerCase();
    document.querySelector("nav").append(element("a", { href: `#${id}` }, name));
    document.querySelector("main").append(element("section", { id }, element("h2", {}, name), element("div", { class: "grid" }, cards)));
  }
}
