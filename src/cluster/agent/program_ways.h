#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/protocol/ledger.h"

namespace simclock::cluster {

inline constexpr const char* kWaysFile = "ways";

// How this host's paths lead to the run's programs and libraries. Guests follow links themselves, one name at a time,
// so a checksum holds them to a file only if each link and folder on the way to it is held too.
struct ProgramWays {
  Fingerprints files;    // By true path.
  Fingerprints answers;  // The hash of what each step's look-up and link give, by guest::question_about.
  SIMCLOCK_FIELDS(files, answers)

  // Returns false, and adds nothing, unless `file` now leads to that version. Of each step, it keeps the first answer.
  bool add(const std::string& file, uint64_t fingerprint);
};

// Of a host's kWaysFile. Nothing if it is damaged.
std::optional<ProgramWays> decode_ways(const std::string& file);

// The paths that are a link on one host, and another link or none on another. The run has no version of such a step
// until guests have taken it.
std::set<std::string> disputed_steps(const std::vector<ProgramWays>& hosts);

// The ways as this host first found them in the run of that folder, or in the one that it `adopts`, if that is not
// empty. Leaves out those to programs that it has always lacked. A turn of only `disputed` steps is taken for a
// mending.
ProgramWays keep_ways_to(const Fingerprints& programs, const std::filesystem::path& run_folder,
                         const std::string& adopts, const std::set<std::string>& disputed);

}  // namespace simclock::cluster
