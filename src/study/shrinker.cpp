#include "study/shrinker.h"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>

#include <set>

#include "base/error.h"
#include "base/hash.h"
#include "cluster/coordinator/reporting/checks.h"
#include "cluster/coordinator/resuming/outline.h"
#include "cluster/results/results_folder.h"
#include "cluster/store/setup.h"
#include "records/analysis/past_events.h"
#include "records/analysis/text.h"
#include "records/store/drawn_scenario.h"
#include "scenario/document/yaml.h"
#include "scenario/document/yaml_writer.h"
#include "scenario/load.h"
#include "scenario/units.h"
#include "study/simpler_events.h"
#include "study/trials.h"

namespace simclock::study {
namespace {

namespace fs = std::filesystem;
using cluster::Summary;
using scenario::DocumentNode;

DocumentNode read_drawn(const fs::path& results) {
  if (std::error_code absent; fs::exists(results / kStudyFile, absent)) {
    throw InputError(fmt::format("{} holds a study; name the folder of one of its runs", results.string()));
  }
  DocumentNode root =
      scenario::parse_yaml(records::read_drawn_scenario(results), {std::make_shared<std::string>(results), 1});
  for (const char* key : {"events", "folder", "fault_seed"}) {
    if (root.find(key) == nullptr) {
      root.origin.fail(fmt::format("its scenario has no '{}'", key));
    }
  }
  return root;
}

// Trials have one host, and where a guest runs changes no result.
DocumentNode without_pins(DocumentNode root) {
  const auto unpin = [](DocumentNode& guest) {
    std::erase_if(guest.children, [](const DocumentNode& entry) { return entry.key == "host"; });
  };
  const auto entries_of = [](DocumentNode* map) { return map == nullptr ? std::span<DocumentNode>() : map->children; };
  for (DocumentNode& group : entries_of(root.find("guests"))) {
    unpin(group);
    std::ranges::for_each(entries_of(group.find("members")), unpin);
  }
  return root;
}

// Whether `fault_seed` may decide something that is drawn only as the run goes on.
bool draws_faults(const DocumentNode& node, bool is_in_an_event = false) {
  const auto has = [&](const char* key) { return node.find(key) != nullptr; };
  const auto fails_by_chance = [](const DocumentNode& disk) {
    return disk.find("crash") != nullptr || disk.find("errors") != nullptr;
  };
  return (node.key == "disk" && fails_by_chance(node)) ||
         (node.key == "disks" && std::ranges::any_of(node.children, fails_by_chance)) ||
         (node.key == "dns" && (has("errors") || has("loss"))) ||
         (is_in_an_event && (has("loss") || has("reorder") || has("duplicate") || has("jitter") ||
                             has("reorder_delay") || has("spread") || has("stalls"))) ||
         std::ranges::any_of(node.children, [&](const DocumentNode& child) {
           return draws_faults(child, is_in_an_event || node.key == "events");
         });
}

void escape_dollars(DocumentNode& node) {
  boost::replace_all(node.text, "$", "$$");
  std::ranges::for_each(node.children, escape_dollars);
}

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

// What must stay wrong. A check that fails only because the run has broken down in another way does not count.
class Failure {
 public:
  Failure(const Summary& summary, std::string check) : check_(std::move(check)) {
    const auto failed = std::ranges::find_if(summary.checks, [&](const auto& each) {
      return each.second.outcome == verdict::Outcome::kFailed && (check_.empty() || each.first == check_);
    });
    if (!summary.ended || cluster::has_pending_checks(summary)) {
      throw InputError("the run has not reached its end; `simclock resume` goes on with it");
    }
    if (failed == summary.checks.end() && !check_.empty()) {
      throw InputError(fmt::format("the run has no failed check named '{}'", check_));
    }
    if (failed == summary.checks.end() && summary.status == "completed") {
      throw InputError(cluster::has_passed(summary) ? "nothing failed in this run, so there is nothing to shrink"
                                                    : "the verdict is inconclusive, so there is no failure to shrink");
    }
    check_ = failed == summary.checks.end() ? "" : failed->first;
    signs_ = signs_in(summary);
    // One of the broken assertions is enough.
    signs_.resize(std::min<size_t>(signs_.size(), 2));
  }

