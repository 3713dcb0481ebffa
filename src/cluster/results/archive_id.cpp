#include "cluster/results/archive_id.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <charconv>

#include "base/anchored.h"
#include "base/error.h"
#include "base/serialize.h"
#include "cluster/store/disk.h"
#include "cluster/store/sealed.h"
#include "cluster/transport/key.h"
#include "records/store/folder_tree.h"
#include "records/store/manifest.h"

namespace simclock::cluster {
namespace {

constexpr std::string_view kKindOfArchiveId = "SCARCID\n";
// An id follows in the name of an empty file, which no damage to its contents can hide.
constexpr std::string_view kPastIdPrefix = "archive-was-";

std::filesystem::path archive_id_file(const std::filesystem::path& results) {
  return records::records_folder(results) / "archive-id";
}

// Not by a rename, or two machines that share the folder could each read back an id of its own.
FileDescriptor create_unless_there(const std::filesystem::path& file) try {
  return FileDescriptor::open(file, O_WRONLY | O_CREAT | O_EXCL);
} catch (const std::system_error& error) {
  if (error.code() != std::errc::file_exists) {
    throw;
  }
  return {};
}

}  // namespace

bool has_archive_id(const std::filesystem::path& results) { return stamp_of(archive_id_file(results)).has_value(); }

uint64_t archive_id_of(const std::filesystem::path& results) {
  if (!has_archive_id(results)) {
    return identify_folder(records::records_folder(results));
  }
  const std::string file = read_file(archive_id_file(results));
  const auto opened = unseal(kKindOfArchiveId, file);
  if (!opened) {
    throw InputError(fmt::format("{} is damaged; remove it, and `simclock free` makes the folder a new archive",
                                 archive_id_file(results).string()));
  }
  return decode<uint64_t>(std::string(opened->payload));
}

uint64_t ensure_archive_id(const std::filesystem::path& results) {
  const std::filesystem::path file = archive_id_file(results);
  if (const FileDescriptor created = create_unless_there(file)) {
    try {
      created.write_all(as_view(seal(kKindOfArchiveId, encode(random_id()))));
    } catch (const std::system_error&) {
      anchored::remove(file);
      throw;
    }
  }
  const uint64_t id = archive_id_of(results);
  const std::filesystem::path trace = file.parent_path() / fmt::format("{}{:016x}", kPastIdPrefix, id);
  create_unless_there(trace);
  records::sync_all({file, trace, file.parent_path()});
  return id;
}

std::set<uint64_t> past_archive_ids(const std::filesystem::path& results) {
  std::set<uint64_t> ids;
  for (const std::filesystem::path& file : list_folder(records::records_folder(results))) {
    if (const std::string name = file.filename(); name.starts_with(kPastIdPrefix)) {
      uint64_t id = 0;
      std::from_chars(name.data() + kPastIdPrefix.size(), name.data() + name.size(), id, 16);
      ids.insert(id);
    }
  }
  return ids;
}

}  // namespace simclock::cluster
