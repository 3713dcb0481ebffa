#pragma once

// records/run.json and records/network.json: the parts of the scenario that readers need, in a form that does not
// change when our structs do. They are apart because the network can be large, and most readers do without it.

#include <array>
#include <filesystem>

#include "records/store/manifest.h"
#include "scenario/scenario.h"

namespace simclock::records {

// Is shown all guests' names and groups, and says which of them are wanted in full. Empty means all.
using ChooseGuests = std::function<std::vector<bool>(const std::vector<scenario::Guest>&)>;

// In the order of scenario::GuestEvent::Kind.
inline constexpr std::array kGuestEventNames = {"kill",  "start",   "pause", "resume",  "signal",  "set",  "unset",
                                                "crash", "recover", "exec",  "release", "corrupt", "move", "renew"};

// Whether a process has a `restart`. What read_run returns tells that too.
bool may_restart(const scenario::Scenario& scenario);

// Writes both files, and puts their checksums in `manifest`.
void describe_run(const std::filesystem::path& results, const scenario::Scenario& scenario, RecordsManifest& manifest);

// The run's settings, and each guest's name, address, access link and events. The network is left empty.
scenario::Scenario read_run(const std::filesystem::path& results, const RecordsManifest& manifest,
                            const ChooseGuests& choose = {});

// Adds the network to what read_run returned.
void read_network(const std::filesystem::path& results, const RecordsManifest& manifest, scenario::Scenario& run);

}  // namespace simclock::records
