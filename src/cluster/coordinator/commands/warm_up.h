#pragma once

// A saved state is the results folder of a run that has stopped at its RunSettings::stop_at, with what its hosts keep.

#include <filesystem>
#include <map>
#include <optional>

#include "cluster/coordinator/commands/commands.h"
#include "cluster/transport/address_book.h"

namespace simclock::cluster {

struct WarmStart {
  History history;               // To found the new run on.
  std::map<HostId, Loan> loans;  // None for local hosts, which have been given their files already.
};

// For a new run that is to go on from the invocation's state. Nothing if that cannot serve, which it tells the
// observer. Throws InputError if the invocation insists on the state, and it is not the new run's own past.
std::optional<WarmStart> adopt_warm_up(const Invocation& invocation, const std::filesystem::path& results,
                                       const AddressBook& hosts, const Setup& setup);

// Gives another folder its own names for the state. That must be empty or absent.
void link_warm_up(const std::filesystem::path& state, const std::filesystem::path& folder);

// Removes it from a cluster's hosts, if it is on one. The runs that went on from it have their own names for its files.
// Returns false if some host may still have it.
bool release_warm_up(const std::filesystem::path& state);

}  // namespace simclock::cluster
