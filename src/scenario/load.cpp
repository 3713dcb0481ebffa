#include "scenario/load.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include "base/secrets.h"
#include "base/serialize.h"
#include "scenario/compose/compose_reader.h"
#include "scenario/document/budget.h"
#include "scenario/document/input_file.h"
#include "scenario/longest_journey.h"
#include "scenario/native_reader.h"
#include "scenario/shadow/config_reader.h"

namespace simclock::scenario {
namespace {

void refuse_overridden_assignments(const Field& root, const Overrides& overrides) {
  const auto refuse = [](bool is_overridden, const std::optional<Field>& field, const std::string& flag) {
    if (is_overridden && field && field->is_from_flag()) {
      field->fail(flag + " would undo this; give only one of the two");
    }
    if (is_overridden && field) {
      field->node().is_overridden = true;  // So a variable that only it uses is idle.
    }
  };
  const auto general = root.find("general");
  refuse(overrides.seed.has_value(), general.value_or(root).find("seed"), "--seed or --seeds");
  refuse(overrides.duration.has_value(), general ? general->find("stop_time") : root.find("duration"), "--duration");
  refuse(overrides.window.has_value(), root.find("window"), "--window");
}

// All of a scenario goes to the hosts and into the results, whichever file, flag or variable it came from.
void refuse_keys(const Scenario& scenario, const std::filesystem::path& file) {
  if (!holds_key(encode(scenario))) {
    return;
  }
  const auto guest = std::ranges::find_if(scenario.guests, [](const Guest& each) { return holds_key(encode(each)); });
  throw InputError(
      fmt::format("{}: {} holds the cluster's key, which would reach the guests and the results; take it out of every "
                  "variable, argument and text",
                  file.string(), guest == scenario.guests.end() ? "the scenario" : "guest " + guest->name));
}

// By the text, since manifests often hold several documents or Helm's templates, which would be refused for that.
void refuse_kubernetes_manifest(const std::string& text, const std::filesystem::path& file) {
  const auto has_top_key = [&](const char* keys) {
    return RE2::PartialMatch(
        text, RE2(fmt::format(R"re((?m)(?:^(?:\xEF\xBB\xBF)?|(?:^|[{{,])\s*")(?:{})"?\s*:)re", keys), RE2::Latin1));
  };
  if (has_top_key("apiVersion") && has_top_key("kind") && !has_top_key("guests|services|include|general")) {
    throw InputError(fmt::format(
        "{}: this is a Kubernetes manifest, which simclock cannot run. Describe its pods as the `guests` of "
        "a scenario, each with an `image`, or as the services of a Compose file",
        file.string()));
  }
}

Scenario read_document(const Document& document, const std::filesystem::path& file, const Overrides& overrides) {
  Scenario scenario =
      is_shadow_config(document) ? read_shadow_config(document, file) : read_native_scenario(document, file, overrides);
  refuse_overridden_assignments(document.root(), overrides);
  document.refuse_idle_assignments();
  scenario.seed = overrides.seed.value_or(scenario.seed);
  scenario.duration = overrides.duration.value_or(scenario.duration);
  scenario.window = overrides.window.value_or(scenario.window);
  document.root().blame([&] { check_longest_journey(scenario); });
  refuse_keys(scenario, file);
  return scenario;
}

}  // namespace

Scenario load_scenario(const std::filesystem::path& file, const Overrides& overrides) {
  return parse_scenario(read_input_file(file == "-" ? "/dev/stdin" : file), file, overrides);
}

Scenario parse_scenario(const std::string& text, const std::filesystem::path& file, const Overrides& overrides) {
  const Budget budget;
  refuse_kubernetes_manifest(text, file);
  if (compose::is_compose_file(text, file)) {
    const compose::Translation translation(text, file, overrides);
    Scenario scenario = read_document(translation.native(), file, overrides);
    scenario.warnings.insert(scenario.warnings.begin(), translation.warnings().begin(), translation.warnings().end());
    scenario.as_drawn.insert(0, scenario.as_drawn.empty() ? "" : kFromComposeLine);
    return scenario;
  }
  if (!overrides.images.empty()) {
    throw InputError("--images is only for a Compose file; a scenario's `image` gives a path");
  }
  return read_document(Document(text, file, overrides.assignments), file, overrides);
}

}  // namespace simclock::scenario
