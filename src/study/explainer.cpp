// The run is repeated with all chance drawn anew from some instant on, and its faults as they were. If that instant is
// early enough, some such runs pass. A bisection finds the first from which none does. See
// journal/decisions/study/explaining-a-failure.md.

#include "study/explainer.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "base/error.h"
#include "cluster/coordinator/resuming/outline.h"
#include "records/analysis/history.h"
#include "records/analysis/text.h"
#include "replay/failing_lines.h"
#include "replay/recording.h"
#include "scenario/document/yaml_writer.h"
#include "scenario/units.h"
#include "study/drawn_run.h"
#include "study/failure.h"
#include "study/scene.h"

namespace simclock::study {
namespace {

std::string time_text(Instant at) { return scenario::format_exactly(at - kStart); }

bool is_fault(const scenario::DocumentNode& event) {
  return std::ranges::none_of(std::array{"exec", "start", "resume", "reseed"},
                              [&](const char* action) { return event.find(action) != nullptr; });
}

// Where chance stopped mattering.
struct TurningPoint {
  std::optional<Instant> open_at;  // Nothing if the failure is certain from the start.
  uint64_t passing_seed = 0;
  Instant certain_at;
  size_t failed = 0;  // How many runs showed that.
};

// The last fault without which the failure goes, if all later ones are left out too.
struct NeededFault {
  std::string text;  // For people.
  std::optional<Instant> at;
  Instant first_at;  // When the run's first fault struck.
};

class Explainer {
 public:
  Explainer(const Explaining& explaining, const replay::Recording& recording, const Failure& failure)
      : explaining_(explaining),
        recording_(recording),
        failure_(failure),
        end_(recording.run().manifest.limit()),
        trials_(recording.scenario().guests.size(), explaining.limits) {}

  void confirm() {
    const auto repeats = [&](size_t, const cluster::Summary& summary) {
      if (summary.digest != recording_.summary().digest) {
        throw std::runtime_error("the run does not repeat, so it cannot be explained; `simclock replay` says why");
      }
      return failure_.is_in(summary);
    };
    if (!find_first({1, [&](size_t) { return replay_plan(); }, repeats})) {
      throw std::runtime_error("the run repeats, but its failure did not come again; has its check changed?");
    }
  }

  // A few runs may all fail by luck, so the answer is tried with as many again. If one of those passes, the search goes
  // on from there, with twice as many for each instant.
  TurningPoint find_turning_point() {
    constexpr size_t kMostDoublings = 3;
    TurningPoint point{.certain_at = kStart};
    size_t runs = explaining_.runs;
    if (find_passing(kStart, 0, runs, point)) {
      bisect(point, runs);
    }
    for (size_t doubling = 0; point.certain_at < end_ && doubling < kMostDoublings; ++doubling) {
      runs *= 2;
      if (!find_passing(point.certain_at, runs / 2, runs, point)) {
        break;
      }
      bisect(point, runs);
    }
    point.failed = runs;
    return point;
  }

  NeededFault find_needed_fault() try {
    const DrawnRun drawn(explaining_.results);
    const std::vector<std::pair<Instant, size_t>> faults = faults_in_order(drawn.events());
    if (faults.empty()) {
      return {"The run had no faults."};
    }
    std::ignore = drawn.load(drawn.text_with(drawn.events()));
    trials_.cool_down();
    const auto fails_with = [&](size_t count) {
      fmt::print(stderr, "{} runs, trying the first {} of {} faults\n", trials_.ended(), count, faults.size());
      const auto text = drawn.if_valid(drawn.text_with(
          count == faults.size() ? drawn.events() : events_with(drawn, std::span(faults).first(count))));
      const auto plan = [&](size_t) { return text ? std::optional(Trials::Plan{.scenario = *text}) : std::nullopt; };
      return find_first({1, plan,
                         [&](size_t, const cluster::Summary& summary) {
                           return failure_.is_in(summary) &&
                                  (count < faults.size() || summary.digest == recording_.summary().digest);
                         }})
          .has_value();
    };
    if (!fails_with(faults.size())) {
      throw InputError("its files have changed since");
    }
    std::vector<size_t> counts(faults.size());
    std::iota(counts.begin(), counts.end(), 0);
    const size_t needed = std::partition_point(counts.begin(), counts.end(), std::not_fn(fails_with)) - counts.begin();
    if (needed == 0) {
      return {"It fails with no faults too."};
    }
    const auto [at, event] = faults[needed - 1];
    std::string written = scenario::write_yaml(drawn.events()[event], 0);
    written.pop_back();
    return {fmt::format("The last fault that it needs is number {} of {}, at {}: {}", needed, faults.size(),
                        time_text(at), written),
            at, faults.front().first};
  } catch (const InputError& error) {
    return {
        fmt::format("Which faults it needs is not known, since that takes the scenario's own files: {}", error.what())};
  }

