#include "study/study.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/hash.h"

namespace simclock::study {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WarmUp, until_ns, points)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Study, build, working_folder, arguments, scenario_arguments, inputs, keys, metrics,
                                   points, warm_ups, guests, local_hosts, cores, cluster_file, needs_whole_cluster)

namespace {

namespace fs = std::filesystem;

constexpr const char* kFileName = "study.json";
constexpr const char* kCannotJoin = "so these runs cannot join its table; choose another --out";

// The files may have moved since.
std::set<uint64_t> contents_of(const Study& study) {
  std::set<uint64_t> hashes;
  for (const auto& [path, hash] : study.inputs) {
    hashes.insert(hash);
  }
  return hashes;
}

std::string difference_between(const Study& earlier, const Study& later) {
  if (earlier.keys != later.keys) {
    return fmt::format("varies {}", fmt::join(earlier.keys, " and "));
  }
  if (earlier.scenario_arguments != later.scenario_arguments) {
    return fmt::format("was run with other settings ({})", fmt::join(earlier.scenario_arguments, " "));
  }
  return contents_of(earlier) != contents_of(later) ? "was run from another scenario, or with other files" : "";
}

}  // namespace

std::optional<Study> Study::read(const fs::path& folder) {
  if (!fs::exists(folder / kFileName)) {
    return std::nullopt;
  }
  try {
    auto json = nlohmann::json::parse(read_file(folder / kFileName));
    json.emplace("warm_ups", nlohmann::json::array());
    auto study = json.get<Study>();
    const auto misfits = [&](const Point& point) { return point.size() != study.keys.size(); };
    if (std::ranges::any_of(study.points, misfits) || std::ranges::any_of(study.warm_ups, [&](const WarmUp& each) {
          return std::ranges::any_of(each.points, misfits);
        })) {
      throw InputError(fmt::format("{} is damaged: its points do not fit its keys", (folder / kFileName).string()));
    }
    return study;
  } catch (const nlohmann::json::exception& error) {
    throw InputError(fmt::format("{} is damaged: {}", (folder / kFileName).string(), error.what()));
  }
}

void Study::write(const fs::path& folder) const {
  try {
    write_file_durably(folder / kFileName, as_view(nlohmann::json(*this).dump() + '\n'));
  } catch (const nlohmann::json::type_error&) {
    throw InputError("a study's flags and file names must be UTF-8");
  }
}

void Study::join(const fs::path& folder) {
  for (const Point& point : points) {
    if (const fs::path run = folder / name_of(point); fs::exists(run)) {
      throw InputError(fmt::format("{} already holds a run; `simclock resume` goes on with a study", run.string()));
    }
  }
  for (const fs::path& run : fs::directory_iterator(folder)) {
    auto summary = nlohmann::json::parse(std::ifstream(run / "summary.json"), nullptr, false);
    if (summary.is_object() && summary["build"] != build) {
      throw InputError(fmt::format("{} was run by another build of simclock, {}", run.string(), kCannotJoin));
    }
  }
  const std::optional<Study> earlier = read(folder);
  const std::string difference = earlier ? difference_between(*earlier, *this) : "";
  if (!difference.empty()) {
    throw InputError(fmt::format("the study in {} {}, {}", folder.string(), difference, kCannotJoin));
  }
  if (earlier) {
    const std::set<Point> known(earlier->points.begin(), earlier->points.end());
    std::erase_if(points, [&](const Point& point) { return known.contains(point); });
    warm_ups.insert(warm_ups.begin(), earlier->warm_ups.begin(), earlier->warm_ups.end());
    points.insert(points.begin(), earlier->points.begin(), earlier->points.end());
  }
}

std::string Study::describe(const Point& point) const {
  std::vector<std::string> parts;
  parts.reserve(keys.size());
  for (size_t axis = 0; axis < keys.size(); ++axis) {
    parts.push_back(keys[axis] + (varies_only_the_seed() ? " " : "=") + point[axis]);
  }
  return fmt::format("{}", fmt::join(parts, " "));
}

uint64_t hash_of_input(const fs::path& file) {
  const auto input = FileDescriptor::open(file, O_RDONLY);
  Bytes block(1 << 18);
  uint64_t hash = 0;
  while (const size_t size = input.read_fully(block)) {
    hash = hash64({block.data(), size}, hash);
  }
  return hash;
}

}  // namespace simclock::study
