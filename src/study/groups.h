#pragma once

// A study's means over its seeds.

#include <string>
#include <vector>

#include "report/study_report.h"
#include "study/axis.h"

namespace simclock::study {

// `points` gives the order of the groups, and of the runs in each.
std::vector<report::StudyGroup> group_runs(const report::StudyTable& table, const std::vector<Point>& points);

// groups.csv, from its heading on.
std::vector<report::StudyTable::Row> rows_of_groups(const report::StudyTable& table);

// The same, rounded for people. It is empty unless some metric has an interval.
std::vector<report::StudyTable::Row> rows_of_means(const report::StudyTable& table);

}  // namespace simclock::study
