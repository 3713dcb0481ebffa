#include "study/shrinker.h"

#include <fmt/format.h>

#include <set>

#include "base/error.h"
#include "base/hash.h"
#include "cluster/coordinator/resuming/outline.h"
#include "cluster/results/results_folder.h"
#include "cluster/store/setup.h"
#include "records/analysis/past_events.h"
#include "records/analysis/text.h"
#include "scenario/document/yaml_writer.h"
#include "study/nearby_runs.h"
#include "study/simpler_events.h"

namespace simclock::study {
namespace {

namespace fs = std::filesystem;
using cluster::Summary;
using scenario::DocumentNode;

// Of `exec` events, as they are written.
using Commands = std::set<std::string>;

// Empty for any other event.
std::string command_of(const DocumentNode& event) {
  const DocumentNode* command = event.find("command");
  return command == nullptr ? "" : scenario::write_scenario(scenario::map_of_nodes("", {*command}));
}

Schedule events_with(const Commands& commands, Schedule events) {
  std::erase_if(events, [&](const DocumentNode& event) { return !commands.contains(command_of(event)); });
  return events;
}

// The smallest first. Of many commands, only those that have one, lack one, or have all.
std::vector<Commands> choices_of_commands(const Schedule& events) {
  constexpr size_t kMostToCombine = 6;
  Commands all;
  std::ranges::transform(events, std::inserter(all, all.end()), command_of);
  all.erase("");
  std::vector<Commands> choices;
  for (const std::string& command : all) {
    if (all.size() > kMostToCombine) {
      choices.emplace_back(all).erase(command);
    } else {
      for (Commands earlier : std::vector(choices)) {
        choices.emplace_back(std::move(earlier)).insert(command);
      }
    }
    choices.push_back({command});
  }
  if (all.size() > kMostToCombine) {
    choices.push_back(all);
  }
  std::ranges::stable_sort(choices, {}, &Commands::size);
  return choices;
}

fs::path study_beside(const fs::path& smallest) { return fs::path(smallest).replace_extension(".ci.sh"); }

std::string describe_other_ends(const std::vector<std::string>& others) {
  constexpr size_t kMostListed = 5;
  if (others.empty()) {
    return "";
  }
  const size_t listed = std::min(others.size(), kMostListed);
  return fmt::format(
      "{} of those runs did not pass for another reason, so the study may not pass even without this bug:\n  {}\n{}",
      others.size(), fmt::join(std::span(others).first(listed), "\n  "),
      listed < others.size() ? fmt::format("  and {} more\n", others.size() - listed) : "");
}

class Shrinker {
 public:
  explicit Shrinker(const Shrinking& shrinking)
      : shrinking_(shrinking),
        drawn_(shrinking.results),
        summary_(cluster::ResultsFolder(shrinking.results).summary().value_or(Summary{})),
        failure_(summary_, shrinking.check, "shrink"),
        schedule_(drawn_.events()),
        scenario_(drawn_.load(drawn_.text_with(schedule_))),
        cues_(cluster::instants_of_cues(scenario_, records::decisions_of(records::SavedRun(shrinking.results)))),
        trials_(scenario_.guests.size(), shrinking.limits),
        nearby_(drawn_, failure_, trials_) {
    if (!cluster::is_repeatable(scenario_)) {
      throw InputError("a run with `cpu: measured` does not repeat, so it cannot be shrunk");
    }
  }

  std::string run() {
    fmt::print(stderr, "Shrinking {} while {}, {} at a time\n", count_events(), failure_.text(),
               trials_.most_at_once());
    warm_up();
    confirm();
    audits_ = find_audits();
    simplify();
    const std::string aside = regain_robustness();
    const std::string robustness = write_study();
    return fmt::format(
        "{}`simclock run {}` repeats the failure.\n{}{}",
        scenario::write_scenario(scenario::map_of_nodes("", {scenario::list_of_nodes("events", schedule_)})),
        records::shell_word(shrinking_.out), robustness, aside);
  }

 private:
  [[nodiscard]] bool is_interrupted() const { return shrinking_.limits.interrupts() > 0; }

  [[nodiscard]] std::string count_events() const {
    return fmt::format("{} event{}", schedule_.size(), schedule_.size() == 1 ? "" : "s");
  }

  [[nodiscard]] std::optional<Trials::Plan> plan_for(Schedule events) const {
    const std::optional<std::string> text = drawn_.if_valid(drawn_.text_with(std::move(events)));
    return text ? std::optional(Trials::Plan{.scenario = *text}) : std::nullopt;
  }

