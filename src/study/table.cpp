#include "study/table.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/file_descriptor.h"
#include "base/folder_lock.h"
#include "records/analysis/kept_verdict.h"
#include "records/analysis/text.h"
#include "study/old_sums.h"
#include "study/verdicts.h"

namespace simclock::study {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;
using report::StudyTable;

// Each column's name, and its place in summary.json.
constexpr auto kColumns = std::to_array<std::pair<const char*, const char*>>({
    {"status", "/status"},
    {"virtual_seconds", "/virtual_seconds"},
    {"wall_seconds", "/wall_seconds"},
    {"slowdown", "/slowdown"},
    {"sent", "/packets/sent"},
    {"dropped", "/packets/dropped"},
    {"retransmits", "/tcp/retransmits"},
    {"timeouts", "/tcp/timeouts"},
    {"digest", "/digest"},
});
constexpr const char* kFolderColumn = "folder";
constexpr const char* kMissedColumn = "missed_events";

// Without `digits`, a number has as many as it takes to be exact.
std::string cell_for(const Json& value, std::optional<int> digits = std::nullopt) {
  if (value.is_number_float()) {
    return digits ? fmt::format("{:.{}g}", value.get<double>(), *digits) : fmt::format("{}", value.get<double>());
  }
  return value.is_string() ? value.get<std::string>() : value.is_null() ? "" : value.dump();
}

// A mean may have no last digit, and 0.4.0 left noise there. A large figure, such as a time since 1970, still keeps its
// microseconds.
std::string rounded_cell_for(double figure) {
  constexpr int kDigits = 12;
  constexpr int kDecimals = 6;
  const std::string rounded = std::abs(figure) < std::pow(10, kDigits - kDecimals)
                                  ? cell_for(figure, kDigits)
                                  : fmt::format("{:.{}f}", figure, kDecimals);
  return cell_for(Json::parse(rounded));
}

std::optional<std::string> doubt_about_verdict(const fs::path& results) try {
  return records::find_other_verdict(results);
} catch (const std::runtime_error& error) {
  return error.what();
}

Json summary_in(const fs::path& results) {
  Json summary = Json::parse(std::ifstream(results / "summary.json"), nullptr, false);
  if (!summary.is_object()) {
    return {{"status", "failed"}};
  }
  if (summary["status"] == "running" && records::is_abandoned(results)) {
    summary["status"] = "failed";
  }
  if (const auto doubt = summary["status"] == "completed" ? doubt_about_verdict(results) : std::nullopt) {
    summary.update({{"status", "failed"}, {"verdict", "failed"}, {"reason", *doubt}});
  }
  return summary;
}

// Empty if nothing says whether there were any.
std::string count_missed_events(Json& summary) {
  if (const Json& counted = summary["missed_events"]; counted.is_number_unsigned()) {
    return counted.dump();
  }
  // Releases up to 0.9.0 knew only of those that picked nobody, and those that the run ended before.
  const auto picked_nobody = [](const Json& event) { return event.contains("action") && event["action"] == "nobody"; };
  const Json& events = summary["events"];
  const uint64_t empty_picks = std::count_if(events.begin(), events.end(), picked_nobody);
  if (const Json& late = summary["events_after_end"]; late.is_number_unsigned()) {
    return std::to_string(empty_picks + late.get<uint64_t>());
  }
  // Releases up to 0.3.0 did not count them.
  const bool ended_early = summary["ended"] == true && summary["duration_ns"].is_number() &&
                           summary["virtual_seconds"] < summary["duration_ns"].get<double>() / 1e9;
  return ended_early && empty_picks == 0 ? "" : std::to_string(empty_picks);
}

std::string failed_checks(Json& summary) {
  std::vector<std::string> names;
  for (const auto& [name, check] : summary["checks"].items()) {
    if ((!check.contains("passed") || check["passed"] != true) && !check.contains("inconclusive")) {
      names.push_back(name);
    }
  }
  return fmt::format("{}", fmt::join(names, " "));
}

std::optional<long double> as_number(std::string_view text) {
  long double number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc{} && end == text.end() ? std::optional{number} : std::nullopt;
}

// Numbers go by size, and other values stay in the order in which they were first given.
std::vector<Point> in_order(const Study& study) {
  std::vector<std::map<std::string, std::pair<bool, long double>>> ranks(study.keys.size());
  for (const Point& point : study.points) {
    for (size_t axis = 0; axis < point.size(); ++axis) {
      const std::optional<long double> number = as_number(point[axis]);
      ranks[axis].try_emplace(point[axis], !number, number.value_or(ranks[axis].size()));
    }
  }
  std::vector<Point> points = study.points;
  std::ranges::stable_sort(points, [&](const Point& left, const Point& right) {
    const size_t axis = std::ranges::mismatch(left, right).in1 - left.begin();
    return axis < left.size() && ranks[axis].at(left[axis]) < ranks[axis].at(right[axis]);
  });
  return points;
}

// The last column is the folder's.
std::vector<StudyTable::Row> without_folders(const StudyTable& table) {
  std::vector<StudyTable::Row> rows{table.heading};
  rows.insert(rows.end(), table.rows.begin(), table.rows.end());
  for (StudyTable::Row& row : rows) {
    row.pop_back();
  }
  return rows;
}

void append_csv(std::string& text, const StudyTable::Row& row) {
  for (const std::string& cell : row) {
    text += as_number(cell) ? cell : records::csv_field(cell);
    text += &cell == &row.back() ? '\n' : ',';
  }
}

}  // namespace

