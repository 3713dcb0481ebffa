#include "cli/study_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "cluster/agent/machine.h"
#include "cluster/coordinator/commands.h"

namespace simclock::cli {
namespace {

using Json = nlohmann::json;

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

std::string cell_for(const Json& value) {
  if (value.is_number_float()) {
    return fmt::format("{:.6g}", value.get<double>());
  }
  return value.is_string() ? value.get<std::string>() : value.is_null() ? "" : value.dump();
}

}  // namespace

std::filesystem::path folder_of_seed(const std::filesystem::path& study, uint64_t seed) {
  return study / fmt::format("seed-{}", seed);
}

StudyTable::StudyTable() : build_(cluster::build_text(cluster::build_id())) {}

std::string StudyTable::add(uint64_t seed, const std::filesystem::path& results) {
  Json summary = Json::parse(std::ifstream(results / "summary.json"), nullptr, false);
  if (summary.is_object() && summary["build"] != build_) {
    throw InputError(
        fmt::format("{} was run by another build of simclock, so it cannot share a table with this one's seeds; choose "
                    "another --out",
                    results.string()));
  }
  // A run whose process has gone without saying how it ended has failed.
  if (!summary.is_object() || summary["status"] == "running") {
    summary = {{"status", "failed"}};
  }
  Row row{std::to_string(seed)};
  for (const auto& [name, place] : kColumns) {
    row.push_back(cell_for(summary[Json::json_pointer(place)]));
  }
  rows_[seed] = row;
  return row[1];
}

void StudyTable::add_earlier(const std::filesystem::path& study) {
  for (const std::filesystem::path& folder : std::filesystem::directory_iterator(study)) {
    const std::string name = folder.filename();
    const uint64_t seed = std::strtoull(name.c_str() + name.find('-') + 1, nullptr, 10);
    if (folder == folder_of_seed(study, seed)) {
      add(seed, folder);
    }
  }
}

std::vector<StudyTable::Row> StudyTable::with_heading() const {
  std::vector<Row> rows{{"seed"}};
  for (const auto& [name, place] : kColumns) {
    rows.front().emplace_back(name);
  }
  std::ranges::transform(rows_, std::back_inserter(rows), [](const auto& row) { return row.second; });
  return rows;
}

std::string StudyTable::aligned() const {
  const std::vector<Row> rows = with_heading();
  std::vector<size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    std::ranges::transform(row, widths, widths.begin(),
                           [](const std::string& cell, size_t width) { return std::max(cell.size(), width); });
  }
  std::string text;
  for (const Row& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      text += fmt::format("{:>{}}{}", row[column], widths[column], column + 1 < row.size() ? "  " : "\n");
    }
  }
  return text;
}

std::string StudyTable::csv() const {
  std::string text;
  for (const Row& row : with_heading()) {
    text += fmt::format("{}\n", fmt::join(row, ","));
  }
  return text;
}

}  // namespace simclock::cli
