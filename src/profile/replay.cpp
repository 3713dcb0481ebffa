#include "profile/replay.h"

#include <fmt/format.h>

#include "base/error.h"
#include "guest/stack_samples.h"
#include "records/store/guest_output.h"

namespace simclock::profile {

std::filesystem::path take_samples(replay::Recording& recording, const scenario::Sampling& span,
                                   const replay::Stage& stage) {
  scenario::Scenario scenario = replay::unobserved(recording.scenario());
  scenario::Guest& guest = scenario.guests.at(span.guest);
  if (guest.kind == scenario::GuestKind::kVm) {
    throw InputError(guest.name + " is of kind: vm, and only a process guest's stacks can be taken");
  }
  scenario.sampling = span;
  guest.keep = std::vector<std::string>{guest::samples::kFolder};
  const cluster::Summary summary = recording.repeat(scenario, stage);
  std::filesystem::path samples =
      records::guest_folder(stage.invocation.results, guest.name) / "files" / guest::samples::kFolder;
  if (!std::filesystem::exists(samples)) {
    throw std::runtime_error(fmt::format("the replay did not reach its end: {}", summary.reason));
  }
  recording.require_same_past(stage.invocation.results, span.until, span.guest);
  return samples;
}

}  // namespace simclock::profile
