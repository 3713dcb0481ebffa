
// What the runs of a study that failed in one way have in common.

function sharedCard({ failed, passed, traits, lanes, end }) {
  const share = (count, all) => `${asCount(count)} of ${asCount(all)}`;
  return card({ title: "What these runs share", wide: true }, element("div", { class: "shared" },
    traits.length === 0 ? note("No fault or setting is commoner in them than in the runs that passed.") : table([
      ["they had", ({ text }) => text], ["#failed runs", (trait) => share(trait.failed, failed)], ["#passed runs", (trait) => share(trait.passed, passed)],
      ["", ({ is_clear: isClear }) => badge(isClear ? "bad" : "neutral", isClear ? "more than chance" : "may be chance")],
    ], traits),
    end > 0 && lanesFigure(lanes, { end })));
}
