#include "scenario/events/ranges.h"

#include <fmt/format.h>

#include <cmath>
#include <map>

#include "scenario/guests/cpu_reader.h"
#include "scenario/units.h"

namespace simclock::scenario {
namespace {

// A value as a whole number of steps, each a millionth or a thousandth of `unit` if `decimals` is 6 or 3.
struct Amount {
  int64_t steps = 0;
  std::string_view unit;
  int decimals = 0;

  [[nodiscard]] std::string text() const {
    std::string digits = fmt::format("{:0{}}", std::abs(steps), decimals + 1);
    digits.insert(digits.end() - decimals, '.');
    digits.erase(digits.find_last_not_of('0') + 1);
    return fmt::format("{}{}{}", steps < 0 ? "-" : "", digits.substr(0, digits.size() - digits.ends_with('.')), unit);
  }
};

Amount time_in(const std::string& text) { return {parse_signed_duration(text).count(), "ms", 6}; }
Amount chance_in(const std::string& text) { return {std::llround(parse_probability(text) * 1e8), "%", 6}; }
Amount rate_in(const std::string& text) {
  return {static_cast<int64_t>(parse_bandwidth(text).bits_per_second), "Mbps", 6};
}
Amount size_in(const std::string& text) { return {static_cast<int64_t>(parse_bytes(text)), "B"}; }
Amount count_in(const std::string& text) { return {parse_integer(text, 0, INT32_MAX), ""}; }
Amount speed_in(const std::string& text) { return {parse_speed(text), "", 3}; }
Amount quota_in(const std::string& text) {
  if (text == "max") {
    throw InputError("both ends of a range must be numbers");
  }
  return {parse_quota(text), "", 3};
}
Amount drift_in(const std::string& text) { return {parse_drift(text), "ppm", 3}; }
Amount queue_in(const std::string& text) {
  const QueueSize size = parse_queue_size(text);
  return {static_cast<int64_t>(size.amount), size.in_packets ? " packets" : "B"};
}

const std::map<std::string_view, Amount (*)(const std::string&)> kAmountsByKey{
    {"fsync", time_in},    {"latency", time_in},       {"jitter", time_in},      {"writeback", time_in},
    {"offset", time_in},   {"reorder_delay", time_in}, {"loss", chance_in},      {"errors", chance_in},
    {"spread", chance_in}, {"reorder", chance_in},     {"duplicate", chance_in}, {"bandwidth", rate_in},
    {"upload", rate_in},   {"size", size_in},          {"iops", count_in},       {"speed", speed_in},
    {"drift", drift_in},   {"quota", quota_in},        {"queue", queue_in},      {"ecn", queue_in},
    {"seek", time_in}};

struct Range {
  DocumentNode* node;
  std::string least;
  std::string most;
  std::string drawn;
};

std::string draw(const std::string& key, const std::string& least_text, const std::string& most_text, Random& random) {
  Amount least = kAmountsByKey.at(key)(least_text);
  const Amount most = kAmountsByKey.at(key)(most_text);
  if (most.unit != least.unit) {
    throw InputError("both ends of a range must be in bytes, or both in packets");
  }
  if (most.steps < least.steps) {
    throw InputError(fmt::format("the range {}..{} ends before it starts", least_text, most_text));
  }
  least.steps += static_cast<int64_t>(random.below(most.steps - least.steps + 1));
  return least.text();
}

// `copy` is a copy of the map's node.
void find_ranges(const Field& map, DocumentNode& copy, Random& random, std::vector<Range>& ranges) {
  for (DocumentNode& child : copy.children) {
    const auto value = map.find(child.key);
    if (value && value->is_map()) {
      find_ranges(*value, child, random, ranges);
    } else if (value && !value->is_list() && kAmountsByKey.contains(child.key)) {
      if (value->text().find("..") != std::string::npos) {
        const auto ends = value->as(split_range);
        Range range{&child, ends.first, ends.second};
        range.drawn = value->blame([&] { return draw(child.key, range.least, range.most, random); });
        ranges.push_back(std::move(range));
      }
    }
  }
}

}  // namespace

void with_ranges_drawn(const Field& set, Random& random, const std::function<void(const Field&)>& read) {
  DocumentNode copy = set.node();
  std::vector<Range> ranges;
  if (set.is_map()) {
    find_ranges(set, copy, random, ranges);
  }
  if (ranges.empty()) {
    return read(set);
  }
  for (const auto choice : {&Range::least, &Range::most, &Range::drawn}) {
    for (const Range& range : ranges) {
      range.node->text = range.*choice;
    }
    read(Field(copy, set.scope()));
  }
}

}  // namespace simclock::scenario
