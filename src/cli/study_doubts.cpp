#include "cli/study_doubts.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "base/anchored.h"
#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/on_exit.h"
#include "cli/completed_runs.h"
#include "cli/options.h"
#include "cli/study_commands.h"
#include "scenario/limits.h"
#include "study/inputs.h"

namespace simclock::cli {
namespace {

namespace fs = std::filesystem;
using study::Point;
using study::Study;

ScenarioOptions options_of(const Study& study, const Point& point) {
  std::vector<std::string> words = study.scenario_arguments;
  std::ranges::copy(study.flags_for(point), std::back_inserter(words));
  words.push_back(study.scenario_file);
  std::ranges::reverse(words);  // As CLI11 takes them.
  ScenarioOptions options;
  CLI::App command;
  add_scenario_options(command, options);
  command.parse(words);
  return options;
}

// Only loading the scenario tells what its variables and names stand for now.
std::optional<fs::path> find_changed_in_scenario(const Study& study, const fs::path& folder) {
  const auto here = FileDescriptor::open(".", O_PATH);
  const OnExit go_back([&] { std::ignore = fchdir(here.get()); });
  std::error_code gone;
  fs::current_path(fs::is_directory(study.working_folder, gone) ? study.working_folder : "/");
  const study::InputBook book(folder, study.scenario_file);
  auto point = study.points.begin();
  return book.compare([&]() -> std::optional<study::Inputs> {
    if (point == study.points.end()) {
      return std::nullopt;
    }
    const scenario::InputLog log = input_log_for(folder);
    std::ignore = options_of(study, *point++).load({.hosts = scenario::kMaxHosts});
    return book.describe(log.read(), {});
  });
}

std::optional<std::string> find_changed_input(const Study& study, const fs::path& folder) try {
  std::optional<fs::path> changed = find_changed_in_scenario(study, fs::absolute(folder));
  if (!changed) {
    changed = study::InputBook(folder, study.scenario_file).find_changed_on_hosts(study);
  }
  if (!changed) {
    return std::nullopt;
  }
  return fmt::format("{} has changed since the study began, so its verdicts no longer hold", changed->string());
} catch (const std::runtime_error& error) {
  return fmt::format("its inputs are not known to be as they were, so its verdicts may not hold: {}", error.what());
}

}  // namespace

std::optional<std::string> find_doubt(const Study& study, const std::vector<Point>& made, const fs::path& folder) try {
  const std::set<Point> own(made.begin(), made.end());
  for (const Point& point : study.points) {
    if (!own.contains(point)) {
      require_results_of_completed_run(folder / study.name_of(point));
    }
  }
  return find_changed_input(study, folder);
} catch (const std::runtime_error& error) {
  return error.what();
}

void require_same_checkers(const Study& study, const fs::path& folder) try {
  study::InputBook(folder, study.scenario_file).require_same_checkers();
} catch (const InputError& error) {
  throw std::runtime_error(fmt::format("its runs cannot be judged again: {}", error.what()));
}

void keep_doubt(const std::optional<std::string>& doubt, const fs::path& folder) {
  if (doubt) {
    write_file_durably(folder / study::kDoubtFile, as_view(*doubt + '\n'));
  } else {
    anchored::remove(folder / study::kDoubtFile);
  }
}

}  // namespace simclock::cli