  [[nodiscard]] std::string text() const {
    return check_.empty() ? "the run fails" : records::harmless(check_) + " fails";
  }
  [[nodiscard]] bool is_in(const Summary& summary) const {
    const std::vector<std::string> signs = signs_in(summary);
    return std::ranges::all_of(signs_, [&](const std::string& sign) { return std::ranges::count(signs, sign) > 0; });
  }
  // And no other has taken its place.
  [[nodiscard]] bool is_gone_from(const Summary& summary) const {
    return check_.empty() ? summary.status == "completed" : summary.checks.at(check_).has_passed();
  }

 private:
  [[nodiscard]] std::vector<std::string> signs_in(const Summary& summary) const {
    std::vector<std::string> signs{"reason: " + summary.reason.substr(0, summary.reason.find_first_of(";\n"))};
    const auto found = summary.checks.find(check_);
    if (found == summary.checks.end() || found->second.outcome != verdict::Outcome::kFailed) {
      return signs;
    }
    std::ranges::copy(verdict::ways_of_failing(found->second), std::back_inserter(signs));
    return signs;
  }

  std::string check_;
  std::vector<std::string> signs_;
};

class Shrinker {
 public:
  explicit Shrinker(const Shrinking& shrinking)
      : shrinking_(shrinking),
        root_(without_pins(read_drawn(shrinking.results))),
        summary_(cluster::ResultsFolder(shrinking.results).summary().value_or(Summary{})),
        failure_(summary_, shrinking.check),
        schedule_(std::exchange(root_.find("events")->children, {})),
        scenario_(load(text_with(schedule_))),
        cues_(cluster::instants_of_cues(scenario_, records::decisions_of(records::SavedRun(shrinking.results)))),
        trials_(scenario_.guests.size(), shrinking.cores, shrinking.interrupts) {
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
    for (size_t next = 0, idle = 0; idle < kSimplifications.size() && shrinking_.interrupts() == 0; ++next) {
      const Simplification& way = kSimplifications[next % kSimplifications.size()];
      for (++idle; try_first(way.doing, way.propose(schedule_, scenario_)); idle = 1) {
        write();
        report(way.doing);
        warm_up();
      }
    }
    return scenario::write_scenario(scenario::map_of_nodes("", {scenario::list_of_nodes("events", schedule_)}));
  }

 private:
  [[nodiscard]] std::string count_events() const {
    return fmt::format("{} event{}", schedule_.size(), schedule_.size() == 1 ? "" : "s");
  }

  [[nodiscard]] std::string text_with(Schedule events, bool names_folder = true) const {
    DocumentNode root = root_;
    root.find("events")->children = std::move(events);
    std::erase_if(root.children, [&](const DocumentNode& entry) { return !names_folder && entry.key == "folder"; });
    return scenario::write_scenario(root);
  }

  [[nodiscard]] scenario::Scenario load(const std::string& text) const {
    return scenario::parse_scenario(text, shrinking_.results / "records/scenario.yaml");
  }

  // Nothing if it would be refused, as when a `start` has lost its `kill`, or a check the only `exec` that reports.
  [[nodiscard]] std::optional<std::string> if_valid(std::string text) const try {
    std::ignore = load(text);
    return text;
  } catch (const InputError&) {
    return std::nullopt;
  }

  void report(std::string_view doing) {
    reported_at_ = WallClock::now();
    fmt::print(stderr, "{:.0f} s, {} runs, {}: {} left\n", in_seconds(reported_at_ - began_), runs_, doing,
               count_events());
  }