 private:
  [[nodiscard]] Trials::Plan replay_plan() const {
    return {.words = {"replay", std::filesystem::absolute(explaining_.results), "--trial"}};
  }

  std::optional<size_t> find_first(const Trials::Search& search) {
    const std::optional<size_t> found = trials_.find_first(search);
    if (explaining_.limits.interrupts() > 0) {
      throw std::runtime_error("interrupted");
    }
    return found;
  }

  // Among the runs of those numbers that are reseeded there. A run that is inconclusive, or fails in another way, has
  // not failed so.
  bool find_passing(Instant at, size_t first, size_t end, TurningPoint& point) {
    const auto plan = [&](size_t number) {
      Trials::Plan reseeded = replay_plan();
      reseeded.words.push_back(fmt::format("--reseed={}ns={}", to_ns(at), first + number + 1));
      return reseeded;
    };
    const auto found =
        find_first({end - first, plan, [&](size_t, const cluster::Summary& each) { return !failure_.is_in(each); }});
    fmt::print(stderr, "{} runs, with chance drawn anew from {}: {}\n", trials_.ended(), time_text(at),
               found ? "a run escapes the failure" : "every run still fails");
    if (found) {
      point.open_at = at;
      point.passing_seed = first + *found + 1;
    }
    return found.has_value();
  }

  void bisect(TurningPoint& point, size_t runs) {
    const Duration step = explaining_.within;
    for (point.certain_at = end_; point.certain_at - *point.open_at > step;) {
      warm_up(*point.open_at);
      const Instant middle =
          *point.open_at + std::max<int64_t>((point.certain_at - *point.open_at) / step / 2, 1) * step;
      if (!find_passing(middle, 0, runs, point)) {
        point.certain_at = middle;
      }
    }
  }

  // A new state is worth its making once it saves a good part of a run. It must not have looked ahead to the reseeding.
  void warm_up(Instant before) {
    constexpr Duration kMargin = 200ms;
    const Instant until = before - kMargin;
    if (until - trials_.warm_until() > std::max<Duration>((end_ - trials_.warm_until()) / 8, records::kInterval) &&
        cluster::ScenarioOutline(recording_.scenario()).can_share()) {
      trials_.warm_up(replay_plan(), until);
    }
  }

  // Each that happened, with its place among the events.
  [[nodiscard]] std::vector<std::pair<Instant, size_t>> faults_in_order(const Schedule& events) const {
    records::SavedRun run = recording_.run();
    run.load_network();
    const records::History history = records::history_of(run);
    if (history.occurrences.size() != events.size()) {
      throw InputError("its records do not list them as its scenario does");
    }
    std::vector<Instant> instants;
    for (const scenario::Occurrence& occurrence : history.occurrences) {
      instants.push_back(history.decisions.instant_of(occurrence.at, occurrence.cued));
    }
    // An aimed fault counts from when it struck, if it did.
    for (size_t event = 0; event < events.size(); ++event) {
      instants[event] = events[event].find("upon") != nullptr ? kNever : instants[event];
    }
    for (const records::PastOutcome& past : history.outcomes) {
      if (!past.cause.empty() && past.event.occurrence < instants.size()) {
        instants[past.event.occurrence] = std::min(instants[past.event.occurrence], past.event.at);
      }
    }
    std::vector<std::pair<Instant, size_t>> faults;
    for (size_t event = 0; event < events.size(); ++event) {
      if (is_fault(events[event]) && instants[event] < end_) {
        faults.emplace_back(instants[event], event);
      }
    }
    std::ranges::sort(faults);
    return faults;
  }

