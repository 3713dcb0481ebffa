#include "report/study_report.h"

#include "report/metric_charts.h"
#include "report/page_file.h"
#include "report/shared_faults.h"

namespace simclock::report {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StudyFailure::Run, name, folder, detail, command)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StudyFailure, title, detail, runs, is_inconclusive)

void to_json(nlohmann::json& json, const StudyGroup& group) {
  json = {{"values", group.values},
          {"missed_an_event", group.missed_an_event},
          {"completed", group.completed},
          {"estimates", nlohmann::json::object()}};
  for (const auto& [column, estimate] : group.estimates) {
    if (estimate.samples > 0) {
      json["estimates"][std::to_string(column)] = {
          {"mean", estimate.mean}, {"margin", estimate.margin ? nlohmann::json(*estimate.margin) : nlohmann::json()}};
    }
  }
}

std::filesystem::path write_study_report(const StudyTable& table, const std::filesystem::path& folder,
                                         const std::filesystem::path& out) {
  constexpr const char* kPage =
#include "report/study_page.inc"
      ;
  return write_page(kPage, out,
                    {{"name", std::filesystem::canonical(folder).filename().string()},
                     {"heading", table.heading},
                     {"keys", table.keys},
                     {"metrics", table.metrics},
                     {"unjudged", table.unjudged},
                     {"has_checks", table.has_checks},
                     {"failures", table.failures},
                     {"shared", shared_faults(table, folder)},
                     {"groups", table.groups},
                     {"over_time", metric_charts(table, folder)},
                     {"rows", table.rows}});
}

}  // namespace simclock::report
