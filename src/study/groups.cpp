#include "study/groups.h"

#include <fmt/format.h>

#include <charconv>
#include <cmath>

namespace simclock::study {
namespace {

using report::Estimate;
using report::StudyGroup;
using report::StudyTable;

std::vector<std::string> without_seeds(const StudyTable& table, const std::vector<std::string>& cells) {
  std::vector<std::string> kept;
  for (size_t key = 0; key < table.keys; ++key) {
    if (table.heading[key] != kSeedKey && table.heading[key] != "fault_seed") {
      kept.push_back(cells[key]);
    }
  }
  return kept;
}

Estimate estimate_column(const StudyTable& table, const std::vector<size_t>& rows, size_t column) {
  std::vector<long double> figures;
  for (const size_t row : rows) {
    const std::string& cell = table.rows[row][column];
    long double figure = 0;
    if (const auto [end, error] = std::from_chars(cell.data(), cell.data() + cell.size(), figure);
        error == std::errc{} && end == cell.data() + cell.size()) {
      figures.push_back(figure);
    }
  }
  return report::estimate_mean(figures);
}

// The margin has two digits, and the mean ends at the same place.
std::string for_people(const Estimate& estimate, size_t runs) {
  if (estimate.samples == 0) {
    return "none";
  }
  const std::string share = estimate.samples < runs ? fmt::format(" ({} of {})", estimate.samples, runs) : "";
  if (estimate.margin.value_or(0) == 0) {
    return fmt::format("{:.12g}{}{}", estimate.mean, estimate.margin ? " +- 0" : "", share);
  }
  const int decimals = std::max(1 - static_cast<int>(std::floor(std::log10(*estimate.margin))), 0);
  return fmt::format("{:.{}f} +- {:.{}f}{}", estimate.mean, decimals, *estimate.margin, decimals, share);
}

}  // namespace

std::vector<StudyGroup> group_runs(const StudyTable& table, const std::vector<Point>& points) {
  std::map<Point, size_t> row_of;
  for (size_t row = 0; row < table.rows.size(); ++row) {
    row_of[Point(table.rows[row].begin(), table.rows[row].begin() + static_cast<ptrdiff_t>(table.keys))] = row;
  }
  std::map<std::vector<std::string>, size_t> ranks;
  std::map<std::pair<size_t, bool>, StudyGroup> by_rank;
  for (const Point& point : points) {
    const std::vector<std::string> values = without_seeds(table, point);
    const size_t rank = ranks.try_emplace(values, ranks.size()).first->second;
    const auto row = row_of.find(point);
    if (row == row_of.end()) {
      continue;
    }
    const StudyTable::Row& cells = table.rows[row->second];
    const bool has_completed = cells[table.keys] == "completed";
    const std::string& missed = cells[table.missed_column()];
    const bool missed_an_event = has_completed && !missed.empty() && missed != "0";
    StudyGroup& group = by_rank.try_emplace({rank, missed_an_event}, StudyGroup{values, missed_an_event}).first->second;
    ++group.runs;
    if (has_completed) {
      group.completed.push_back(row->second);
    }
  }
  std::vector<StudyGroup> groups;
  for (auto& [rank, group] : by_rank) {
    for (size_t column = table.first_figure_column(); column < table.missed_column(); ++column) {
      if (column != table.digest_column()) {
        group.estimates[column] = estimate_column(table, group.completed, column);
      }
    }
    groups.push_back(std::move(group));
  }
  return groups;
}

std::vector<StudyTable::Row> rows_of_groups(const StudyTable& table) {
  std::vector<StudyTable::Row> rows{without_seeds(table, table.heading)};
  rows.front().insert(rows.front().end(), {"runs", "completed", "missed_an_event"});
  for (size_t column = table.first_metric_column(); column < table.missed_column(); ++column) {
    for (const char* part : {"_mean", "_low", "_high", "_runs"}) {
      rows.front().push_back(table.heading[column] + part);
    }
  }
  for (const StudyGroup& group : table.groups) {
    StudyTable::Row& row = rows.emplace_back(group.values);
    row.insert(row.end(),
               {std::to_string(group.runs), std::to_string(group.completed.size()), group.missed_an_event ? "1" : "0"});
    for (size_t column = table.first_metric_column(); column < table.missed_column(); ++column) {
      const auto& [samples, mean, margin] = group.estimates.at(column);
      row.insert(row.end(), {samples > 0 ? fmt::to_string(mean) : "", margin ? fmt::to_string(mean - *margin) : "",
                             margin ? fmt::to_string(mean + *margin) : "", std::to_string(samples)});
    }
  }
  return rows;
}

std::vector<StudyTable::Row> rows_of_means(const StudyTable& table) {
  std::vector<StudyTable::Row> rows{without_seeds(table, table.heading)};
  rows.front().emplace_back("runs");
  const auto first_metric = table.heading.begin() + static_cast<ptrdiff_t>(table.first_metric_column());
  std::copy_n(first_metric, table.metrics, std::back_inserter(rows.front()));
  bool has_interval = false;
  for (const StudyGroup& group : table.groups) {
    StudyTable::Row& row = rows.emplace_back(group.values);
    row.push_back(fmt::format("{}{}", group.runs, group.missed_an_event ? " that missed an event" : ""));
    for (size_t column = table.first_metric_column(); column < table.missed_column(); ++column) {
      row.push_back(for_people(group.estimates.at(column), group.runs));
      has_interval |= group.estimates.at(column).margin.has_value();
    }
  }
  return has_interval ? rows : std::vector<StudyTable::Row>{};
}

}  // namespace simclock::study