std::string status_of(const fs::path& results) {
  return fs::exists(results) ? cell_for(summary_in(results)["status"]) : "";
}

std::string reason_of(const fs::path& results) { return cell_for(summary_in(results)["reason"]); }

std::string verdict_of(const fs::path& results) { return cell_for(summary_in(results)["verdict"]); }

std::vector<std::string> warnings_of(const fs::path& results) {
  Json summary = summary_in(results);
  std::vector<std::string> warnings;
  for (const Json& warning : summary["warnings"]) {
    warnings.push_back(cell_for(warning));
  }
  return warnings;
}

bool is_done(const fs::path& results) {
  Json summary = summary_in(results);
  const Json& checks = summary["checks"];
  return summary["status"] == "completed" &&
         std::none_of(checks.begin(), checks.end(), [](const Json& check) { return check.contains("pending"); });
}

StudyTable tabulate(const Study& study, const fs::path& folder) {
  StudyTable table{.heading = study.keys, .keys = study.keys.size(), .metrics = study.metrics.size()};
  for (const auto& [name, place] : kColumns) {
    table.heading.emplace_back(name);
  }
  const std::vector<Point> points = in_order(study);
  const Verdicts verdicts(study, points, folder);
  const size_t verdict_column = table.keys + 1;
  table.failures = verdicts.failures();
  table.unjudged = verdicts.unjudged();
  table.open_shortfall = verdicts.open_shortfall();
  table.has_checks = verdicts.has_checks();
  if (table.has_checks) {
    table.heading.insert(table.heading.begin() + verdict_column, {"verdict", "failed_checks"});
  }
  for (const std::string& metric : study.metrics) {
    const bool is_taken =
        metric == kFolderColumn || metric == kMissedColumn || std::ranges::count(table.heading, metric) > 0;
    table.heading.push_back(is_taken ? "metrics." + metric : metric);
  }
  table.heading.insert(table.heading.end(), {kMissedColumn, kFolderColumn});
  for (const Point& point : points) {
    if (!fs::exists(folder / study.name_of(point))) {
      continue;
    }
    Json summary = summary_in(folder / study.name_of(point));
    if (summary["ended"] == true && !study.has_made(point, cell_for(summary["study_mark"]))) {
      summary = {{"status", "failed"}, {"verdict", "failed"}};
    }
    StudyTable::Row& row = table.rows.emplace_back(point);
    for (const auto& [name, place] : kColumns) {
      row.push_back(cell_for(summary[Json::json_pointer(place)], 6));
    }
    if (table.has_checks) {
      row.insert(row.begin() + verdict_column, {cell_for(summary["verdict"]), failed_checks(summary)});
    }
    const auto computed = sums_of(study, point, folder);
    for (const std::string& metric : study.metrics) {
      const Json& figure = summary["metrics"][metric];
      const auto kept = std::ranges::find_if(
          computed, [&](const auto& sum) { return sum.first == metric && figure == sum.second.figure; });
      row.push_back(kept != computed.end() ? rounded_cell_for(kept->second.as_decimals) : cell_for(figure));
    }
    row.push_back(count_missed_events(summary));
    row.push_back(study.name_of(point));
  }
  std::ranges::stable_sort(table.rows, {}, [&](const StudyTable::Row& row) {
    const bool has_failed = row[table.keys] == "failed" || (table.has_checks && row[verdict_column] == "failed");
    const bool is_inconclusive = table.has_checks && row[verdict_column] == "inconclusive";
    return std::tuple(!has_failed, !is_inconclusive, table.has_checks ? std::string_view(row[verdict_column + 1]) : "");
  });
  return table;
}

std::string aligned(const StudyTable& table) {
  const std::vector<StudyTable::Row> rows = without_folders(table);
  std::vector<size_t> widths(rows.front().size());
  for (const StudyTable::Row& row : rows) {
    std::ranges::transform(row, widths, widths.begin(),
                           [](const std::string& cell, size_t width) { return std::max(cell.size(), width); });
  }
  std::string text;
  for (const StudyTable::Row& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      text += fmt::format("{:>{}}{}", row[column], widths[column], column + 1 < row.size() ? "  " : "\n");
    }
  }
  return text;
}

fs::path write_tables(const Study& study, const StudyTable& table, const fs::path& folder) {
  // Two commands would each rename the other's unfinished files.
  const auto turn = FolderLock::take_turn(folder);
  std::string runs;
  append_csv(runs, table.heading);
  for (const StudyTable::Row& row : table.rows) {
    append_csv(runs, row);
  }
  write_file_durably(folder / "runs.csv", as_view(runs));
  if (study.varies_only_the_seed()) {
    std::string seeds;
    for (const StudyTable::Row& row : without_folders(table)) {
      append_csv(seeds, row);
    }
    write_file_durably(folder / "seeds.csv", as_view(seeds));
  }
  write_file_durably(folder / "junit.xml", as_view(Verdicts(study, in_order(study), folder).junit()));
  return report::write_study_report(table, folder);
}

}  // namespace simclock::study