  void report(std::string_view doing) {
    reported_at_ = WallClock::now();
    fmt::print(stderr, "{:.0f} s, {} runs, {}: {} left\n", in_seconds(reported_at_ - began_), trials_.ended(), doing,
               count_events());
  }

  // No edit brings an event forward. A new state is worth its making once it saves a good part of a run.
  void warm_up() {
    const Instant end = kStart + std::chrono::ceil<Duration>(std::chrono::duration<double>(summary_.virtual_seconds));
    const Instant until = cluster::ScenarioOutline(scenario_).calm_until(cues_);
    if (until < end && until - trials_.warm_until() > (end - trials_.warm_until()) / 8) {
      trials_.warm_up({.scenario = drawn_.text_with(schedule_)}, until);
    }
  }

  void confirm() {
    const auto repeats = [&](size_t, const Summary& summary) {
      if (summary.digest != summary_.digest) {
        fmt::print(stderr,
                   "simclock: warning: the run has another digest now, so its files or simclock have changed\n");
      }
      return failure_.is_in(summary);
    };
    if (!trials_.find_first({1, [&](size_t) { return plan_for(schedule_); }, repeats})) {
      throw std::runtime_error(is_interrupted() ? "interrupted" : "the failure did not come again");
    }
    adopt(schedule_);
  }

  // A check may want what an `exec` prints. Without that it fails too, and in the same way, but for no fault.
  // The audits are the fewest commands with which alone it passes.
  Commands find_audits() {
    const std::vector<Commands> choices = choices_of_commands(schedule_);
    const auto fails = [&](size_t, const Summary& summary) { return failure_.is_in(summary); };
    if (choices.empty()) {
      return {};
    }
    if (auto bare = plan_for({}); bare && !trials_.find_first({1, [&](size_t) { return bare; }, fails})) {
      return {};
    }
    const auto passes = [&](size_t, const Summary& summary) { return failure_.is_gone_from(summary); };
    const auto plan = [&](size_t choice) { return plan_for(events_with(choices[choice], schedule_)); };
    const auto found = trials_.find_first({choices.size(), plan, passes});
    return found ? choices[*found] : Commands{};
  }

  void simplify() {
    for (size_t next = 0, idle = 0; idle < kSimplifications.size() && !is_interrupted(); ++next) {
      const Simplification& way = kSimplifications[next % kSimplifications.size()];
      for (++idle; try_first(way.doing, way.propose(schedule_, scenario_)); idle = 1) {
        report(way.doing);
        warm_up();
      }
    }
  }

  // Takes the first that keeps the failure, and returns whether there was one.
  bool try_first(std::string_view doing, const Edits& edits) {
    const auto edited = [&](size_t edit) {
      Schedule events = schedule_;
      edits[edit](events);
      return events;
    };
    const auto hash_of = [&](size_t edit) { return hash64(as_view(drawn_.text_with(edited(edit)))); };
    std::set<uint64_t> begun;
    const auto plan = [&](size_t edit) -> std::optional<Trials::Plan> {
      if (!audits_.empty() &&
          drawn_.text_with(events_with(audits_, edited(edit))) != drawn_.text_with(events_with(audits_, schedule_))) {
        return std::nullopt;
      }
      const uint64_t hash = hash_of(edit);
      return rejected_.contains(hash) || !begun.insert(hash).second ? std::nullopt : plan_for(edited(edit));
    };
    const auto keeps_failure = [&](size_t edit, const Summary& summary) {
      if (WallClock::now() > reported_at_ + 5s) {
        report(doing);
      }
      const bool is_kept =
          failure_.is_in(summary) && (audits_.empty() || summary.missed_events <= summary_.missed_events);
      if (!is_kept) {
        rejected_.insert(hash_of(edit));
      }
      return is_kept;
    };
    for (; const auto found = trials_.find_first({edits.size(), plan, keeps_failure}); begun.clear()) {
      if (nearby_.fails_in_at_least(needed_nearby_, edited(*found))) {
        adopt(edited(*found));
        return true;
      }
      rejected_.insert(hash_of(*found));
    }
    return false;
  }

  void adopt(Schedule schedule) {
    schedule_ = std::move(schedule);
    steps_.push_back(schedule_);
    scenario_ = drawn_.load(drawn_.text_with(schedule_));
    write_file_durably(shrinking_.out, as_view(drawn_.text_for(shrinking_.out, schedule_)));
  }

