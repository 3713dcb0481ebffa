#include "study/study.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>
#include <random>
#include <set>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/folder_lock.h"
#include "base/folders.h"
#include "study/inputs.h"

namespace simclock::study {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(WarmUp, until_ns, points, after_cues_ns)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Batch, points, host_arguments, guests, local_hosts, cores, jobs, cluster_file,
                                   needs_whole_cluster)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Study, id, build, working_folder, arguments, scenario_arguments, scenario_file,
                                   way_to_scenario, keys, metrics, points, warm_ups, epoch_seconds, checker_folders,
                                   names_may_clash, earlier_batches, host_arguments, guests, local_hosts, cores, jobs,
                                   cluster_file, needs_whole_cluster)

namespace {

namespace fs = std::filesystem;

constexpr const char* kCannotJoin = "so these runs cannot join its table; choose another --out";

bool is_there(const fs::path& path) { return fs::exists(fs::symlink_status(path)); }

void require_free(const fs::path& path) {
  if (is_there(path)) {
    throw InputError(
        fmt::format("{} is there already, and the study would replace it; choose another --out", path.string()));
  }
}

std::string difference_between(const Study& earlier, const Study& later) {
  if (earlier.keys != later.keys) {
    return fmt::format("varies {}", fmt::join(earlier.keys, " and "));
  }
  if (earlier.scenario_arguments != later.scenario_arguments) {
    return fmt::format("was run with other settings ({})", fmt::join(earlier.scenario_arguments, " "));
  }
  return "";
}

auto hosting_of(auto& batch) {
  return std::tie(batch.host_arguments, batch.guests, batch.local_hosts, batch.cores, batch.jobs, batch.cluster_file,
                  batch.needs_whole_cluster);
}

// Removes and returns those that are among `others`.
std::vector<Point> take_common(std::vector<Point>& points, const std::vector<Point>& others) {
  const std::set<Point> known(others.begin(), others.end());
  const auto common =
      std::stable_partition(points.begin(), points.end(), [&](const Point& point) { return !known.contains(point); });
  std::vector<Point> taken(common, points.end());
  points.erase(common, points.end());
  return taken;
}

// A run that is asked for again takes the later flags.
std::vector<Batch> batches_left_by(const Study& earlier, const Study& later) {
  std::vector<Point> left = earlier.points;
  take_common(left, later.points);
  std::vector<Batch> batches;
  for (Study& part : earlier.by_command(std::move(left))) {
    if (!part.points.empty() && hosting_of(part) != hosting_of(later)) {
      hosting_of(batches.emplace_back(Batch{.points = std::move(part.points)})) = hosting_of(part);
    }
  }
  return batches;
}

}  // namespace

std::optional<Study> Study::read(const fs::path& folder) {
  if (!fs::exists(folder / kStudyFile)) {
    return std::nullopt;
  }
  try {
    auto json = nlohmann::json::parse(read_file(folder / kStudyFile));
    json.emplace("warm_ups", nlohmann::json::array());
    json.emplace("scenario_file", "");
    json.emplace("way_to_scenario", "");
    json.emplace("earlier_batches", nlohmann::json::array());
    json.emplace("host_arguments", nlohmann::json::array());
    json.emplace("id", "");
    json.emplace("jobs", 0);
    for (nlohmann::json& batch : json["earlier_batches"]) {
      batch.emplace("jobs", 0);
    }
    json.emplace("epoch_seconds", 0);
    json.emplace("checker_folders", nlohmann::json::array());
    json.emplace("names_may_clash", true);
    auto study = json.get<Study>();
    const auto misfits = [&](const Point& point) { return point.size() != study.keys.size(); };
    if (std::ranges::any_of(study.points, misfits) || std::ranges::any_of(study.warm_ups, [&](const WarmUp& each) {
          return std::ranges::any_of(each.points, misfits);
        })) {
      throw InputError(fmt::format("{} is damaged: its points do not fit its keys", (folder / kStudyFile).string()));
    }
    return study;
  } catch (const nlohmann::json::exception& error) {
    throw InputError(fmt::format("{} is damaged: {}", (folder / kStudyFile).string(), error.what()));
  }
}

void Study::write(const fs::path& folder) const {
  try {
    write_file_durably(folder / kStudyFile, as_view(nlohmann::json(*this).dump() + '\n'));
  } catch (const nlohmann::json::type_error&) {
    throw InputError("a study's flags and file names must be UTF-8");
  }
}

std::string draw_study_id() {
  std::random_device source;
  return fmt::format("{:08x}{:08x}", source(), source());
}

