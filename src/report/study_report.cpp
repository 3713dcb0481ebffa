#include "report/study_report.h"

#include "report/page_file.h"

namespace simclock::report {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StudyFailure::Run, name, folder, detail, command)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StudyFailure, title, detail, runs, is_inconclusive)

std::filesystem::path write_study_report(const StudyTable& table, const std::filesystem::path& folder) {
  constexpr const char* kPage =
#include "report/study_page.inc"
      ;
  return write_page(kPage, folder,
                    {{"name", std::filesystem::canonical(folder).filename().string()},
                     {"heading", table.heading},
                     {"keys", table.keys},
                     {"metrics", table.metrics},
                     {"unjudged", table.unjudged},
                     {"has_checks", table.has_checks},
                     {"failures", table.failures},
                     {"rows", table.rows}});
}

}  // namespace simclock::report