  // The smallest schedule lies at the very edge of the failure. If the first was much less so, this goes back to a step
  // that still was, and on from there with only such steps. Nearby runs for every step from the start would cost
  // several times as much. Returns what the user should know of that.
  std::string regain_robustness() {
    constexpr size_t kFewestToGoBy = 4;
    const auto most_of = [](size_t count) { return count * 2 / 3; };
    report("trying nearby runs");
    const size_t at_last = nearby_.measure(schedule_).failed;
    const size_t at_first = at_last >= most_of(NearbyRuns::kUsualCount) ? 0 : nearby_.measure(steps_.front()).failed;
    if (at_first < kFewestToGoBy || at_last >= most_of(at_first) || is_interrupted()) {
      return "";
    }
    needed_nearby_ = most_of(at_first);
    const auto first_frail = std::partition_point(steps_.begin() + 1, steps_.end() - 1, [&](const Schedule& step) {
      return nearby_.fails_in_at_least(needed_nearby_, step);
    });
    if (is_interrupted()) {
      return "";
    }
    adopt(*std::prev(first_frail));
    report("going back to a robust schedule");
    trials_.cool_down();
    warm_up();
    simplify();
    return fmt::format("A simpler schedule fails too, but in only {} of {} nearby runs, and was passed over.\n",
                       at_last, NearbyRuns::kUsualCount);
  }

  std::string write_study() {
    constexpr size_t kEnoughFailures = 3;
    const size_t most = std::max(4 * NearbyRuns::kUsualCount, trials_.ended() / 2);
    Robustness found = nearby_.measure(schedule_);
    while (found.failed < kEnoughFailures && 2 * found.tried <= std::min<size_t>(most, kMostNearby) &&
           !is_interrupted()) {
      report("trying more nearby runs");
      found = nearby_.measure(schedule_, 2 * found.tried);
    }
    if (is_interrupted()) {
      return "";
    }
    const std::string fact =
        fmt::format("It stays in {} of {} nearby runs, which have other seeds.\n", found.failed, found.tried);
    const std::optional<size_t> seeds = found.seeds_to_meet_it();
    if (!seeds) {
      return fact +
             "So it hangs on exact timing, and no small study would meet it. As a regression test, keep the study "
             "that found it.\n";
    }
    const fs::path script = study_beside(shrinking_.out);
    const std::string text = fmt::format(
        "#!/bin/sh\n"
        "# A regression test. With the bug, {} of {} such runs failed, so this study meets it 99 times in 100.\n"
        "# Further arguments go to `simclock run`.\n"
        "exec simclock run \"$(dirname \"$0\")\"/{} --seeds 1..{} --stop-on-failure \"$@\"\n",
        found.failed, found.tried, records::shell_word(shrinking_.out.filename()), *seeds);
    write_file_durably_with_mode(script, as_view(text), 0755);
    return fmt::format("{}For CI, {} runs it with {} seeds.\n{}", fact, records::shell_word(script), *seeds,
                       describe_other_ends(found.others));
  }

  static constexpr size_t kMostNearby = 256;

  const Shrinking& shrinking_;
  DrawnRun drawn_;
  Summary summary_;
  Failure failure_;
  Schedule schedule_;
  scenario::Scenario scenario_;
  std::vector<Instant> cues_;
  Trials trials_;
  NearbyRuns nearby_;
  std::vector<Schedule> steps_;  // Each that has been the smallest so far.
  size_t needed_nearby_ = 0;     // How many nearby runs of a step must fail.
  std::set<uint64_t> rejected_;  // The scenarios that did not fail so, or not in enough of those.
  Commands audits_;
  WallTime began_ = WallClock::now();
  WallTime reported_at_ = began_;
};

}  // namespace

std::string shrink(const Shrinking& shrinking) {
  std::error_code absent;
  for (const fs::path& file : {shrinking.out, study_beside(shrinking.out)}) {
    if (fs::exists(fs::symlink_status(file, absent))) {
      throw InputError(fmt::format("{} is there already; choose another --out", file.string()));
    }
  }
  if (const fs::path folder = fs::absolute(shrinking.out).parent_path(); !fs::is_directory(folder, absent)) {
    throw InputError(fmt::format("--out: {} is not a folder", folder.string()));
  }
  return Shrinker(shrinking).run();
}

}  // namespace simclock::study
