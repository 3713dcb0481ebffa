
// What a failed run's page opens on.

function timelineCard({ lanes, bin, failing, left_out: leftOut }) {
  return card({ title: "Timeline", wide: true }, element("div", { id: "timeline" },
    failing.map(({ check, at, guest, text }) => element("p", { class: "failing" },
      `${check || "The run's failure"} showed on ${guest} at ${asInstant(at)}: `, element("code", {}, text))),
    lanesFigure(lanes, { end: data.run.shown, bin }),
    leftOut > 0 && note(`It leaves out ${counted(leftOut, "guest")}, which faults struck earlier or not at all.`),
    element("p", { class: "note" }, element("code", {}, "simclock explain DIR"), " finds the instant from which the failure was certain, and ",
      element("code", {}, "simclock at DIR TIME GUEST -- COMMAND"), " looks inside a guest.")));
}

function lastLinesCard({ lines, failing }) {
  const [mostRows, fewestEvents] = [14, 3];
  const shownAt = failing[0]?.at ?? data.run.shown;
  const events = data.events.filter(({ at }) => at <= shownAt).map(({ at, text }) => ({ at, guest: "-", text, kind: "event" }));
  const isFailing = (line) => failing.some(({ at, guest, text }) => at === line.at && guest === line.guest && text.startsWith(line.text));
  const all = [...events, ...lines.map((line) => ({ ...line, kind: isFailing(line) ? "failing" : "" }))].sort((a, b) => a.at - b.at);
  const unbroken = all.slice(Math.max(all.filter(({ at }) => at <= shownAt).length - mostRows, 0));
  const earlier = events.slice(-fewestEvents).filter((event) => !unbroken.includes(event));
  const rows = [...earlier, ...(earlier.length ? [{ guest: "", text: "…" }] : []), ...unbroken];
  const width = Math.max(...rows.map(({ guest }) => guest.length));
  return rows.length > 0 && card({ title: failing.length ? "The last events and lines before it showed" : "The last events and lines", wide: true },
    element("pre", { id: "last-lines" }, rows.map(({ at, guest, text, kind = "" }) =>
      element("div", { class: kind }, `${(at?.toFixed(6) ?? "").padStart(12)}  ${guest.padEnd(width)}  ${text}`))));
}
