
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

const settingColumns = keyColumns.filter((column) => !isSeed(column));
const nameOfGroup = ({ values, missed_an_event }, apartFrom, otherwise) =>
  (settingColumns.flatMap((column, place) => (column === apartFrom ? [] : `${data.heading[column]}=${values[place]}`)).join(" ") || otherwise) +
  (missed_an_event ? ", missed an event" : "");
const withInterval = ({ mean, margin }) => ({ mean, low: margin === null ? null : mean - margin, high: margin === null ? null : mean + margin });

// A line for each combination of the other keys, through its groups. Against a seed, there are only single runs to show.
function linesOf(figure, key) {
  const places = valuesOf(key);
  const spreadsOf = (group) => {
    const rows = group.completed.map((row) => data.rows[row]).filter((row) => row[figure] !== "");
    return [...groupBy(rows, (row) => row[key])].map(([at, runs]) => ({
      at, ...spreadOf(runs.map((row) => Number(row[figure]))), failed: runs.map((row) => data.has_checks && row[statusColumn + 1] !== "passed"),
      ...(isSeed(key) ? {} : withInterval(group.estimates[figure])),
    }));
  };
  return [...groupBy(data.groups, (group) => nameOfGroup(group, key, data.heading[figure]))]
    .map(([label, groups]) => ({ label, spreads: groups.flatMap(spreadsOf).sort((a, b) => places.indexOf(a.at) - places.indexOf(b.at)) }))
    .filter(({ spreads }) => spreads.length > 0);
}

// The bar of each mean's interval.
const errorBars = {
  id: "errorBars",
  afterDatasetsDraw(chart) {
    const { ctx, chartArea, scales } = chart;
    ctx.save();
    ctx.lineWidth = 1.6;
    chart.data.datasets.forEach(({ data: points, borderColor }, set) => points.forEach(({ low, high }, index) => {
      if ((low ?? null) === null) return;
      const { x } = chart.getDatasetMeta(set).data[index];
      const ends = [low, high].map((value) => Math.min(scales.y.getPixelForValue(value) || Infinity, chartArea.bottom));
      ctx.strokeStyle = borderColor;
      ctx.beginPath();
      ctx.moveTo(x, ends[0]);
      ctx.lineTo(x, ends[1]);
      for (const y of ends.filter((end) => end < chartArea.bottom)) {
        ctx.moveTo(x - 6, y);
        ctx.lineTo(x + 6, y);
      }
      ctx.stroke();
    }));
    ctx.restore();
  },
};

// Seeds have no order, so no line joins them. Nothing may cover a cross.
function datasetsOf({ label, spreads }, index, place, isAgainstSeed) {
  const colour = palette[index % palette.length];
  const runs = spreads.flatMap(({ at, values, failed }) => values.map((y, run) => ({ x: place(at), y, failed: failed[run] })));
  const eachRun = {
    data: runs, showLine: false, order: -1, backgroundColor: isAgainstSeed ? colour : `${colour}66`, borderColor: colour,
    pointStyle: runs.map(({ failed }) => (failed ? "crossRot" : "circle")), pointRadius: runs.map(({ failed }) => (failed ? 8 : isAgainstSeed ? 3.5 : 2.5)),
    pointBorderWidth: runs.map(({ failed }) => (failed ? 2 : 0)),
  };
  return isAgainstSeed ? [{ label, ...eachRun, inLegend: true }] : [
    { label, data: spreads.map(({ at, mean, low, high }) => ({ x: place(at), y: mean, low, high })),
      borderColor: colour, backgroundColor: colour, borderWidth: 2, borderDash: dashesOf(index), inLegend: true,
      pointRadius: spreads.map(({ failed }) => (failed.includes(true) ? 0 : 4)) },
    { label: `${label}, each run`, ...eachRun },
  ];
}

const legendOfLines = (display) => ({ display, position: "bottom", onClick: null,
  labels: { boxWidth: 14, boxHeight: 2, filter: (item, { datasets }) => datasets[item.datasetIndex].inLegend } });

