#include "cluster/results/archive_id.h"

#include <fcntl.h>
#include <fmt/format.h>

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
  records::sync_all({file, file.parent_path()});
  return archive_id_of(results);
}

}  // namespace simclock::cluster
