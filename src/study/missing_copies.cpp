#include "study/missing_copies.h"

#include <fmt/format.h>

#include <set>

#include "cluster/coordinator/commands/existing_run.h"
#include "cluster/coordinator/driving/site.h"
#include "cluster/results/results_folder.h"
#include "records/analysis/text.h"

namespace simclock::study {
namespace {

bool is_any_host_silent(const std::string& cluster_file, const std::filesystem::path& results, const std::string& run) {
  cluster::Site site(cluster_file, results, 0, run);
  return !std::ranges::all_of(site.survey_run(), [](const cluster::Contact& each) { return each.channel != nullptr; });
}

}  // namespace

void make_missing_copies(const Study& study, const std::vector<Point>& points, const std::filesystem::path& folder,
                         const std::function<int()>& interrupts) {
  // Each of a thousand runs would wait for the same silent host.
  std::set<std::set<std::string>> hopeless;
  size_t passed_over = 0;
  for (auto point = points.begin(); point != points.end() && interrupts() == 0; ++point) {
    const cluster::Invocation invocation{.results = folder / study.name_of(*point),
                                         .observer = {[](const auto&, const auto&) {}, [](const auto&) {}},
                                         .interrupts = interrupts,
                                         .began = WallClock::now()};
    const auto report = [&](const std::runtime_error& error) {
      fmt::print(stderr, "simclock: the missing copies of {} cannot be made: {}\n", study.describe(*point),
                 records::harmless(error.what()));
    };
    const auto reaches = [&](uint64_t wanted) {
      try {
        const uint32_t copies = cluster::make_missing_copies(invocation).copies;
        fmt::print(stderr, "{}: saved on {} of {} hosts now\n", study.describe(*point), copies, wanted);
        return copies >= wanted;
      } catch (const std::runtime_error& error) {
        report(error);
        return false;
      }
    };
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
      if (summary->copies >= wanted) {
        continue;
      }
      if (hopeless.contains(hosts)) {
        ++passed_over;
      } else if (!reaches(wanted) && !hosts.empty() && is_any_host_silent(path, invocation.results, summary->run)) {
        hopeless.insert(hosts);
      }
    } catch (const std::runtime_error& error) {
      report(error);
    }
  }
  if (passed_over > 0) {
    fmt::print(stderr, "simclock: a host is silent, so the missing copies of {} more of the runs were not tried\n",
               passed_over);
  }
}

}  // namespace simclock::study