function drawPlot(canvas, lines, figure, key, log) {
  const values = valuesOf(key);
  const numeric = areNumbers(values);
  const ends = lines.flatMap(({ spreads }) => spreads.flatMap(({ low, high, least, most }) => [least < 0 ? (low ?? least) : least, high ?? most]));
  Chart.getChart(canvas)?.destroy();
  new Chart(canvas, {
    type: "line",
    data: { labels: values, datasets: lines.flatMap((line, index) => datasetsOf(line, index, numeric ? Number : String, isSeed(key))) },
    plugins: [errorBars],
    options: {
      maintainAspectRatio: false,
      scales: {
        x: { type: numeric ? "linear" : "category", offset: true, title: { display: true, text: data.heading[key] } },
        y: { ...valueAxis(log, asFigure), suggestedMax: Math.max(...ends), suggestedMin: log ? undefined : Math.min(...ends),
             title: { display: true, text: data.heading[figure] } },
      },
      plugins: { legend: legendOfLines(lines.length > 1) },
    },
  });
}

function axisButton(change) {
  return button("Log", ({ target }) => {
    target.textContent = target.textContent === "Log" ? "Linear" : "Log";
    change(target.textContent === "Linear");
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
    about.textContent = (isSeed(key) ? "A dot for each run." : "A line through the means over the seeds, a bar for each 95% interval, and a dot for each run.") +
      (lines.some(({ spreads }) => spreads.some(({ failed }) => failed.includes(true))) ? " A cross is a run that did not pass its checks." : "") +
      (leftOut > 0 ? ` Left out: ${counted(leftOut, "run")} that did not complete, or gave no such figure.` : "") +
      (missed > 0 ? ` In ${counted(missed, "run")}, an event was missed.` : "");
    spreadTable.replaceChildren(table([
      ...(lines.length > 1 ? [["line", ({ label }) => label]] : []),
      [data.heading[key], ({ at }) => at], ["#runs", ({ values }) => asCount(values.length)],
      ...["least", "median", "most"].map((part) => [`#${part}`, (spread) => asFigure(spread[part])]),
      ...(isSeed(key) ? [] : [["#mean", ({ mean }) => asFigure(mean)], ["#95% interval", ({ low, high }) => (low === null ? "" : `${asFigure(low)} to ${asFigure(high)}`)]]),
    ], lines.flatMap(({ label, spreads }) => spreads.map((spread) => ({ label, ...spread })))));
  };
  // A chart takes its size from the page, so it is drawn once its card is there.
  queueMicrotask(redraw);
  const tools = [figureMenu, "against", keyMenu, axisButton((isLog) => { log = isLog; redraw(); }), button("PNG", () => save("plot.png", canvas.toDataURL()))];
  return [card({ title: "Plot", wide: true, tools }, about, element("div", { class: "plot tall" }, canvas)),
          card({ title: "Its figures", wide: true }, note("groups.csv, beside this page, has every metric's means and intervals."), spreadTable)];
}

function runsCard() {
  const mostRows = 1000;
  const column = (index) => [(figureColumns.includes(index) ? "#" : "") + data.heading[index], (row) => row[index]];
  const shown = [...keyColumns, statusColumn, ...verdictColumns, ...metricColumns, timeColumn, missedColumn, folderColumn];
  return card({ title: `${counted(data.rows.length, "run")}, of which ${asCount(completed.length)} completed`, wide: true },
    note(`runs.csv, beside this page, has every column${data.rows.length > mostRows ? `, and the rows past the first ${asCount(mostRows)}` : ""}.`),
    table(shown.map(column), data.rows.slice(0, mostRows), { rowAttributes: () => ({ class: "unbroken" }) }));
}

function verdictCards() {
  const mostRows = 100;
  const columns = [["run", ({ name }) => name], ["what was found", ({ detail }) => element("pre", {}, detail)],
                   ["to repeat it", ({ command }) => element("pre", {}, command)]];
  const cards = data.failures.flatMap(({ title, detail, runs, is_inconclusive }) => [card({ title, wide: true, tools: [badge("bad", is_inconclusive ? "inconclusive" : "failed")] },
    detail && element("pre", {}, detail),
    runs.length > mostRows && note(`runs.csv and junit.xml have those past the first ${mostRows}.`),
    runs.length > 0 && table(columns, runs.slice(0, mostRows))),
  ...data.shared.filter((shared) => shared.title === title).map(sharedCard)]);
  const title = `${counted(completed.length, "run")} passed every check${data.unjudged > 0 ? `, with ${data.unjudged} yet to end` : ""}`;
  return cards.length > 0 ? cards : [card({ title, wide: true, tools: [data.unjudged === 0 && badge("good", "passed")] })];
}

drawPage(`simclock study: ${data.name}`, [["Verdict", (data.has_checks || data.failures.length > 0) && verdictCards()], ["Figures", plotCards()],
  ["Time", data.over_time && overTimeCards(data.over_time)], ["Runs", [runsCard()]]]);
