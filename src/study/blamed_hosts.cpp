#include "study/blamed_hosts.h"

#include "base/anchored.h"
#include "base/file_descriptor.h"
#include "cluster/store/disk.h"

namespace simclock::study {
namespace {

// A run that is refused leaves no folder.
std::filesystem::path blame_file_of(const std::filesystem::path& results) { return results.string() + ".refused.json"; }

}  // namespace

void note_blamed_hosts(const std::filesystem::path& results, const cluster::ProblemsByAddress& problems) {
  replace_file(blame_file_of(results), as_view(cluster::to_json_text(problems)));
}

cluster::ProblemsByAddress take_blamed_hosts(const std::filesystem::path& results) {
  const std::filesystem::path file = blame_file_of(results);
  const std::string text = cluster::read_if_there(file);
  anchored::remove(file);
  return text.empty() ? cluster::ProblemsByAddress{} : cluster::from_json_text<cluster::ProblemsByAddress>(text, file);
}

}  // namespace simclock::study
