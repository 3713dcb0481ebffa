#pragma once

// How a process's end is judged and told. Statuses are as wait gives them.

#include <string>

#include "events/process_notes.h"
#include "scenario/scenario.h"

namespace simclock::kernel {

// The signal that it died of, or that a shell's exit status stands for; or 0.
int fatal_signal(int status);
// With exit status 0, or as its `stop` told it to.
bool has_succeeded(const scenario::Process& spec, int status, bool told_to_stop);
bool meets_expectation(const scenario::Process& spec, int status, bool told_to_stop);

using events::name_of;
// Its name, `what` became of it, and what the scenario expects instead.
std::string describe_unmet(const scenario::Process& spec, const std::string& what);

}  // namespace simclock::kernel
