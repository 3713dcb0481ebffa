
// A study's page: any figure against any varied key, with the spread over seeds.

const columnsFrom = (first, count) => Array.from({ length: count }, (_, offset) => first + offset);
const keyColumns = columnsFrom(0, data.keys);
const statusColumn = data.keys;
const [missedColumn, folderColumn] = columnsFrom(data.heading.length - 2, 2);
const metricColumns = columnsFrom(missedColumn - data.metrics, data.metrics);
const verdictColumns = columnsFrom(statusColumn + 1, data.has_checks ? 2 : 0);
const timeColumn = statusColumn + 1 + verdictColumns.length;
const figureColumns = [...metricColumns, ...columnsFrom(timeColumn, missedColumn - timeColumn - data.metrics - 1)];
const isSeed = (column) => ["seed", "fault_seed"].includes(data.heading[column]);
const completed = data.rows.filter((row) => row[statusColumn] === "completed");
const asFigure = (value) => Number(value.toPrecision(5)).toLocaleString("en", { maximumSignificantDigits: 5 });

function groupBy(rows, nameOf) {
  const groups = new Map();
  for (const row of rows) {
    if (!groups.has(nameOf(row))) groups.set(nameOf(row), []);
    groups.get(nameOf(row)).push(row);
  }
  return groups;
}

function spreadOf(values) {
  const sorted = [...values].sort((a, b) => a - b);
  const middle = (sorted.length - 1) / 2;
  return { values, least: sorted[0], median: (sorted[Math.floor(middle)] + sorted[Math.ceil(middle)]) / 2, most: sorted.at(-1) };
}

const missedAnEvent = (row) => Number(row[missedColumn]) > 0;
const areNumbers = (values) => values.every((value) => Number.isFinite(Number(value)));

// In their order along the axis.
function valuesOf(key) {
  const values = [...new Set(data.rows.map((row) => row[key]))];
  return areNumbers(values) ? values.sort((a, b) => a - b) : values;
}

// A line for each combination of the other keys. Seeds only make the spread. Runs in which an event did not happen are
// another experiment, and get lines of their own.
function linesOf(figure, key) {
  const others = keyColumns.filter((column) => column !== key && !isSeed(column));
  const keysOf = (row) => others.map((column) => `${data.heading[column]}=${row[column]}`).join(" ") || data.heading[figure];
  const nameOf = (row) => keysOf(row) + (missedAnEvent(row) ? ", missed an event" : "");
  const places = valuesOf(key);
  return [...groupBy(completed.filter((row) => row[figure] !== ""), nameOf)].map(([label, rows]) => ({
    label,
    spreads: [...groupBy(rows, (row) => row[key])].map(([at, runs]) => ({ at, ...spreadOf(runs.map((row) => Number(row[figure]))) }))
      .sort((a, b) => places.indexOf(a.at) - places.indexOf(b.at)),
  }));
}

// Seeds have no order, so no line or band joins them.
function datasetsOf({ label, spreads }, index, place, isAgainstSeed) {
  const colour = palette[index % palette.length];
  const through = (part) => spreads.map((spread) => ({ x: place(spread.at), y: spread[part] }));
  const edge = { borderWidth: 0, pointRadius: 0, pointHitRadius: 0, backgroundColor: `${colour}22` };
  const band = [{ label: `${label}, least`, data: through("least"), ...edge }, { label: `${label}, most`, data: through("most"), fill: "-1", ...edge }];
  return [
    { label, data: through("median"), showLine: !isAgainstSeed, borderColor: colour, backgroundColor: colour, borderWidth: 2, inLegend: true },
    { label: `${label}, each run`, showLine: false, borderWidth: 0, pointRadius: 2.5, backgroundColor: `${colour}88`,
      data: spreads.flatMap(({ at, values }) => values.map((y) => ({ x: place(at), y }))) },
    ...(isAgainstSeed ? [] : band),
  ];
}

function drawPlot(canvas, lines, figure, key, log) {
  const values = valuesOf(key);
  const numeric = areNumbers(values);
  Chart.getChart(canvas)?.destroy();
  new Chart(canvas, {
    type: "line",
    data: { labels: values, datasets: lines.flatMap((line, index) => datasetsOf(line, index, numeric ? Number : String, isSeed(key))) },
    options: {
      maintainAspectRatio: false,
      scales: {
        x: { type: numeric ? "linear" : "category", offset: true, title: { display: true, text: data.heading[key] } },
        y: { ...valueAxis(log, asFigure), title: { display: true, text: data.heading[figure] } },
      },
      plugins: { legend: { display: lines.length > 1, position: "bottom", onClick: null,
                           labels: { boxWidth: 14, boxHeight: 2, filter: (item, { datasets }) => datasets[item.datasetIndex].inLegend } } },
    },
  });
}

