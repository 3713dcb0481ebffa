#include "scenario/document/budget.h"

#include <utility>

#include "base/error.h"
#include "scenario/limits.h"
#include "scenario/units.h"

namespace simclock::scenario {
namespace {

thread_local Budget* present = nullptr;

}  // namespace

Budget::Budget() : outer_(std::exchange(present, this)) {}

Budget::~Budget() { present = outer_; }

void Budget::spend(uint64_t bytes) {
  if (present != nullptr && (present->spent_ += bytes) > kMaxScenarioBytes) {
    throw InputError("with its templates, aliases and counts expanded, the scenario grows past the limit of " +
                     format_bytes(kMaxScenarioBytes));
  }
}

}  // namespace simclock::scenario
