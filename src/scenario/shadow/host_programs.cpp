#include "scenario/shadow/host_programs.h"

#include <fmt/format.h>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <csignal>
#include <set>

#include "scenario/guests/process_reader.h"
#include "scenario/shadow/output_layout.h"
#include "scenario/shadow/quantities.h"

namespace simclock::scenario {
namespace {

namespace fs = std::filesystem;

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
// but the first is started by a shell that points its output at those files.
void redirect_output(Process& process, size_t position) {
  std::vector<std::string> arguments{"sh", "-c", R"(exec "$@" >"$0.stdout" 2>"$0.stderr")",
                                     shadow_output_stem(process, position), process.program};
  arguments.insert(arguments.end(), process.arguments.begin() + 1, process.arguments.end());
  process.arguments = std::move(arguments);
  process.program = "/bin/sh";
}

}  // namespace

void HostPrograms::read(const Field& host, Guest& guest) {
  constexpr int64_t kMostCopies = 1000;
  host.blame([&] { add_template_files(guest); });
  for (const Field& field : host.require("processes").items()) {
    const Process process = read_process(field, guest);
    guest.processes.insert(guest.processes.end(), field.integer_or("quantity", 1, 0, kMostCopies), process);
  }
  for (size_t position = 1; position < guest.processes.size(); ++position) {
    redirect_output(guest.processes[position], position);
  }
}

void HostPrograms::add_template_files(Guest& guest) {
  if (!template_folder_) {
    return;
  }
  const fs::path folder = fs::path(*template_folder_) / "hosts" / guest.name;
  std::error_code absent;
  for (const fs::path& entry : std::set<fs::path>(fs::directory_iterator(bundle_.source_of(folder), absent), {})) {
    guest.files.push_back({entry.filename(), bundle_.add(folder / entry.filename())});
  }
}

Process HostPrograms::read_process(const Field& field, const Guest& guest) {
  field.allow_keys({"path", "args", "environment", "start_time", "shutdown_time", "shutdown_signal",
                    "expected_final_state", "quantity", "stop_time"});
  Process process;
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
  const Field path = field.require("path");
  process.arguments = {path.text()};
  if (const auto args = field.find("args")) {
    for (const std::string& word : read_words(*args)) {
      process.arguments.push_back(args->blame([&] { return relocated(word, guest.name); }));
    }
  }
  Environment environment = read_shadow_environment(field.find("environment"));
  for (auto& setting : environment) {
    setting.second = field.blame([&] { return relocated(setting.second, guest.name); });
  }
  complete_process(process, std::move(environment), path, guest.files, programs_);
  return process;
}

// A Shadow process works in DATA/hosts/NAME, and reaches its inputs by paths such as ../../../app.conf. Those that
// exist are bundled, and the word is changed to say where the guest finds them.
std::string HostPrograms::relocated(const std::string& word, const std::string& host) {
  constexpr const char* kDelimiters = " \t\n'\"=:;,<>|&()";
  std::string result;
  for (size_t begin = 0; begin < word.size();) {
    const size_t end = std::min(word.find_first_of(kDelimiters, begin), word.size());
    std::string piece = word.substr(begin, end - begin);
    if (piece.starts_with("../")) {
      const fs::path in_data = (fs::path("hosts") / host / piece).lexically_normal();
      const fs::path base = *in_data.begin() == ".." ? data_folder_ : fs::path(template_folder_.value_or(""));
      const std::string source = (base / in_data).lexically_normal();
      std::error_code absent;
      if (!base.empty() && fs::exists(bundle_.source_of(source), absent)) {
        piece = fmt::format("{}/{}{}", kBundleMount, bundle_.add(source), piece.ends_with('/') ? "/" : "");
      }
    }
    result += piece + word.substr(end, 1);
    begin = end + 1;
  }
  return result;
}

}  // namespace simclock::scenario
