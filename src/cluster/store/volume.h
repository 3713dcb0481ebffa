#pragma once

// A volume is its table and then the logs that the table lists, end to end. The table has its length in 8 bytes, and
// then the logs' names, lengths and checksums, wrapped as a small file is. So a host can hand over a log by its name,
// and readers need not know that it has been merged.

#include <filesystem>

#include "cluster/store/file_store.h"

namespace simclock::cluster {

std::string table_of_volume(const std::vector<StoredFile>& logs);

// Where in a host's folder a file's bytes begin.
struct FilePlace {
  std::string file;
  uint64_t offset = 0;
};

// Those in volumes that have at least so much of the log.
std::vector<FilePlace> places_in_volumes(const std::filesystem::path& run_folder, const std::string& log,
                                         uint64_t length);

// `read` gives one of the logs whole, or nothing if there is no sound copy. Nothing is then left of the volume.
std::optional<StoredFile> write_volume(FileStore& store, const std::string& name, const std::vector<StoredFile>& logs,
                                       const std::function<std::optional<std::string>(size_t log)>& read);

}  // namespace simclock::cluster
