#include "scenario/load.h"

#include "scenario/document/input_file.h"
#include "scenario/native_reader.h"

namespace simclock::scenario {

Scenario load_scenario(const std::filesystem::path& file, const Overrides& overrides) {
  return parse_scenario(read_input_file(file), file, overrides);
}

Scenario parse_scenario(const std::string& text, const std::filesystem::path& file, const Overrides& overrides) {
  const Document document(text, file, overrides.assignments);
  Scenario scenario = read_native_scenario(document, file, overrides);
  scenario.duration = overrides.duration.value_or(scenario.duration);
  scenario.window = overrides.window.value_or(scenario.window);
  return scenario;
}

}  // namespace simclock::scenario
