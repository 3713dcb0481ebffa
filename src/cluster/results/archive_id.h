#pragma once

// An archive is known by an id that is stored in it, since nothing else is the same from every machine that has the
// folder mounted. A copy of the folder has that id too, and so counts as the same archive.

#include <cstdint>
#include <filesystem>
#include <set>

namespace simclock::cluster {

bool has_archive_id(const std::filesystem::path& results);

// Of a folder with records. Releases up to 0.15.0 stored none, and went by identify_folder.
// Throws InputError if the stored one is damaged.
uint64_t archive_id_of(const std::filesystem::path& results);

// Gives the folder one unless it has one. Returns once that is on disk.
uint64_t ensure_archive_id(const std::filesystem::path& results);

// Every id that the folder has had, or that the one had of which it is a copy.
std::set<uint64_t> past_archive_ids(const std::filesystem::path& results);

}  // namespace simclock::cluster