  // With no other fault, and no `start` or `resume` that then has nothing to undo.
  static Schedule events_with(const DrawnRun& drawn, std::span<const std::pair<Instant, size_t>> faults) {
    const Schedule& all = drawn.events();
    std::vector<bool> stays(all.size());
    std::vector<size_t> undoings;
    for (size_t event = 0; event < all.size(); ++event) {
      if (all[event].find("start") != nullptr || all[event].find("resume") != nullptr) {
        undoings.push_back(event);
      } else {
        stays[event] = !is_fault(all[event]);
      }
    }
    for (const auto& [at, event] : faults) {
      stays[event] = true;
    }
    const auto staying = [&] {
      Schedule events;
      std::ranges::copy_if(all, std::back_inserter(events),
                           [&](const auto& event) { return stays[&event - all.data()]; });
      return events;
    };
    for (const size_t event : undoings) {
      stays[event] = true;
      stays[event] = drawn.if_valid(drawn.text_with(staying())).has_value();
    }
    return staying();
  }

  const Explaining& explaining_;
  const replay::Recording& recording_;
  const Failure& failure_;
  Instant end_;
  Trials trials_;
};

std::string describe_failure(const replay::Recording& recording, const Failure& failure) {
  const cluster::Summary& summary = recording.summary();
  std::string text = fmt::format("{}: {}\n", failure.check().empty() ? "The run fails" : failure.text(),
                                 failure.check().empty() ? summary.reason : summary.checks.at(failure.check()).detail);
  for (const verdict::FailingLine& line : replay::failing_lines(recording.run().folder)) {
    if (line.check == failure.check()) {
      text += fmt::format("That showed at {} s, on {}: {}\n", records::seconds_text(line.at),
                          recording.run().name_of(line.guest), line.text);
    }
  }
  return text;
}

std::string describe_chance(const TurningPoint& point, Instant end, const std::string& folder) {
  if (!point.open_at) {
    return fmt::format(
        "It does not hang on chance: with all of that drawn anew from the start, {0} of {0} runs fail so.\n",
        point.failed);
  }
  return fmt::format(
      "{}\nWith all chance drawn anew from {}, this run does not:\n  simclock replay {} --reseed {}={} --out other\n",
      point.certain_at < end ? fmt::format("With all chance drawn anew from {1}, {0} of {0} runs fail so.",
                                           point.failed, time_text(point.certain_at))
                             : "Chance decides up to the run's end whether it fails so.",
      time_text(*point.open_at), folder, time_text(*point.open_at), point.passing_seed);
}

}  // namespace

std::string explain(const Explaining& explaining) {
  refuse_study(explaining.results);
  replay::Recording recording(explaining.results);
  const Failure failure(recording.summary(), explaining.check, "explain");
  recording.require_repeatable(true);
  TurningPoint point;
  NeededFault fault;
  {
    Explainer explainer(explaining, recording, failure);
    explainer.confirm();
    point = explainer.find_turning_point();
    fault = explainer.find_needed_fault();
  }
  const std::string folder = records::shell_word(explaining.results);
  std::string text = describe_failure(recording, failure) + '\n';
  // Programs seed their own generators as they start, so chance often has its last say before anything has gone wrong.
  const bool is_laid_to_fault = fault.at && point.certain_at <= fault.first_at;
  const Instant certain_at = is_laid_to_fault ? *fault.at : point.certain_at;
  text += is_laid_to_fault
              ? fmt::format("The failure was certain from {}, when a fault struck.\n", time_text(certain_at))
          : point.open_at ? fmt::format("The failure was certain from {}{}.\n", time_text(certain_at),
                                        fault.at > certain_at ? ", given the faults to come" : "")
                          : "The failure was certain from the start.\n";
  text += fault.text + '\n' + describe_chance(point, recording.run().manifest.limit(), folder);
  std::vector<Scene> scenes;
  if (point.open_at && !is_laid_to_fault) {
    scenes.push_back({*point.open_at, certain_at, "certain from here"});
  }
  if (fault.at && (scenes.empty() || *fault.at > certain_at + records::kInterval)) {
    scenes.push_back({*fault.at, *fault.at, "the last fault that it needs"});
  }
  text += describe_scenes(recording, scenes, explaining.limits);
  if (!scenes.empty()) {
    text += fmt::format("\nTo look inside a guest: simclock at {} {} GUEST -- COMMAND\n", folder,
                        time_text(scenes.front().until));
  }
  return records::harmless(text);
}

}  // namespace simclock::study
