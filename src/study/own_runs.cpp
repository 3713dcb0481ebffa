#include "study/own_runs.h"

#include "cluster/results/kept_setup.h"
#include "cluster/results/results_folder.h"
#include "cluster/results/set_aside.h"
#include "cluster/store/disk.h"
#include "cluster/store/setup.h"
#include "records/store/manifest.h"

namespace simclock::study {
namespace {

namespace fs = std::filesystem;

// A summary has it only once the run has ended.
std::string mark_in(const fs::path& results, const cluster::Summary& summary) {
  if (summary.ended) {
    return summary.study_mark;
  }
  const fs::path file = records::records_folder(results) / cluster::kKeptSetupFile;
  const auto setup = cluster::decode_setup(cluster::read_if_there(file));
  return setup ? setup->scenario.study_mark : throw std::runtime_error(file.string() + " is missing or damaged");
}

}  // namespace

OwnRuns find_own_runs(const Study& study, const fs::path& folder) {
  std::map<std::string, std::string> marks;  // By folder.
  for (const Point& point : study.points) {
    marks[study.name_of(point)] = study.mark_of(point);
  }
  for (const WarmUp& warm_up : study.warm_ups) {
    if (!warm_up.points.empty()) {
      marks[study.name_of(warm_up)] = study.mark_of(warm_up.points.front());
    }
  }
  OwnRuns found;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    const auto mark = marks.find(cluster::before_it_was_set_aside(entry.path()).filename());
    std::optional<cluster::Summary> summary;
    try {
      summary = entry.is_directory() && !entry.is_symlink() ? cluster::ResultsFolder(entry).summary() : std::nullopt;
      if (!summary) {
        continue;
      }
      // The runs of a study without an id have no marks, and may have no setup.
      if (mark != marks.end() &&
          mark->second == (study.id.empty() ? summary->study_mark : mark_in(entry.path(), *summary))) {
        found.runs[entry] = *summary;
      } else {
        found.of_others.push_back(entry);
      }
    } catch (const std::runtime_error& error) {
      // The doubt ends once the user has discarded it by its own folder.
      if (mark != marks.end() && !(summary && summary->discarded)) {
        found.in_doubt[entry] = error.what();
      }
    }
  }
  std::ranges::sort(found.of_others);
  return found;
}

}  // namespace simclock::study
