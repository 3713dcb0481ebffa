#include "scenario/check_reader.h"

#include <fmt/format.h>
#include <re2/re2.h>
#include <unistd.h>

#include "base/folders.h"
#include "scenario/document/input_file.h"
#include "scenario/document/input_log.h"
#include "scenario/guests/process_reader.h"
#include "scenario/units.h"

namespace simclock::scenario {
namespace {

constexpr std::string_view kSdkOutput = "ANTITHESIS_SDK_LOCAL_OUTPUT=";

std::string parse_bound(const std::string& text) {
  if (!RE2::FullMatch(text, R"([-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d{1,3})?)")) {
    throw InputError(fmt::format("'{}' is not a number; a metric has no unit", text));
  }
  return text;
}

void read_bounds(const Field& entry, const std::vector<Metric>& metrics, Check& check) {
  entry.allow_keys({"metric", "at_least", "at_most"});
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
  entry.allow_keys({"command", "timeout"});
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
  if (std::string& program = check.command.front(); program.find('/') != std::string::npos) {
    program = path_beside(std::filesystem::path(check.folder) / file.filename(), program);
    if (access(program.c_str(), X_OK) != 0) {
      warnings.push_back(command.located(fmt::format("{} cannot be run, so the check will fail", program)));
    }
  }
}

void read_asserting_guests(const Field& entry, const GuestList& guest_list, Check& check) {
  entry.allow_keys({"antithesis"});
  check.kind = Check::Kind::kAssertions;
  for (const Field& item : entry.items_of("antithesis")) {
    for (const GuestId id : item.as([&](const std::string& name) { return guest_list.named(name); })) {
      Guest& guest = guest_list.guests()[id];
      if (guest.kind == GuestKind::kVm) {
        item.fail(guest.name + " is of kind: vm, and only process guests can report assertions");
      }
      check.guests.push_back(id);
      guest.reports_assertions = true;
      for (Process& process : guest.processes) {
        std::erase_if(process.environment, [](const std::string& each) { return each.starts_with(kSdkOutput); });
        process.environment.push_back(fmt::format("{}{}", kSdkOutput, kAssertionDevice));
      }
    }
  }
}

}  // namespace

void read_checks(const std::vector<Field>& entries, const std::filesystem::path& file, const GuestList& guest_list,
                 Scenario& scenario) {
  for (const Field& entry : entries) {
    entry.allow_keys({"metric", "at_least", "at_most", "command", "timeout", "antithesis"});
    Check check{.name = entry.key()};
    if (const std::string kind = entry.require_one_of({"metric", "command", "antithesis"}).key(); kind == "metric") {
      read_bounds(entry, scenario.metrics, check);
    } else if (kind == "command") {
      read_checker(entry, file, check, scenario.warnings);
    } else {
      read_asserting_guests(entry, guest_list, check);
    }
    scenario.checks.push_back(std::move(check));
  }
}

}  // namespace simclock::scenario
