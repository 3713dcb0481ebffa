#pragma once

#include <string>
#include <vector>

#include "cluster/results/documents.h"

namespace simclock::study {

// What must stay wrong. A check that fails only because the run has broken down in another way does not count, and
// neither does one that is inconclusive.
class Failure {
 public:
  // `check` is empty for the first that failed, or else the run's own failure. `verb` is what the user wants done with
  // it. Throws InputError if there is no such failure.
  Failure(const cluster::Summary& summary, std::string check, std::string_view verb);

  // Empty for the run's own.
  [[nodiscard]] const std::string& check() const { return check_; }
  [[nodiscard]] std::string text() const;
  [[nodiscard]] bool is_in(const cluster::Summary& summary) const;
  // And no other has taken its place.
  [[nodiscard]] bool is_gone_from(const cluster::Summary& summary) const;

 private:
  [[nodiscard]] std::vector<std::string> signs_in(const cluster::Summary& summary) const;

  std::string check_;
  std::vector<std::string> signs_;
};

}  // namespace simclock::study
