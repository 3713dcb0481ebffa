#pragma once

#include <string>
#include <vector>

#include "records/analysis/audit/findings.h"
#include "records/analysis/saved_run.h"
#include "records/store/totals.h"

namespace simclock::records {

struct Audit {
  std::vector<Finding> findings;  // In the order of Check.
  Totals totals;
  uint64_t packets_read = 0;

  [[nodiscard]] const Finding& operator[](Check check) const { return findings[static_cast<size_t>(check)]; }
  [[nodiscard]] bool passed() const;
  // What `simclock verify` prints.
  [[nodiscard]] std::string text() const;
};

// Checks every promise that records can show, on all cores. It loads the run's network meanwhile.
// Damage is a finding, not an exception.
Audit audit(SavedRun& run);

}  // namespace simclock::records
