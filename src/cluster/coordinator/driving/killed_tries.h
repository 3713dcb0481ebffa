#pragma once

// A try at a new run has an id that only its command knows. So that a later `resume` can remove what a killed one has
// left on the hosts, the results folder notes that id for as long as the try lasts.

#include "cluster/coordinator/hosts/contact.h"
#include "cluster/results/results_folder.h"

namespace simclock::cluster {

void note_new_run(const ResultsFolder& folder, const std::string& run);
void forget_new_run(const ResultsFolder& folder);

// Adds a warning to `summary` if something has to stay.
void remove_killed_try(const ResultsFolder& folder, AddressBook hosts, Summary& summary);

std::string describe_left_try(const std::string& run);

}  // namespace simclock::cluster
