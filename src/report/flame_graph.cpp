#include "report/flame_graph.h"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <sstream>

#include "base/hash.h"
#include "records/analysis/text.h"

namespace simclock::report {
namespace {

constexpr int kRowHeight = 18;
constexpr int kHeadingHeight = 34;
constexpr double kNarrowestShare = 1e-4;

// Each frame is an inner picture, which cuts off its name, and is placed in hundredths of the width.
constexpr const char* kStyleAndScript = R"js(<style>
text { font: 12px ui-monospace, monospace; fill: #1c2430; pointer-events: none; }
rect { stroke: #fff; cursor: pointer; }
rect:hover { fill-opacity: 0.7; }
</style>
<script>
const frames = [...document.querySelectorAll("svg svg")].map((node) =>
  ({ node, x: parseFloat(node.getAttribute("x")), width: parseFloat(node.getAttribute("width")) }));
for (const chosen of frames) {
  chosen.node.addEventListener("click", () => frames.forEach(({ node, x, width }) => {
    const [left, right] = [x, x + width].map((edge) => Math.min(Math.max((edge - chosen.x) / chosen.width, 0), 1) * 100);
    node.setAttribute("x", `${left}%`);
    node.setAttribute("width", `${right - left}%`);
  }));
}
</script>
)js";

struct Frame {
  Duration time{};
  std::map<std::string, Frame> callees;
};

std::string as_xml(const std::string& text) {
  std::string escaped = records::harmless(valid_utf8(text));
  for (const auto& [sign, entity] : {std::pair{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}}) {
    boost::replace_all(escaped, sign, entity);
  }
  return escaped;
}

// Waits are blue, the kernel and what has no name grey, and functions warm.
std::string colour_of(const std::string& name) {
  const uint64_t hash = hash64(as_view(name));
  return name.starts_with("[wait") ? "#8fbcf0"
         : name.starts_with('[')   ? "#cdd3dd"
                                   : fmt::format("rgb(250,{},{})", 150 + hash % 75, 90 + (hash >> 8) % 50);
}

std::string without_go_path(const std::string& name) {
  return name.substr(name.substr(0, name.find_first_of("([<: ")).rfind('/') + 1);
}

struct Picture {
  Duration total;
  std::string text;
  int rows = 0;

  void draw(const std::string& name, const Frame& frame, Duration start, int row) {
    const auto share = [&](Duration time) { return in_seconds(time) / in_seconds(std::max(total, 1ns)); };
    if (share(frame.time) < kNarrowestShare) {
      return;
    }
    rows = std::max(rows, row + 1);
    text += fmt::format(R"(<svg x="{:.5f}%" y="{}" width="{:.5f}%" height="{}">)", 100 * share(start),
                        kHeadingHeight + row * kRowHeight, 100 * share(frame.time), kRowHeight);
    text += fmt::format(R"(<title>{0}: {1:.3f} ms, {2:.2f}%</title><rect width="100%" height="100%" fill="{3}"/>)"
                        R"(<text x="4" y="13">{4}</text></svg>)"
                        "\n",
                        as_xml(name), 1000 * in_seconds(frame.time), 100 * share(frame.time), colour_of(name),
                        as_xml(without_go_path(name)));
    for (const auto& [its_name, callee] : frame.callees) {
      draw(its_name, callee, start, row + 1);
      start += callee.time;
    }
  }
};

}  // namespace

std::string flame_graph(const std::string& title, const std::map<std::string, Duration>& stacks) {
  Frame all;
  for (const auto& [stack, time] : stacks) {
    all.time += time;
    Frame* frame = &all;
    std::istringstream names(stack);
    for (std::string name; std::getline(names, name, ';');) {
      frame = &frame->callees[name];
      frame->time += time;
    }
  }
  Picture picture{all.time};
  picture.draw("all", all, 0ns, 0);
  return fmt::format(
      R"(<svg xmlns="http://www.w3.org/2000/svg" width="100%" height="{}" style="background: #fff">)"
      R"(<text x="4" y="21">{}: {:.3f} ms of virtual time. Click a frame to zoom in, and "all" to go back.</text>)"
      "\n{}{}</svg>\n",
      kHeadingHeight + (picture.rows + 1) * kRowHeight, as_xml(title), 1000 * in_seconds(all.time), picture.text,
      kStyleAndScript);
}

}  // namespace simclock::report
