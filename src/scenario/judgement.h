#pragma once

// The `metrics` and `checks` of a file, for a run that is over.

#include <filesystem>
#include <optional>
#include <set>
#include <string>

#include "scenario/compose/compose_reader.h"
#include "scenario/load.h"

namespace simclock::scenario {

// The file may be a whole scenario, or have only those two keys and `vars`. Failures throw InputError.
class Judgement {
 public:
  // Only the assignments and the images count among the overrides.
  Judgement(const std::filesystem::path& file, const Overrides& overrides);

  // The run's scenario, with the file's metrics, checks and warnings in place of its own. Names and variables mean what
  // they meant in the run. `from_flags` are the variables that flags are known to have set there.
  [[nodiscard]] Scenario applied_to(Scenario run, const std::set<std::string>& from_flags) const;

 private:
  [[nodiscard]] const Document& document() const { return translation_ ? translation_->native() : *native_; }
  void read_into(Scenario& run, const Document* as_run, const std::set<std::string>& changed) const;

  std::filesystem::path file_;
  std::optional<compose::Translation> translation_;
  std::optional<Document> native_;
};

}  // namespace simclock::scenario