function plotCards() {
  const menu = (id, columns, chosen) => {
    const options = columns.map((column) => element("option", { value: column }, data.heading[column]));
    return Object.assign(element("select", { id, "aria-label": id, change: () => redraw() }, options), { value: chosen });
  };
  const figureMenu = menu("figure", figureColumns, figureColumns[0]);
  const keyMenu = menu("key", keyColumns, keyColumns.find((column) => !isSeed(column)) ?? 0);
  const canvas = element("canvas", { role: "img", "aria-label": "Plot" });
  const [about, spreadTable] = [note(""), element("div", { id: "spread" })];
  let log = false;

  const redraw = () => {
    const [figure, key] = [Number(figureMenu.value), Number(keyMenu.value)];
    const lines = linesOf(figure, key);
    drawPlot(canvas, lines, figure, key, log);
    const leftOut = data.rows.length - completed.filter((row) => row[figure] !== "").length;
    const missed = completed.filter(missedAnEvent).length;
    about.textContent = (isSeed(key) ? "A dot for each run." : "A dot for each run, a line through the medians, and a band from the least to the most.") +
      (leftOut > 0 ? ` Left out: ${counted(leftOut, "run")} that did not complete, or gave no such figure.` : "") +
      (missed > 0 ? ` In ${counted(missed, "run")}, an event was missed.` : "");
    spreadTable.replaceChildren(table([
      ...(lines.length > 1 ? [["line", ({ label }) => label]] : []),
      [data.heading[key], ({ at }) => at], ["#runs", ({ values }) => asCount(values.length)],
      ...["least", "median", "most"].map((part) => [`#${part}`, (spread) => asFigure(spread[part])]),
    ], lines.flatMap(({ label, spreads }) => spreads.map((spread) => ({ label, ...spread })))));
  };
  const switchAxis = ({ target }) => {
    log = !log;
    target.textContent = log ? "Linear" : "Log";
    redraw();
  };
  // A chart takes its size from the page, so it is drawn once its card is there.
  queueMicrotask(redraw);
  const tools = [figureMenu, "against", keyMenu, button("Log", switchAxis), button("PNG", () => save("plot.png", canvas.toDataURL()))];
  return [card({ title: "Plot", wide: true, tools }, about, element("div", { class: "plot tall" }, canvas)),
          card({ title: "Its figures", wide: true }, spreadTable)];
}

function runsCard() {
  const mostRows = 1000;
  const column = (index) => [(figureColumns.includes(index) ? "#" : "") + data.heading[index], (row) => row[index]];
  const shown = [...keyColumns, statusColumn, ...verdictColumns, ...metricColumns, timeColumn, missedColumn, folderColumn];
  return card({ title: `${counted(data.rows.length, "run")}, of which ${asCount(completed.length)} completed`, wide: true },
    note(`runs.csv, beside this page, has every column${data.rows.length > mostRows ? `, and the rows past the first ${asCount(mostRows)}` : ""}.`),
    table(shown.map(column), data.rows.slice(0, mostRows)));
}

function verdictCards() {
  const mostRows = 100;
  const columns = [["run", ({ name }) => name], ["what was found", ({ detail }) => element("pre", {}, detail)],
                   ["to repeat it", ({ command }) => element("pre", {}, command)]];
  const cards = data.failures.map(({ title, detail, runs, is_inconclusive }) => card({ title, wide: true, tools: [badge("bad", is_inconclusive ? "inconclusive" : "failed")] },
    detail && element("pre", {}, detail),
    runs.length > mostRows && note(`runs.csv and junit.xml have those past the first ${mostRows}.`),
    runs.length > 0 && table(columns, runs.slice(0, mostRows))));
  const title = `${counted(completed.length, "run")} passed every check${data.unjudged > 0 ? `, with ${data.unjudged} yet to end` : ""}`;
  return cards.length > 0 ? cards : [card({ title, wide: true, tools: [data.unjudged === 0 && badge("good", "passed")] })];
}

drawPage(`simclock study: ${data.name}`, [["Verdict", (data.has_checks || data.failures.length > 0) && verdictCards()], ["Figures", plotCards()], ["Runs", [runsCard()]]]);
