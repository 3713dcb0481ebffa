#include "cluster/coordinator/reporting/account.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/utf8.h"
#include "events/process_notes.h"
#include "records/analysis/event_account.h"
#include "records/analysis/metrics.h"
#include "records/analysis/summary.h"
#include "records/store/file_choice.h"
#include "records/store/run_description.h"
#include "scenario/units.h"

namespace simclock::cluster {
namespace {

constexpr size_t kMostListed = 5;
constexpr const char* kStays = "stays as it was first taken; this release would give";

// What `collect` found of too few copies is untrue once a later command has counted them all.
void take_back_shortages(Summary& summary) {
  const auto is_shortage = [](const std::string& text) {
    return text.find(" still has a copy of ") != std::string::npos ||
           text.find(" still have a copy of ") != std::string::npos;
  };
  std::erase_if(summary.warnings, is_shortage);
  std::erase_if(summary.rechecked, is_shortage);
}

std::string list_some(std::vector<std::string> items, const char* separator) {
  if (items.size() > kMostListed) {
    const size_t more = items.size() - (kMostListed - 1);
    items.resize(kMostListed - 1);
    items.push_back(fmt::format("and {} more", more));
  }
  return fmt::format("{}", fmt::join(items, separator));
}

// Six hundred guests of one program all have the same to say.
std::string warning_of_undone(const scenario::Guest& guest) {
  return fmt::format("{}: {}", guest.name, events::kUndoneAtTheEnd);
}

void add_guest_warnings(Summary& summary, const Outcome& outcome, const scenario::Scenario& scenario) {
  std::map<std::string, std::vector<std::string>> guests_by_warning;
  for (const auto& [id, report] : outcome.reports) {
    const scenario::Guest& guest = scenario.guests.at(id);
    for (const std::string& warning : report.warnings) {
      if (warning == events::kUndoneAtTheEnd) {
        add_warning(summary, warning_of_undone(guest));  // A list might leave its name out.
      } else {
        guests_by_warning[warning].push_back(guest.name);
      }
    }
  }
  for (const auto& [warning, guests] : guests_by_warning) {
    add_warning(summary, fmt::format("{}: {}", list_some(guests, ", "), warning));
  }
}

// Whether it would fail the run unless each of its processes exited in good order.
bool must_finish(const scenario::Guest& guest) {
  const auto must_succeed = [](const scenario::Process& process) {
    return process.expect.kind == scenario::Expectation::Kind::kExitStatus && process.expect.value == 0 &&
           !process.stop;
  };
  return std::ranges::all_of(guest.processes, must_succeed) &&
         std::ranges::none_of(guest.events, [](const scenario::GuestEvent& event) {
           return event.kind == scenario::GuestEvent::Kind::kSignal || event.kind == scenario::GuestEvent::Kind::kCrash;
         });
}

}  // namespace

Verdict failure_by(const std::exception& error) {
  const bool lacks_log = dynamic_cast<const LogUnavailable*>(&error) != nullptr;
  const bool is_of_own_machine = lacks_log || dynamic_cast<const std::bad_alloc*>(&error) != nullptr ||
                                 dynamic_cast<const std::system_error*>(&error) != nullptr ||
                                 dynamic_cast<const records::DamagedRecords*>(&error) != nullptr;
  return {
      Verdict::Kind::kFailed, error.what(), is_of_own_machine ? Remedy::kOtherCoordinator : Remedy::kNone, lacks_log,
      dynamic_cast<const UnlikeOtherRuns*>(&error) != nullptr ? FailureCause::kUnlikeOtherRuns : FailureCause::kOther};
}

bool add_warning(Summary& summary, const std::string& warning) {
  const bool is_new = std::ranges::find(summary.warnings, warning) == summary.warnings.end();
  if (is_new) {
    summary.warnings.push_back(warning);
  }
  return is_new;
}

void add_finding(Summary& summary, const std::string& finding) {
  if (add_warning(summary, finding)) {
    summary.rechecked.push_back(finding);
  }
}

void describe_new_id(Summary& summary, const std::string& run) {
  add_warning(summary, kGoesOnFrom + std::exchange(summary.run, run));
}

bool goes_on_from(const Summary& summary, const std::string& run) {
  return std::ranges::count(summary.warnings, kGoesOnFrom + run) > 0;
}

void describe_scenario(Summary& summary, const scenario::Scenario& scenario) {
  summary.guests = scenario.guests.size();
  summary.routers = scenario.network.routers.size();
  summary.duration_ns = scenario.duration.count();
  for (const std::string& warning : scenario.warnings) {
    add_warning(summary, warning);
  }
}

void describe_shown(Summary& summary, const Shown& shown) {
  // Like the manifest, the summary goes on saying what the folder should have.
  if (shown.is_withheld) {
    return;
  }
  const records::Totals& totals = shown.totals;
  summary.digest = totals.digest;
  summary.missing_files = shown.missing_files;
  summary.packets = {totals.sent, totals.delivered, totals.dropped};
  summary.lateness_ns = {totals.least_lateness.count(), totals.most_lateness.count()};
  summary.virtual_seconds = in_seconds(shown.until.time_since_epoch());
  if (shown.until >= std::min(at_ns(summary.lost_until_ns), shown.run_end)) {
    summary.lost_until_ns = 0;
  }
  // A spare copy's summary is only that of an earlier coordinator. And one without a folder may have announced more
  // than the end, which idle workers run past.
  const bool may_have_had_more = shown.is_in_folder && shown.until < shown.run_end;
  const int64_t before = std::min(summary.saved_until_ns, to_ns(may_have_had_more ? kNever : shown.until));
  summary.saved_until_ns = std::max(before, to_ns(std::min(shown.saved_until, shown.until)));
}

void describe_copies(Summary& summary, const Ledger& ledger, const std::optional<CopyCount>& count) {
  // Hosts that were rolled back, or that a new run has begun afresh on, lack some of what was saved.
  const bool lacks_some = to_ns(ledger.saved_until) < summary.saved_until_ns;
  // Only a count shows that a copy is back, or that a witness has one.
  const uint32_t counted = count ? count->hosts : summary.copies > 0 ? summary.copies : ledger.members().size();
  summary.copies = lacks_some ? 1 : std::clamp(counted, 1U, ledger.copies());
  summary.discarded &= summary.copies == 1;
  if (count && summary.copies > 1 && summary.copies == ledger.copies()) {
    take_back_shortages(summary);
  }
  const uint32_t machines = summary.cluster_file.empty() ? 1 : count ? count->machines : summary.machines_with_copies;
  summary.machines_with_copies = summary.copies == 1 ? 1 : std::min(machines, summary.copies);
}

void describe_lack_of_copies(Summary& summary) { describe_copies(summary, {}, CopyCount{0, 0}); }

void describe_recoveries(Summary& summary, const std::vector<Recovery>& recoveries) {
  summary.recoveries.clear();
  for (const Recovery& each : recoveries) {
    summary.recoveries.push_back({each.lost, each.cause, to_ns(each.at), to_ns(each.resumed_from),
                                  in_seconds(each.wall), each.guests_repeated.value_or(summary.guests)});
  }
}

void describe_wall_time(Summary& summary, double wall_seconds) {
  summary.wall_seconds = wall_seconds;
  summary.slowdown = summary.virtual_seconds > 0 ? wall_seconds / summary.virtual_seconds : 0;
}

void describe_end(Summary& summary, Instant end) {
  summary.checkpoint_ns = std::min(summary.checkpoint_ns, to_ns(end));
  for (auto& recovery : summary.recoveries) {
    recovery.at_ns = std::min(recovery.at_ns, to_ns(end));
    recovery.resumed_from_ns = std::min(recovery.resumed_from_ns, to_ns(end));
  }
}

void describe_outcome(Summary& summary, const Outcome& outcome, const scenario::Scenario& scenario) {
  describe_end(summary, outcome.end);
  std::vector<std::string> failures = outcome.failures;
  std::ranges::sort(failures);
  failures.insert(failures.end(), summary.missing_files.begin(), summary.missing_files.end());
  if (scenario.may_branch && failures.empty()) {
    failures.push_back(
        fmt::format("the run ended at {:g} s, before --until, so no state is saved", summary.virtual_seconds));
  }
  summary.status = failures.empty() ? "completed" : "failed";
  // A coordinator may have added backtraces, on lines of their own.
  if (const std::string reason = list_some(failures, "; ");
      !summary.ended || !summary.reason.starts_with(reason + '\n')) {
    summary.reason = reason;
  }
  summary.ended = true;
  if (!summary.missing_files.empty() || summary.cause == FailureCause::kMissingFiles) {
    summary.cause = summary.missing_files.empty() ? FailureCause::kOther : FailureCause::kMissingFiles;
  }
  summary.study_mark = scenario.study_mark;
  summary.tcp = {};
  std::set<GuestId>& finished = summary.finished_guests.emplace();
  for (const auto& [guest, report] : outcome.reports) {
    summary.tcp.retransmits += report.tcp_retransmits;
    summary.tcp.timeouts += report.tcp_timeouts;
    // Reports of releases up to 0.3.0 do not say, and their scenarios were not kept as drawn.
    if (report.has_finished ||
        (scenario.as_drawn.empty() && outcome.failures.empty() && must_finish(scenario.guests.at(guest)))) {
      finished.insert(guest);
    }
  }
  add_guest_warnings(summary, outcome, scenario);
}

std::set<GuestId> guests_undone_at_the_end(const Summary& summary, const scenario::Scenario& scenario) {
  std::set<GuestId> guests;
  for (GuestId id = 0; id < scenario.guests.size(); ++id) {
    if (std::ranges::count(summary.warnings, warning_of_undone(scenario.guests[id])) > 0) {
      guests.insert(id);
    }
  }
  return guests;
}

void describe_metrics(Summary& summary, const scenario::Scenario& scenario, const std::filesystem::path& results) {
  if (!summary.finished_guests) {
    return;
  }
  records::Measurements measurements = records::measure(scenario.metrics, results, *summary.finished_guests);
  // A figure that an earlier release has shown is not changed for the sake of its last digits.
  for (const auto& [name, sum] : measurements.sums) {
    if (summary.metrics.contains(name) && summary.metrics.at(name).value == sum.in_binary) {
      measurements.figures.at(name) = sum.in_binary;
    }
  }
  const bool is_only_copy =
      !measurements.figures.empty() && records::has_figures_of_old_release(records::SavedRun(results));
  std::erase_if(summary.metrics, [&](const auto& metric) { return !measurements.figures.contains(metric.first); });
  bool has_other_figure = false;
  for (const auto& [name, value] : measurements.figures) {
    Summary::Figure& figure = summary.metrics.try_emplace(name, Summary::Figure{value}).first->second;
    if (is_only_copy && std::isfinite(figure.value) && figure.value != value) {
      has_other_figure = true;
      add_finding(summary, fmt::format("the metric {} {} {}", name, kStays,
                                       std::isfinite(value) ? fmt::to_string(value) : "null"));
    } else {
      const auto whole = measurements.wholes.find(name);
      figure = {value, whole == measurements.wholes.end() ? std::nullopt : std::optional(whole->second)};
    }
  }
  if (has_other_figure) {
    return;
  }
  records::keep_metrics(results, measurements);
  for (const std::string& warning : measurements.warnings) {
    add_warning(summary, warning);
  }
}

void describe_events(Summary& summary, const scenario::Scenario& scenario, const std::filesystem::path& results) {
  const bool has_network_events =
      !scenario.network.changes.empty() || !scenario.network.partitions.empty() ||
      std::ranges::any_of(scenario.occurrences, [](const auto& each) { return !each.router_change.routers.empty(); });
  const bool has_events =
      has_network_events || !scenario.occurrences.empty() || records::may_restart(scenario) ||
      std::ranges::any_of(scenario.guests, [](const scenario::Guest& guest) { return !guest.events.empty(); });
  summary.missed_events = 0;
  if (!has_events || summary.virtual_seconds == 0) {
    return;
  }
  records::SavedRun run(results);
  if (has_network_events) {
    run.load_network();
  }
  auto account = from_json_text<Summary>(records::event_account(run).dump(), "the account of the events");
  summary.events = std::move(account.events);
  summary.corrupted = std::move(account.corrupted);
  summary.missed_events = account.missed_events;
  summary.events_after_end = account.events_after_end;
  for (const std::string& warning : account.warnings) {
    add_warning(summary, warning);
  }
}

void describe_left_out(Summary& summary, const scenario::Scenario& scenario, const std::filesystem::path& results) {
  if (!summary.ended) {
    return;
  }
  const records::RecordsManifest manifest = records::read_manifest(results);
  uint64_t files = 0;
  uint64_t bytes = 0;
  std::vector<std::pair<uint64_t, std::string>> largest;
  for (const auto& [guest, left] : find_left_out(records::FileChoice(results, manifest, records::keeps_of(scenario)))) {
    files += left.files;
    bytes += left.bytes;
    for (const auto& [path, size] : left.largest) {
      largest.emplace_back(size, fmt::format("{}'s {} ({})", scenario.guests.at(guest).name, valid_utf8(path),
                                             scenario::format_bytes(size)));
    }
  }
  if (files == 0) {
    return;
  }
  std::ranges::stable_sort(largest, std::greater{}, [](const auto& each) { return each.first; });
  largest.resize(std::min(largest.size(), kMostListed));
  std::vector<std::string> names;
  std::ranges::transform(largest, std::back_inserter(names), [](const auto& each) { return each.second; });
  if (files > names.size()) {
    names.push_back(fmt::format("and {} more", files - names.size()));
  }
  add_warning(summary,
              fmt::format("only the smallest {} GiB of the guests' files is copied into the results, so {} stayed on "
                          "the hosts{}: {}. `simclock files` lists and fetches such files, and a guest's `keep` "
                          "chooses which are copied",
                          records::kMostBytesCopiedByDefault >> 30, scenario::format_bytes(bytes),
                          summary.cluster_file.empty() ? ", in agents/" : "", fmt::join(names, ", ")));
}

std::vector<Usage::Guest> guest_usage(const Outcome& outcome, const scenario::Scenario& scenario) {
  std::vector<Usage::Guest> guests;
  for (const auto& [guest, report] : outcome.reports) {
    guests.push_back({scenario.guests.at(guest).name, report.system_calls, report.tcp_retransmits, report.tcp_timeouts,
                      report.kernel_bytes, in_seconds(report.real_cpu), report.chores});
  }
  return guests;
}

}  // namespace simclock::cluster
