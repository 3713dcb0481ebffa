#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "base/error.h"
#include "cli/commands.h"
#include "cli/run_display.h"
#include "cli/study_commands.h"
#include "cluster/results/results_folder.h"
#include "records/analysis/summary.h"
#include "records/analysis/text.h"
#include "scenario/units.h"

namespace simclock::cli {
namespace {

// A few seconds of lines.
constexpr uint64_t kRecentBytes = 32 << 10;
// About a minute of them.
constexpr uint64_t kBytesForAPace = 256 << 10;

void print_holdups(const std::vector<cluster::ProgressLine>& recent) {
  std::map<std::string, size_t> lines_by_holder;
  for (const cluster::ProgressLine& line : recent) {
    if (!line.held_by_host.empty()) {
      ++lines_by_holder[line.held_by_guest.empty() ? line.held_by_host
                                                   : line.held_by_guest + " on " + line.held_by_host];
    }
  }
  if (!lines_by_holder.empty()) {
    const auto& [holder, lines] =
        *std::ranges::max_element(lines_by_holder, {}, [](const auto& each) { return each.second; });
    fmt::print("The clock has been held back most by {}: {}% of the last {:.1f} s.\n", holder,
               100 * lines / recent.size(), recent.back().wall_seconds - recent.front().wall_seconds);
  }
}

std::string list_shares(const cluster::WallTimeUse::Seconds& seconds, double total, size_t most) {
  std::vector<std::string> items;
  for (const auto& [name, part] : cluster::largest_of(seconds, most)) {
    if (items.empty() || part >= total / 100) {
      items.push_back(fmt::format("{} {:.0f}%", records::harmless(name), 100 * part / total));
    }
  }
  return fmt::format("{}", fmt::join(items, ", "));
}

void print_wall_time(const cluster::WallTimeUse& use, std::string_view which) {
  constexpr size_t kMostGuests = 5;
  if (use.total() > 0) {
    fmt::print("{} {:.1f} s of wall time went to: {}.\n", which, use.total(),
               list_shares(use.by_cause, use.total(), use.by_cause.size()));
  }
  if (use.total() > 0 && !use.by_guest.empty()) {
    fmt::print("The guests that took most of it: {}.\n", list_shares(use.by_guest, use.total(), kMostGuests));
  }
}

void print_cost_of_round_trips(const cluster::WallTimeUse& use) {
  constexpr double kWorthSaying = 0.1;
  constexpr double kMostThatIsMeasurable = 0.99;
  const auto waiting = use.by_cause.find(cluster::cause_name(Task::kOtherHosts));
  if (waiting != use.by_cause.end() && waiting->second > kWorthSaying * use.total()) {
    fmt::print("The round trips between hosts make it about {:.1f} times as slow as their work alone would.\n",
               1 / (1 - std::min(waiting->second / use.total(), kMostThatIsMeasurable)));
  }
}

void print_time_left(const std::vector<cluster::ProgressLine>& lines, const cluster::Summary& summary) {
  if (lines.empty() || lines.back().virtual_ns <= lines.front().virtual_ns || lines.back().activity == "finishing") {
    return;
  }
  const double wall = lines.back().wall_seconds - lines.front().wall_seconds;
  const auto done = static_cast<double>(lines.back().virtual_ns - lines.front().virtual_ns);
  const auto left = static_cast<double>(summary.duration_ns - lines.back().virtual_ns);
  fmt::print("At the pace of the last {}, the rest of its duration takes {}. It ends sooner if its programs do.\n",
             describe_wait(wall), describe_wait(wall * left / done));
}

// With the figures of the summary, which is what `run` printed.
std::string describe_result(const cluster::Summary& summary) {
  const auto reached = std::chrono::round<Duration>(std::chrono::duration<double>(summary.virtual_seconds));
  return describe_progress({.wall_seconds = summary.wall_seconds,
                            .virtual_ns = reached.count(),
                            .saved_until_ns = summary.saved_until_ns,
                            .packets = summary.packets.sent,
                            .activity = "reached"},
                           {}, summary);
}

void print_status(const std::filesystem::path& results) {
  if (const auto study = study::Study::read(results)) {
    return print_study_status(*study, results);
  }
  const cluster::ResultsFolder folder(results);
  const auto summary = folder.summary();
  if (!summary) {
    throw InputError(fmt::format("{} holds no run: it has no summary.json", results.string()));
  }
  const bool abandoned = records::is_abandoned(results);
  fmt::print(
      "Run {}: {}{}\n", summary->run,
      abandoned && summary->detached ? "left to its hosts. `simclock attach` brings this folder up to date"
      : abandoned                    ? "interrupted: its coordinator has gone, and `simclock resume` goes on with it"
                                     : summary->status,
      summary->reason.empty() || summary->reason == summary->status ? "" : ": " + records::harmless(summary->reason));
  print_verdict(*summary);
  if (auto recent = folder.recent_progress(kRecentBytes); !recent.empty()) {
    const bool live = summary->status == "running" && !abandoned;
    if (!live) {
      recent.back().activity = "reached";
      recent.back().held_by_host = recent.back().note = "";
    }
    const bool has_concluded = summary->status != "running";
    fmt::print("{}\n", has_concluded ? describe_result(*summary)
                                     : describe_progress(recent.back(), live ? recent.front() : cluster::ProgressLine{},
                                                         *summary));
    cluster::WallTimeUse lately;
    for (const cluster::ProgressLine& line : recent) {
      lately.add(line.wall_time);
    }
    const cluster::WallTimeUse use = has_concluded ? folder.usage().wall_time : lately;
    print_wall_time(use, has_concluded ? "Its" : "The last");
    print_cost_of_round_trips(use);
    if (live) {
      print_time_left(folder.recent_progress(kBytesForAPace), *summary);
    }
    if (live && summary->hosts > 1) {
      print_holdups(recent);
    }
  }
  fmt::print("Last checkpoint at {}. Recoveries: {}.\n", scenario::format_duration(Duration(summary->checkpoint_ns)),
             summary->recoveries.size());
  for (const cluster::HostEntry& host : folder.hosts()) {
    fmt::print("  {:<8} {:<22} {:<8} {} on {}\n", host.name, host.address, host.state, counted(host.guests, "guest"),
               counted(host.workers, "worker"));
  }
}

}  // namespace

void add_status_command(CLI::App& app) {
  const auto results = std::make_shared<std::filesystem::path>();
  CLI::App& command = *app.add_subcommand("status", "Show a run's progress, and what holds its clock back");
  command.add_option("DIR", *results, "The run's results folder")->required();
  command.callback([results] { print_status(*results); });
}

}  // namespace simclock::cli
