#include "calibration/workloads.h"

#include <fmt/format.h>

#include <map>
#include <regex>
#include <sstream>
#include <unordered_map>

#include "base/compression.h"
#include "base/random.h"
#include "calibration/stopwatch.h"
#include "scenario/document/document.h"

namespace simclock::calibration {
namespace {

// Like a server's log, and also YAML.
std::vector<std::string> make_lines() {
  Random random(1, "workloads");
  std::vector<std::string> lines(4000);
  std::ranges::generate(lines, [&] {
    return fmt::format("- {{client: 10.0.{}.{}, path: /items/{:x}, status: {}, seconds: {:.4f}}}\n", random.below(4),
                       random.below(250), random.below(1 << 20), 200 + 100 * random.below(4),
                       static_cast<double>(random.below(100'000)) / 7919);
  });
  return lines;
}

template <class Map>
size_t count_pieces(const std::string& text) {
  constexpr size_t kPieceBytes = 7;
  constexpr size_t kStep = 23;
  Map counts;
  for (size_t at = 0; at < text.size(); at += kStep) {
    ++counts[text.substr(at, kPieceBytes)];
  }
  return counts.size();
}

size_t count_matches(const std::vector<std::string>& lines) {
  const std::regex pattern("/items/[0-9a-f]*7, status: [45]");
  return std::count_if(lines.begin(), lines.begin() + std::ssize(lines) / 4,
                       [&](const std::string& line) { return std::regex_search(line, pattern); });
}

}  // namespace

std::vector<WorkloadTime> time_workloads() {
  const std::vector<std::string> lines = make_lines();
  const std::string text = fmt::to_string(fmt::join(lines, ""));
  std::vector<WorkloadTime> times;
  const auto add = [&](const char* name, auto work) {
    const auto run = [&] {
      size_t result = work();
      hide(result);
    };
    times.push_back({name, undisturbed<5>([&] { return time_once(run); })});
  };
  add("formatting", [] { return make_lines().size(); });
  add("compressing", [&] { return decompress(compress(text, 6)).size(); });
  add("parsing", [&] {
    return scenario::Document(text.substr(0, text.find('\n', text.size() / 8)), "log").root().items().size();
  });
  add("matching", [&] { return count_matches(lines); });
  add("hash_table", [&] { return count_pieces<std::unordered_map<std::string, int>>(text); });
  add("search_tree", [&] { return count_pieces<std::map<std::string, int>>(text); });
  add("sorting", [&] {
    std::vector<std::string_view> sorted(lines.begin(), lines.end());
    std::ranges::sort(sorted);
    return sorted[0].size();
  });
  return times;
}

std::string format_times(const std::vector<WorkloadTime>& times) {
  std::string text;
  for (const auto& [name, time] : times) {
    text += fmt::format("{} {}\n", name, time.count());
  }
  return text;
}

std::vector<WorkloadTime> parse_times(const std::string& text) {
  std::vector<WorkloadTime> times;
  std::istringstream lines(text);
  std::string name;
  for (int64_t time = 0; lines >> name >> time;) {
    times.push_back({name, Picoseconds{time}});
  }
  return times;
}

}  // namespace simclock::calibration
