#include <fcntl.h>
#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cmath>

#include "base/child_process.h"
#include "calibration/calibration.h"
#include "calibration/work_folder.h"
#include "calibration/workloads.h"
#include "cli/commands.h"
#include "scenario/profile_file.h"

namespace simclock::cli {
namespace {

namespace fs = std::filesystem;
using calibration::WorkloadTime;

constexpr std::string_view kScenario = R"(duration: 1h
trace: off
guests:
  guest: {run: ./simclock calibrate --workloads, cpu: {model: modelled, profile: profile.yaml}}
)";

std::vector<WorkloadTime> time_workloads_in_a_guest(const scenario::Profile& profile) {
  const calibration::WorkFolder folder;
  const fs::path self = fs::read_symlink("/proc/self/exe");
  fs::create_symlink(self, folder.path() / "simclock");
  replace_file(folder.path() / "profile.yaml", as_view(scenario::format_profile(profile)));
  replace_file(folder.path() / "workloads.yaml", as_view(kScenario));
  const auto log = FileDescriptor::open(folder.path() / "log", O_CREAT | O_WRONLY);
  const pid_t run = start_child({.arguments = {self, "run", "workloads.yaml", "--cores", "1", "--out", "results"},
                                 .descriptors = {STDIN_FILENO, log.get(), log.get()},
                                 .folder = folder.path()});
  if (int status = 0; waitpid(run, &status, 0) != run || status != 0) {
    throw std::runtime_error("the workloads did not run as a guest:\n" + read_file(folder.path() / "log"));
  }
  return calibration::parse_times(read_file(folder.path() / "results/guests/guest/stdout"));
}

// An instruction's price is in cycles of a reference core, and this core may do more or less in each of its own.
std::string fit_cycle(scenario::Profile& profile) {
  std::vector<WorkloadTime> native = calibration::time_workloads();
  const std::vector<WorkloadTime> modelled = time_workloads_in_a_guest(profile);
  const std::vector<WorkloadTime> again = calibration::time_workloads();
  std::vector<double> ratios;
  double factor = 1;
  for (size_t index = 0; index < native.size(); ++index) {
    const std::chrono::duration<double> least = std::min(native[index].time, again[index].time);
    factor *= std::pow(ratios.emplace_back(least / modelled.at(index).time), 1.0 / static_cast<double>(native.size()));
  }
  std::string notes = fmt::format(
      "# The clock runs at {:.2f} GHz. With the fitted cycle, a guest's time over the native time is about:\n",
      std::chrono::duration<double>(1ns) / profile.cycle);
  for (size_t index = 0; index < native.size(); ++index) {
    notes += fmt::format("#   {:.2f} for {}\n", factor / ratios[index], native[index].name);
  }
  profile.cycle = std::chrono::ceil<scenario::Picoseconds>(profile.cycle * factor);
  return notes;
}

void calibrate() {
  scenario::Profile profile = calibration::measure_machine();
  const std::string notes = fit_cycle(profile);
  fmt::print("# Made by simclock " SIMCLOCK_VERSION " calibrate. Use it with `cpu: {{profile: FILE}}`.\n{}{}", notes,
             scenario::format_profile(profile));
}

}  // namespace

void add_calibrate_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("calibrate", "Measure this machine, and print a profile for cpu.profile");
  // Gains the workloads' times in place of a profile. It is off and hidden, since only the calibration's own guest
  // turns it on. There is no gain to measure. See journal/decisions/machine/pricing-instructions.md.
  const CLI::Option* workloads = command->add_flag("--workloads")->group("");
  command->callback([workloads] {
    if (*workloads) {
      fmt::print("{}", calibration::format_times(calibration::time_workloads()));
    } else {
      calibrate();
    }
  });
}

}  // namespace simclock::cli