  // No edit brings an event forward. A new state is worth its making once it saves a good part of a run.
  void warm_up() {
    const Instant end = kStart + std::chrono::ceil<Duration>(std::chrono::duration<double>(summary_.virtual_seconds));
    const Instant until = cluster::ScenarioOutline(scenario_).calm_until(cues_);
    if (until < end && until - trials_.warm_until() > (end - trials_.warm_until()) / 8) {
      trials_.warm_up(text_with(schedule_), until);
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
    if (!trials_.find_first({1, [&](size_t) { return text_with(schedule_); }, repeats})) {
      throw std::runtime_error(shrinking_.interrupts() > 0 ? "interrupted" : "the failure did not come again");
    }
    ++runs_;
    write();
  }

  // A check may want what an `exec` prints. Without that it fails too, and in the same way, but for no fault.
  // The audits are the fewest commands with which alone it passes.
  Commands find_audits() {
    const std::vector<Commands> choices = choices_of_commands(schedule_);
    const auto fails = [&](size_t, const Summary& summary) {
      ++runs_;
      return failure_.is_in(summary);
    };
    if (choices.empty()) {
      return {};
    }
    if (auto bare = if_valid(text_with({})); bare && !trials_.find_first({1, [&](size_t) { return bare; }, fails})) {
      return {};
    }
    const auto passes = [&](size_t, const Summary& summary) {
      ++runs_;
      return failure_.is_gone_from(summary);
    };
    const auto text_of = [&](size_t choice) { return if_valid(text_with(events_with(choices[choice], schedule_))); };
    const auto found = trials_.find_first({choices.size(), text_of, passes});
    return found ? choices[*found] : Commands{};
  }

  // Takes the first that keeps the failure, and returns whether there was one.
  bool try_first(std::string_view doing, const Edits& edits) {
    const auto edited = [&](size_t edit) {
      Schedule events = schedule_;
      edits[edit](events);
      return events;
    };
    std::set<uint64_t> begun;
    const auto text_of = [&](size_t edit) -> std::optional<std::string> {
      if (!audits_.empty() &&
          text_with(events_with(audits_, edited(edit))) != text_with(events_with(audits_, schedule_))) {
        return std::nullopt;
      }
      std::string text = text_with(edited(edit));
      if (const uint64_t hash = hash64(as_view(text)); harmless_.contains(hash) || !begun.insert(hash).second) {
        return std::nullopt;
      }
      return if_valid(std::move(text));
    };
    const auto keeps_failure = [&](size_t edit, const Summary& summary) {
      ++runs_;
      if (WallClock::now() > reported_at_ + 5s) {
        report(doing);
      }
      const bool is_kept =
          failure_.is_in(summary) && (audits_.empty() || summary.missed_events <= summary_.missed_events);
      if (!is_kept) {
        harmless_.insert(hash64(as_view(text_with(edited(edit)))));
      }
      return is_kept;
    };
    const auto found = trials_.find_first({edits.size(), text_of, keeps_failure});
    if (found) {
      schedule_ = edited(*found);
      scenario_ = load(text_with(schedule_));
    }
    return found.has_value();
  }

  void write() const {
    std::error_code absent;
    const bool is_beside =
        fs::equivalent(root_.find("folder")->text, fs::absolute(shrinking_.out).parent_path(), absent);
    write_file_durably(shrinking_.out, as_view(text_with(schedule_, !is_beside)));
  }

  const Shrinking& shrinking_;
  DocumentNode root_;  // With no events.
  Summary summary_;
  Failure failure_;
  Schedule schedule_;
  scenario::Scenario scenario_;
  std::vector<Instant> cues_;
  Trials trials_;
  std::set<uint64_t> harmless_;  // The scenarios that have been run and did not fail so.
  Commands audits_;
  size_t runs_ = 0;
  WallTime began_ = WallClock::now();
  WallTime reported_at_ = began_;
};

}  // namespace

std::string drawn_events(const fs::path& results) {
  DocumentNode root = read_drawn(results);
  const bool needs_seed = draws_faults(root);
  std::erase_if(root.children, [&](const DocumentNode& entry) {
    return entry.key != "events" && !(needs_seed && entry.key == "fault_seed");
  });
  if (records::read_drawn_scenario(results).starts_with(scenario::kFromComposeLine)) {
    escape_dollars(root);
  }
  return scenario::write_scenario(root);
}

std::string shrink(const Shrinking& shrinking) {
  std::error_code absent;
  if (fs::exists(fs::symlink_status(shrinking.out, absent))) {
    throw InputError(fmt::format("{} is there already; choose another --out", shrinking.out.string()));
  }
  if (const fs::path folder = fs::absolute(shrinking.out).parent_path(); !fs::is_directory(folder, absent)) {
    throw InputError(fmt::format("--out: {} is not a folder", folder.string()));
  }
  return Shrinker(shrinking).run();
}

}  // namespace simclock::study
