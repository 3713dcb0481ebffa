#include "scenario/check_reader.h"

#include <fmt/format.h>
#include <re2/re2.h>
#include <unistd.h>

#include <boost/algorithm/string/split.hpp>

#include "base/folders.h"
#include "scenario/document/budget.h"
#include "scenario/document/input_file.h"
#include "scenario/document/input_log.h"
#include "scenario/guests/process_reader.h"
#include "scenario/reporters.h"
#include "scenario/units.h"

namespace simclock::scenario {
namespace {

std::string parse_bound(const std::string& text) {
  if (!RE2::FullMatch(text, R"([-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d{1,3})?)")) {
    throw InputError(fmt::format("'{}' is not a number; a metric has no unit", text));
  }
  return text;
}

void read_bounds(const Field& entry, const std::vector<Metric>& metrics, Check& check) {
  entry.allow_keys({"metric", "at_least", "at_most", "from"});
  check.metric = entry.require("metric").text();
  if (std::ranges::count(metrics, check.metric, &Metric::name) == 0) {
    std::vector<std::string_view> known;
    std::ranges::transform(metrics, std::back_inserter(known), &Metric::name);
    entry.require("metric").fail(unknown_name("metric", check.metric, known));
  }
  entry.read("at_least", check.at_least, parse_bound);
  entry.read("at_most", check.at_most, parse_bound);
  if (check.at_least.empty() && check.at_most.empty()) {
    entry.fail("give it an 'at_least', an 'at_most' or both");
  }
  if (!check.at_least.empty() && !check.at_most.empty() &&
      std::strtold(check.at_least.c_str(), nullptr) > std::strtold(check.at_most.c_str(), nullptr)) {
    entry.fail("'at_least' is more than 'at_most', so nothing could pass");
  }
}

void read_checker(const Field& entry, const std::filesystem::path& file, Check& check,
                  std::vector<std::string>& warnings) {
  entry.allow_keys({"command", "timeout", "from"});
  const Field command = entry.require("command");
  check.kind = Check::Kind::kCommand;
  check.command = read_command(command);
  check.folder = without_dots(path_beside(file, "."));
  entry.read("timeout", check.timeout, parse_run_length);
  if (check.command.empty() || check.command.front().empty()) {
    command.fail("the command is empty");
  }
  // A study takes no other checker, which may follow its interpreter. A later word, or the value of an option, may name
  // a file that it writes.
  for (const std::string& word : check.command) {
    if (word.starts_with('-')) {
      break;
    }
    if (std::error_code absent; std::filesystem::is_regular_file(path_beside(file, word), absent)) {
      InputLog::note(path_beside(file, word));
      if (word != check.command.front() || !word.starts_with('/')) {
        break;
      }
    }
  }
  if (const auto program = find_checker_on_path(check)) {
    InputLog::note_alias(check.command.front() + kCheckerAlias, *program);
  }
  if (std::string& program = check.command.front(); program.find('/') != std::string::npos) {
    program = path_beside(std::filesystem::path(check.folder) / file.filename(), program);
    if (access(program.c_str(), X_OK) != 0) {
      warnings.push_back(command.located(fmt::format("{} cannot be run, so the check will fail", program)));
    }
  }
}

void read_asserting_guests(const Field& entry, const GuestList& guest_list, Check& check) {
  entry.allow_keys({"antithesis", "from"});
  check.kind = Check::Kind::kAssertions;
  for (const Field& item : entry.items_of("antithesis")) {
    for (const GuestId id : item.as([&](const std::string& name) { return guest_list.named(name); })) {
      check.guests.push_back(id);
      guest_list.guests()[id].reports_assertions = true;
    }
  }
}

void read_reporting_guests(const Field& entry, const GuestList& guest_list, Check& check) {
  for (const Field& item : entry.items_of("from")) {
    const std::vector<GuestId> guests = item.as([&](const std::string& name) { return guest_list.named(name); });
    item.blame([&] { Budget::spend(2 * guests.size() * sizeof(GuestId)); });
    check.from.insert(check.from.end(), guests.begin(), guests.end());
  }
  if (const auto from = entry.find("from"); from && check.from.empty()) {
    from->fail("it names no guest, so the check would rest on nobody");
  }
}

// No run of such a scenario could pass.
void require_reporters(const Field& entry, const Check& check, const std::vector<Metric>& metrics,
                       const std::vector<Guest>& guests) {
  const std::vector<ProcessId> reporters = cast_of(check, metrics, guests).reporters;
  if (reporters.empty() && check.kind == Check::Kind::kMetric) {
    entry.fail(
        "it rests on no process, since those with `expect: running` or `any` may never print what they know. Name the "
        "guests that report in its `from`, or give a process a `done` line");
  }
  for (const auto [guest, place] : reporters) {
    if (const Process& process = guests[guest].processes[place];
        process.done.empty() && process.restart.policy == Restart::Policy::kAlways) {
      entry.fail(fmt::format(
          "it rests on {}, which always starts again, and so never runs just once. Give that `expect: running` if it "
          "is a server, or a `done` line if it reports",
          guests[guest].name));
    }
  }
}

}  // namespace

std::optional<std::filesystem::path> find_checker_on_path(const Check& check) {
  const char* path = std::getenv("PATH");
  if (path == nullptr || check.command.empty() || check.command.front().find('/') != std::string::npos) {
    return std::nullopt;
  }
  std::vector<std::string> folders;
  for (const std::string& folder : boost::split(folders, std::string(path), [](char each) { return each == ':'; })) {
    const std::filesystem::path program = std::filesystem::path(check.folder) / folder / check.command.front();
    if (std::error_code absent;
        std::filesystem::is_regular_file(program, absent) && access(program.c_str(), X_OK) == 0) {
      return program;
    }
  }
  return std::nullopt;
}

void read_checks(const std::vector<Field>& entries, const std::filesystem::path& file, const GuestList& guest_list,
                 Scenario& scenario) {
  for (const Field& entry : entries) {
    entry.allow_keys({"metric", "at_least", "at_most", "command", "timeout", "antithesis", "from"});
    Check check{.name = entry.key(), .is_of_earlier_rule = false};
    if (const std::string kind = entry.require_one_of({"metric", "command", "antithesis"}).key(); kind == "metric") {
      read_bounds(entry, scenario.metrics, check);
    } else if (kind == "command") {
      read_checker(entry, file, check, scenario.warnings);
    } else {
      read_asserting_guests(entry, guest_list, check);
    }
    read_reporting_guests(entry, guest_list, check);
    require_reporters(entry, check, scenario.metrics, guest_list.guests());
    scenario.checks.push_back(std::move(check));
  }
}

}  // namespace simclock::scenario
