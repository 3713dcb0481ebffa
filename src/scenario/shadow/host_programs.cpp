#include "scenario/shadow/host_programs.h"

#include <fmt/format.h>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <csignal>

#include "scenario/document/budget.h"
#include "scenario/guests/process_reader.h"
#include "scenario/guests/words.h"
#include "scenario/shadow/output_names.h"
#include "scenario/shadow/quantities.h"

namespace simclock::scenario {
namespace {

Expectation read_final_state(const Field& state) {
  using Kind = Expectation::Kind;
  if (!state.is_map()) {
    return {state.choice<Kind>({{"running", Kind::kRunning}})};
  }
  state.allow_keys({"exited", "signaled"});
  const Field how = state.require_one_of({"exited", "signaled"});
  return how.key() == "exited" ? Expectation{Kind::kExitStatus, static_cast<int>(how.integer(0, 255))}
                               : Expectation{Kind::kSignal, how.as(parse_signal)};
}

// A map, or Shadow 2's A=1;B=2.
Environment read_shadow_environment(const std::optional<Field>& field) {
  Environment environment;
  if (field && field->is_map()) {
    read_environment(field->entries(), environment);
  } else if (field) {
    std::vector<std::string> settings;
    for (const std::string& setting : boost::split(settings, field->text(), boost::is_any_of(";"))) {
      if (const size_t equals = setting.find('='); equals != std::string::npos) {
        environment[setting.substr(0, equals)] = setting.substr(equals + 1);
      }
    }
  }
  return environment;
}

// Shadow keeps each process's output in files of its own, while a guest has one pair of streams. So every process
// but the first is started by a shell that points its output at those files. A shell drops variables with odd names and
// adds its own, so the environment goes past it, as arguments of env.
void redirect_output(Process& process, size_t position) {
  std::vector<std::string> arguments{"sh", "-c", R"(exec /usr/bin/env -i -- "$@" >"$0.stdout" 2>"$0.stderr")",
                                     shadow_output_stem(process, position)};
  std::ranges::move(std::exchange(process.environment, {}), std::back_inserter(arguments));
  if (process.program.find('=') != std::string::npos) {
    arguments.insert(arguments.end(), {"/usr/bin/nice", "-n0"});  // Or env would take the path for one more variable.
  }
  arguments.push_back(process.program);
  arguments.insert(arguments.end(), process.arguments.begin() + 1, process.arguments.end());
  process.arguments = std::move(arguments);
  process.wrapped_program = std::exchange(process.program, "/bin/sh");
}

}  // namespace

void HostPrograms::read(const Field& host, Guest& guest) {
  constexpr int64_t kMostCopies = 1000;
  surroundings_.settle(guest);
  for (const Field& field : host.require("processes").items()) {
    const Process process = read_process(field, guest);
    const int64_t copies = field.integer_or("quantity", 1, 0, kMostCopies);
    field.blame([&] { Budget::spend(std::max<int64_t>(copies - 1, 0) * bytes_in(process)); });
    guest.processes.insert(guest.processes.end(), copies, process);
  }
  for (size_t position = 1; position < guest.processes.size(); ++position) {
    redirect_output(guest.processes[position], position);
  }
}

Process HostPrograms::read_process(const Field& field, const Guest& guest) {
  field.allow_keys({"path", "args", "environment", "start_time", "shutdown_time", "shutdown_signal",
                    "expected_final_state", "quantity", "stop_time"});
  Process process{.expect = {for_shadow_2_ ? Expectation::Kind::kNoFailure : Expectation::Kind::kExitStatus}};
  if (field.find("stop_time")) {
    process = {.stop_signal = SIGKILL, .expect = {Expectation::Kind::kAny}};
  }
  field.read("start_time", process.start, parse_shadow_time);
  field.read("stop_time", process.stop, parse_shadow_time);
  field.read("shutdown_time", process.stop, parse_shadow_time);
  field.read("shutdown_signal", process.stop_signal, parse_signal);
  if (const auto state = field.find("expected_final_state")) {
    process.expect = read_final_state(*state);
  }
  process.expect.excused_by_stop = false;
  const Field path = field.require("path");
  process.arguments = {path.text()};
  if (const auto args = field.find("args")) {
    const auto split = [](std::string_view text) { return split_words(text, Dialect::kOfGlib); };
    for (const std::string& word : args->is_list() ? read_words(*args) : args->as(split)) {
      args->blame([&] { surroundings_.add_named_in_word(word); });
      process.arguments.push_back(word);
    }
  }
  Environment environment = read_shadow_environment(field.find("environment"));
  for (const auto& setting : environment) {
    field.blame([&] { surroundings_.add_named_in_word(setting.second); });
  }
  complete_process(process, std::move(environment), path, guest, programs_);
  return process;
}

}  // namespace simclock::scenario
