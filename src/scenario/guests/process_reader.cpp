#include "scenario/guests/process_reader.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <csignal>
#include <cstring>

#include "scenario/document/budget.h"
#include "scenario/guests/accounts.h"
#include "scenario/guests/words.h"
#include "scenario/patterns.h"
#include "scenario/units.h"

namespace simclock::scenario {
namespace {

bool starts_with_digit(std::string_view text) { return text.find_first_of("0123456789") == 0; }

Restart parse_restart(std::string_view text) {
  using Policy = Restart::Policy;
  constexpr std::string_view kLimited = "on-failure:";
  if (text.starts_with(kLimited)) {
    return {Policy::kOnFailure, static_cast<uint32_t>(parse_integer(text.substr(kLimited.size()), 1, UINT32_MAX))};
  }
  if (text != "always" && text != "on-failure" && text != "never") {
    throw InputError(fmt::format("'{}' is none of: always, on-failure, on-failure:N, never", text));
  }
  return {text == "always" ? Policy::kAlways : text == "never" ? Policy::kNever : Policy::kOnFailure};
}

struct Settings {
  Process process;
  Environment environment;
  bool has_expect = false;

  void read(const Field& field, Random& random) {
    field.read("start", process.start, [&](std::string_view text) { return draw_duration(text, random); });
    field.read("stop", process.stop, parse_duration);
    field.read("stop_signal", process.stop_signal, parse_signal);
    field.read("restart", process.restart, parse_restart);
    field.read("expect", process.expect, parse_expectation);
    field.read("done", process.done, parse_pattern);
    has_expect |= field.find("expect").has_value();
    if (!has_expect) {
      const bool never_ends = process.restart.policy == Restart::Policy::kAlways;
      process.expect.kind = never_ends ? Expectation::Kind::kRunning : Expectation::Kind::kExitStatus;
    }
    read_environment(field.given_entries_of("env"), environment);
  }
};

// [sh, -c, "..."] is one command, while [sleep 1, sleep 2] and any list that holds a list or map are several.
bool is_one_command(const Field& run) {
  const std::vector<Field> items = run.items();
  const bool all_text = std::ranges::none_of(items, [](const Field& item) { return item.is_map() || item.is_list(); });
  return !items.empty() && all_text && items.front().text().find(' ') == std::string::npos;
}

bool is_unset(const std::string& variable, const Guest& guest) {
  return guest.container && std::ranges::count(guest.container->unset, variable) > 0;
}

// With what Docker adds.
Environment environment_of(const rootfs::Image& image, const Guest& guest) {
  Environment environment{{"HOME", Accounts(&image).home_of(guest.user.uid)}};
  if (!is_unset("HOSTNAME", guest)) {
    environment.emplace("HOSTNAME", guest.host_name());
  }
  for (const std::string& entry : image.config().environment) {
    if (const size_t equals = entry.find('=');
        equals != std::string::npos && !is_unset(entry.substr(0, equals), guest)) {
      environment[entry.substr(0, equals)] = entry.substr(equals + 1);
    }
  }
  return environment;
}

// As in Docker, another entrypoint does not get the image's command.
std::vector<std::string> command_of(const rootfs::Config& config, const Field& field, const Guest& guest) {
  const auto entrypoint = field.find("entrypoint");
  const auto given = field.find("args");
  std::vector<std::string> words = entrypoint ? read_command(*entrypoint) : config.entrypoint;
  std::vector<std::string> arguments = given ? read_command(*given) : std::vector<std::string>{};
  // To Docker's engine, an empty list is as good as none. In a scenario `args: []` means what it says.
  if (arguments.empty() && (!given || guest.container) && (!entrypoint || words.empty())) {
    arguments = config.command;
  }
  if (words == std::vector<std::string>{""}) {
    words.clear();
  }
  words.insert(words.end(), arguments.begin(), arguments.end());
  if (words.empty()) {
    field.require("image").fail("the image gives no command, so the guest needs a `run`");
  }
  return words;
}

}  // namespace

Expectation parse_expectation(std::string_view text) {
  using Kind = Expectation::Kind;
  if (text == "running" || text == "any" || text == "warn") {
    return {text == "any" ? Kind::kAny : text == "warn" ? Kind::kWarn : Kind::kRunning};
  }
  if (text.starts_with("SIG")) {
    return {Kind::kSignal, parse_signal(text)};
  }
  if (!starts_with_digit(text)) {
    throw InputError(
        fmt::format("'{}' is none of: running, any, warn, an exit status, a signal such as SIGTERM", text));
  }
  return {Kind::kExitStatus, static_cast<int>(parse_integer(text, 0, 255))};
}

int parse_signal(std::string_view text) {
  if (starts_with_digit(text)) {
    return static_cast<int>(parse_integer(text, 1, NSIG - 1));
  }
  const std::string_view bare = text.substr(text.starts_with("SIG") ? 3 : 0);
  // An image that runs systemd stops on SIGRTMIN+3. These are glibc's numbers, as Docker has them.
  constexpr int kFirstRealTime = 34;
  if (bare.starts_with("RTMIN+")) {
    return kFirstRealTime +
           static_cast<int>(parse_integer(bare.substr(bare.find('+') + 1), 0, NSIG - 1 - kFirstRealTime));
  }
  for (int signal = 1; signal < NSIG; ++signal) {
    if (const char* name = sigabbrev_np(signal); name != nullptr && bare == name) {
      return signal;
    }
  }
  throw InputError(fmt::format("unknown signal '{}'; write a name such as SIGTERM, or a number", text));
}

std::vector<std::string> read_words(const Field& command) {
  if (!command.is_list()) {
    return command.as([](std::string_view text) {
      std::vector<std::string> words = split_words(text);
      Budget::spend(words.capacity() * sizeof(std::string));
      return words;
    });
  }
  std::vector<std::string> words;
  std::ranges::transform(command.items(), std::back_inserter(words), &Field::text);
  return words;
}

std::vector<std::string> read_command(const Field& command) {
  static const RE2 kQuoted(R"((?s)\\.|'[^']*'|"(\\.|[^"\\])*"|^\s+|\s+$)", RE2::Latin1);
  // No command begins with an option, or in a URL's query.
  static const RE2 kGoesOn(R"(\s+-|://[^\s|&;<>?]*\?[^\s|&;<>]*(&[\w.-]+=[^\s|&;<>]*)*)", RE2::Latin1);
  std::vector<std::string> words = read_words(command);
  std::string bare = command.is_list() ? "" : command.text();
  const bool begins_indented = bare.find_first_of(" \t\r\n") == 0;
  RE2::GlobalReplace(&bare, kQuoted, "_");
  RE2::GlobalReplace(&bare, kGoesOn, "_");
  if (!begins_indented) {
    // A line that is indented under the first continues it. YAML's `>` folds every break but these.
    static const RE2 kIndent(R"(\n[ \t]+)", RE2::Latin1);
    RE2::GlobalReplace(&bare, kIndent, " ");
  }
  if (const size_t at = bare.find_first_of("|&;<>\n"); at != std::string::npos) {
    command.fail(fmt::format(
        "no shell reads this command, so {} would have no effect; use sh -c, put it in a script, or quote it",
        bare[at] == '\n' ? "its line break" : fmt::format("its '{}'", bare[at])));
  }
  return words;
}

void read_environment(const std::vector<Field>& entries, Environment& environment) {
  for (const Field& entry : entries) {
    const std::string name = entry.expanded_key();
    if (name.empty() || name.find('=') != std::string::npos) {
      entry.fail("a variable's name may not be empty or hold '='");
    }
    environment[name] = entry.text();
  }
}

uint64_t bytes_in(const Process& process) {
  uint64_t bytes = sizeof process;
  for (const auto* words : {&process.arguments, &process.environment}) {
    for (const std::string& word : *words) {
      bytes += sizeof(std::string) + word.size();
    }
  }
  return bytes;
}

void complete_process(Process& process, Environment given, const Field& command, const Guest& guest,
                      Programs& programs) {
  if (process.arguments.empty() || process.arguments.front().empty()) {
    command.fail("the command is empty");
  }
  if (process.stop && *process.stop <= process.start) {
    command.fail("the process would be stopped before it starts");
  }
  if (const rootfs::Image* image = programs.image_of(guest)) {
    given.merge(environment_of(*image, guest));
  }
  given.emplace("HOME", guest.working_folder);
  if (!is_unset("PATH", guest)) {
    given.emplace("PATH", kDefaultPath);
  }
  for (const auto& [name, value] : given) {
    process.environment.push_back(fmt::format("{}={}", name, value));
  }
  command.blame([&] { Budget::spend(bytes_in(process)); });
  given.emplace("PATH", kDefaultPath);
  process.program = command.blame([&] { return programs.find(process.arguments.front(), given["PATH"], guest); });
  // Programs find themselves through argv[0], and the path as written does not lead to a copy in the bundle.
  std::string& name = process.arguments.front();
  if (name.find('/') != std::string::npos && process.program.starts_with(std::string(kBundleMount) + '/')) {
    name = process.program;
  }
}

void add_further_process(const Field& command, Process::Role role, Expectation expect, Guest& guest,
                         Programs& programs) {
  if (guest.processes.empty()) {
    command.fail(fmt::format("{} has no process whose environment this could take", guest.name));
  }
  Environment environment;
  for (const std::string& entry : guest.processes.front().environment) {
    const size_t equals = entry.find('=');
    environment[entry.substr(0, equals)] = entry.substr(equals + 1);
  }
  Process process{.arguments = read_command(command), .expect = expect, .role = role};
  complete_process(process, std::move(environment), command, guest, programs);
  guest.processes.push_back(std::move(process));
}

std::vector<Process> read_processes(const Field& field, const Guest& guest, Programs& programs, Random random) {
  Settings defaults;
  const rootfs::Image* image = programs.image_of(guest);
  if (image != nullptr && !image->config().stop_signal.empty() && !field.find("stop_signal")) {
    defaults.process.stop_signal =
        field.require("image").blame([&] { return parse_signal(boost::to_upper_copy(image->config().stop_signal)); });
  }
  defaults.read(field, random);
  if (image != nullptr && !field.find("run")) {
    defaults.process.arguments = command_of(image->config(), field, guest);
    const auto given =
        field.find(field.find("entrypoint") || !image->config().entrypoint.empty() ? "entrypoint" : "args");
    complete_process(defaults.process, std::move(defaults.environment), given.value_or(field.require("image")), guest,
                     programs);
    return {defaults.process};
  }
  for (const char* key : {"entrypoint", "args"}) {
    if (const auto part = field.find(key)) {
      part->fail("`run` is the whole command, so give either that or this");
    }
  }
  const Field run = field.require("run");
  std::vector<Process> processes;
  for (const Field& item : is_one_command(run) ? std::vector{run} : run.items()) {
    Settings settings = defaults;
    if (item.is_map()) {
      item.allow_keys({"command", "start", "stop", "stop_signal", "expect", "done", "env", "restart"});
      settings.read(item, random);
    }
    const Field command = item.is_map() ? item.require("command") : item;
    settings.process.arguments = read_command(command);
    complete_process(settings.process, std::move(settings.environment), command, guest, programs);
    processes.push_back(std::move(settings.process));
  }
  return processes;
}

}  // namespace simclock::scenario
