#include "scenario/judgement.h"

#include <fmt/format.h>

#include "base/serialize.h"
#include "scenario/check_reader.h"
#include "scenario/document/budget.h"
#include "scenario/document/input_file.h"
#include "scenario/guests/guest_reader.h"
#include "scenario/metric_reader.h"
#include "scenario/native_reader.h"
#include "scenario/test_commands.h"

namespace simclock::scenario {
namespace {

std::optional<Field> variable_in(const Field& root, const std::string& name) {
  const std::vector<Field> variables = root.entries_of("vars");
  const auto found = std::ranges::find(variables, name, &Field::key);
  return found == variables.end() ? std::nullopt : std::optional(*found);
}

void require_recorded_assertions(const Scenario& judged, const std::vector<bool>& had_device, const Field& root) {
  for (const Check& check : judged.checks) {
    for (const GuestId guest : check.guests) {
      if (!had_device[guest]) {
        root.require("checks")
            .require(check.name)
            .fail(fmt::format("no check of the run named {} under `antithesis`, so its assertions were not recorded",
                              judged.guests[guest].name));
      }
    }
  }
}

}  // namespace

Judgement::Judgement(const std::filesystem::path& file, const Overrides& overrides) : file_(file) {
  const Budget budget;
  const std::string text = read_input_file(file == "-" ? "/dev/stdin" : file);
  if (compose::is_compose_file(text, file)) {
    translation_.emplace(text, file, overrides);
  } else {
    native_.emplace(text, file, overrides.assignments);
  }
  const Field root = document().root();
  check_top_level_keys(root);
  if (root.entries_of("metrics").empty() && root.entries_of("checks").empty()) {
    throw InputError(
        fmt::format("{} has no `metrics` and no `checks`, so there is nothing to judge by", file.string()));
  }
  for (const Assignment& assignment : parse_assignments(overrides.assignments)) {
    if (const std::string top = assignment.path.substr(0, assignment.path.find('.'));
        native_ && top != "vars" && top != "metrics" && top != "checks") {
      assignment.origin.fail("the run is over, so only `metrics`, `checks` and `vars` can change");
    }
  }
}

// `changed` are the variables that the file has the last word on.
void Judgement::read_into(Scenario& run, const Document* as_run, const std::set<std::string>& changed) const {
  Scope scope;
  const Field root = document().root(&scope);
  GuestList guest_list(run.guests);
  if (as_run != nullptr) {
    for (const Field& variable : as_run->root(&scope).entries_of("vars")) {
      define_variable(changed.contains(variable.key()) ? *variable_in(root, variable.key()) : variable, scope);
    }
  }
  for (const Field& variable : root.entries_of("vars")) {
    if (scope.find(variable.key()) == nullptr) {
      define_variable(variable, scope);
    }
  }
  scope.define("seed", std::to_string(run.seed));
  if (as_run != nullptr) {
    const Field groups = as_run->root(&scope).require("guests");
    define_group_counts(groups, scope);
    std::ranges::for_each(groups.entries(), [&](const Field& group) { guest_list.add_group(group.key()); });
  }
  run.metrics.clear();
  run.checks.clear();
  run.warnings.clear();
  const std::filesystem::path place = place_of(root, file_);
  read_metrics(root.entries_of("metrics"), place, guest_list, run);
  read_checks(root.entries_of("checks"), place, guest_list, run);
  add_check_of_test_commands(root, run);
}

Scenario Judgement::applied_to(Scenario run, const std::set<std::string>& from_flags) const {
  const Budget budget;
  std::optional<Document> drawn;
  const Document* as_run = run.as_drawn.empty() ? nullptr : &drawn.emplace(run.as_drawn, "the run's scenario");
  std::vector<bool> had_device;
  std::ranges::transform(run.guests, std::back_inserter(had_device), &Guest::reports_assertions);

  std::set<std::string> changed;
  std::vector<Field> doubtful;
  for (const Field& variable : document().root().entries_of("vars")) {
    const auto earlier = as_run == nullptr ? std::nullopt : variable_in(as_run->root(), variable.key());
    if (variable.is_from_flag()) {
      changed.insert(variable.key());
    } else if (earlier && earlier->node().text != variable.node().text && !from_flags.contains(variable.key())) {
      doubtful.push_back(variable);
    }
  }
  // Nothing tells an edit of the file from a flag that the run had, so the run's value holds, but not in silence.
  const auto rules_with = [&](const std::set<std::string>& variables) {
    read_into(run, as_run, variables);
    return encode(run.metrics) + encode(run.checks);
  };
  const std::string rules = rules_with(changed);
  std::erase_if(doubtful, [&](const Field& variable) {
    std::set<std::string> more = changed;
    more.insert(variable.key());
    try {
      return rules_with(more) == rules;
    } catch (const InputError&) {
      return false;
    }
  });
  read_into(run, as_run, changed);
  for (const Field& variable : doubtful) {
    run.warnings.push_back(variable.located(
        fmt::format("the run's own value counts, which is {}. To judge by another, give --set vars.{}=VALUE",
                    variable_in(as_run->root(), variable.key())->node().text, variable.key())));
  }
  require_recorded_assertions(run, had_device, document().root());
  return run;
}

}  // namespace simclock::scenario
