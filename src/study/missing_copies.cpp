#include "study/missing_copies.h"

#include <fmt/format.h>

#include <set>

#include "cluster/coordinator/commands/existing_run.h"
#include "cluster/results/results_folder.h"
#include "records/analysis/text.h"

namespace simclock::study {

void make_missing_copies(const Study& study, const std::vector<Point>& points, const std::filesystem::path& folder,
                         const std::function<int()>& interrupts) {
  // Each of a thousand runs would wait for the same silent host.
  std::set<std::set<std::string>> hopeless;
  for (auto point = points.begin(); point != points.end() && interrupts() == 0; ++point) {
    const cluster::Invocation invocation{.results = folder / study.name_of(*point),
                                         .observer = {[](const auto&, const auto&) {}, [](const auto&) {}},
                                         .interrupts = interrupts,
                                         .began = WallClock::now()};
    try {
      const auto summary = cluster::ResultsFolder(invocation.results).summary();
      if (!summary || !summary->ended || summary->discarded || summary->hosts < 2 ||
          summary->copies >= scenario::kMostCopies) {
        continue;
      }
      const std::string path = cluster::cluster_file_for(invocation, *summary);
      const scenario::ClusterFile file = path.empty() ? scenario::ClusterFile{} : scenario::load_cluster_file(path);
      const uint64_t wanted = std::min<uint64_t>(summary->hosts, file.copies.value_or(scenario::kLeastCopies));
      std::set<std::string> hosts;
      std::ranges::transform(file.hosts, std::inserter(hosts, hosts.end()), &scenario::HostAddress::text);
      if (summary->copies >= wanted || (!hosts.empty() && !hopeless.insert(hosts).second)) {
        continue;
      }
      const uint32_t copies = cluster::make_missing_copies(invocation).copies;
      copies >= wanted ? void(hopeless.erase(hosts)) : void();
      fmt::print(stderr, "{}: saved on {} of {} hosts now\n", study.describe(*point), copies, wanted);
    } catch (const std::runtime_error& error) {
      fmt::print(stderr, "simclock: the missing copies of {} cannot be made: {}\n", study.describe(*point),
                 records::harmless(error.what()));
    }
  }
}

}  // namespace simclock::study