void Study::join(const fs::path& folder) {
  for (const Point& point : points) {
    if (const fs::path run = folder / name_of(point);
        is_there(run) && !(fs::is_directory(fs::symlink_status(run)) && holds_nothing(run))) {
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
  if (!earlier) {
    for (const char* name : {"runs.csv", "report.html", "junit.xml", kInputsFile, kDoubtFile, kWatchedFile}) {
      require_free(folder / name);
    }
  }
  if (!earlier && varies_only_the_seed()) {
    require_free(folder / "seeds.csv");
  }
  const std::set<Point> known = earlier ? std::set(earlier->points.begin(), earlier->points.end()) : std::set<Point>{};
  for (const WarmUp& warm_up : warm_ups) {
    if (!known.contains(warm_up.points.front())) {
      require_free(folder / name_of(warm_up));
    }
  }
  if (earlier) {
    id = earlier->id;
    epoch_seconds = earlier->epoch_seconds;
    earlier_batches = batches_left_by(*earlier, *this);
    std::erase_if(metrics, [&](const std::string& name) { return std::ranges::count(earlier->metrics, name) > 0; });
    metrics.insert(metrics.begin(), earlier->metrics.begin(), earlier->metrics.end());
    checker_folders.insert(earlier->checker_folders.begin(), earlier->checker_folders.end());
  }
  std::erase_if(points, [&](const Point& point) { return known.contains(point); });
  for (const Point& point : points) {
    require_free(log_of(folder / name_of(point)));
    require_free(cluster_file_of(folder / name_of(point)));
  }
  if (earlier) {
    warm_ups.insert(warm_ups.begin(), earlier->warm_ups.begin(), earlier->warm_ups.end());
    points.insert(points.begin(), earlier->points.begin(), earlier->points.end());
  }
}

void Study::follow_move(const fs::path& folder) {
  std::error_code unreachable;
  const fs::path moved = without_dots(without_dots(folder) / way_to_scenario);
  if (way_to_scenario.empty() || fs::exists(scenario_file, unreachable) || !fs::is_regular_file(moved, unreachable)) {
    return;
  }
  const fs::path old_home = without_dots(scenario_file).parent_path();
  const auto follow = [&](std::string& path) {
    if (!path.empty() && !fs::exists(path, unreachable)) {
      const fs::path now = without_dots(moved.parent_path() / without_dots(path).lexically_relative(old_home));
      path = fs::exists(now, unreachable) ? now.string() : path;
    }
  };
  follow(working_folder);
  follow(cluster_file);
  for (Batch& batch : earlier_batches) {
    follow(batch.cluster_file);
  }
  scenario_file = moved;
  arguments = scenario_arguments;
  arguments.insert(arguments.begin(), scenario_file);
}

std::string Study::with_whole_path(const std::string& flag) const {
  const size_t value = flag.find('=') + 1;
  const bool is_path =
      flag.starts_with("--images=") || flag.starts_with("--template-directory=") || flag.starts_with("--from=");
  return is_path ? flag.substr(0, value) + without_dots(fs::path(working_folder) / flag.substr(value)).string() : flag;
}

void Study::leave_lost_working_folder() {
  if (std::error_code gone; fs::is_directory(working_folder, gone)) {
    return;
  }
  const auto make_whole = [this](std::vector<std::string>& flags) {
    std::ranges::transform(flags, flags.begin(), std::bind_front(&Study::with_whole_path, this));
  };
  const auto settle = [&](auto& batch) {
    make_whole(batch.host_arguments);
    batch.cluster_file = batch.cluster_file.empty() ? "" : without_dots(batch.cluster_file);
  };
  settle(*this);
  std::ranges::for_each(earlier_batches, settle);
  make_whole(scenario_arguments);
  arguments = scenario_arguments;
  arguments.insert(arguments.begin(), scenario_file);
}

std::vector<Study> Study::by_command(std::vector<Point> wanted) const {
  std::vector<Study> parts;
  for (const Batch& batch : earlier_batches) {
    if (std::vector<Point> own = take_common(wanted, batch.points); !own.empty()) {
      parts.emplace_back(*this).points = std::move(own);
      hosting_of(parts.back()) = hosting_of(batch);
    }
  }
  if (!wanted.empty() || parts.empty()) {
    parts.emplace_back(*this).points = std::move(wanted);
  }
  return parts;
}

std::string Study::name_of(const WarmUp& warm_up) const {
  return "warm-up." + (warm_up.points.empty() ? "" : name_of(warm_up.points.front()));
}

bool Study::has_begun_in(const fs::path& folder) const {
  return std::ranges::any_of(points, [&](const Point& point) { return is_there(folder / name_of(point)); });
}

std::vector<std::string> Study::flags_for(const Point& point) const {
  std::vector<std::string> flags;
  flags.reserve(keys.size());
  for (size_t axis = 0; axis < keys.size(); ++axis) {
    flags.push_back(keys[axis] == kSeedKey ? "--seed=" + point[axis]
                                           : fmt::format("--set={}={}", keys[axis], point[axis]));
  }
  return flags;
}

bool Study::goes_on_from_a_state() const {
  return std::ranges::any_of(host_arguments, [](const std::string& flag) { return flag.starts_with("--from="); });
}

std::string Study::describe(const Point& point) const {
  std::vector<std::string> parts;
  parts.reserve(keys.size());
  for (size_t axis = 0; axis < keys.size(); ++axis) {
    parts.push_back(keys[axis] + (varies_only_the_seed() ? " " : "=") + point[axis]);
  }
  return fmt::format("{}", fmt::join(parts, " "));
}

}  // namespace simclock::study
