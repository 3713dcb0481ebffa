#include "scenario/load.h"

#include "scenario/document/input_file.h"
#include "scenario/longest_journey.h"
#include "scenario/native_reader.h"
#include "scenario/shadow/config_reader.h"

namespace simclock::scenario {

Scenario load_scenario(const std::filesystem::path& file, const Overrides& overrides) {
  return parse_scenario(read_input_file(file == "-" ? "/dev/stdin" : file), file, overrides);
}

Scenario parse_scenario(const std::string& text, const std::filesystem::path& file, const Overrides& overrides) {
  const Document document(text, file, overrides.assignments);
  Scenario scenario =
      is_shadow_config(document) ? read_shadow_config(document, file) : read_native_scenario(document, file, overrides);
  scenario.seed = overrides.seed.value_or(scenario.seed);
  scenario.duration = overrides.duration.value_or(scenario.duration);
  scenario.window = overrides.window.value_or(scenario.window);
  document.root().blame([&] { check_longest_journey(scenario); });
  return scenario;
}

}  // namespace simclock::scenario
