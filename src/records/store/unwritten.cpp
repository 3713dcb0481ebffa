#include "records/store/unwritten.h"

#include <fcntl.h>
#include <unistd.h>

#include <utility>

#include "base/error.h"
#include "records/store/folder_tree.h"
#include "records/store/manifest.h"

namespace simclock::records {
namespace {

namespace fs = std::filesystem;

// Linux drops only whole folios, which may be huge pages.
constexpr uint64_t kBytesAtOnce = 8 << 20;

// A guest's file keeps its mode, which may shut its owner out.
FileDescriptor open_despite_mode(const EntryAt& entry, mode_t mode, int flags) {
  const auto open = [&] { return openat(entry.folder, entry.name.c_str(), flags | O_NOFOLLOW | O_CLOEXEC); };
  const std::string failure = "cannot open " + entry.name;
  if ((mode & (flags == O_RDONLY ? S_IRUSR : S_IWUSR)) != 0) {
    return FileDescriptor(check_call(open(), failure));
  }
  check_call(fchmodat(entry.folder, entry.name.c_str(), mode | S_IRUSR | S_IWUSR, 0), failure);
  FileDescriptor file(check_call(open(), failure));
  check_call(fchmod(file.get(), mode), failure);
  return file;
}

void write_again(const EntryAt& entry, mode_t mode, uint64_t from, uint64_t size) {
  const FileDescriptor input = open_despite_mode(entry, mode, O_RDONLY);
  FileDescriptor output;
  // Only clean pages are dropped. This also takes an old error, which would else fail the next sync.
  sync_file_range(input.get(), 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
  for (off_t data = 0;
       (data = lseek(input.get(), static_cast<off_t>(from), SEEK_DATA)) >= 0 && std::cmp_less(data, size);) {
    const uint64_t at = data - data % kBytesAtOnce;
    from = at + kBytesAtOnce;
    const auto read = [&](Bytes& bytes) {
      bytes.resize(std::min(kBytesAtOnce, size - at));
      const ssize_t got = pread(input.get(), bytes.data(), bytes.size(), static_cast<off_t>(at));
      bytes.resize(std::max<ssize_t>(got, 0));
      return got;
    };
    Bytes shown;
    Bytes on_disk;
    check_call(read(shown), "cannot read " + entry.name);
    posix_fadvise(input.get(), static_cast<off_t>(at), kBytesAtOnce, POSIX_FADV_DONTNEED);
    read(on_disk);  // What was never written gives zeros on XFS, and an error on ext4.
    const ByteView lacking(std::ranges::mismatch(shown, on_disk).in1, shown.end());
    if (!lacking.empty()) {
      if (!output) {
        output = open_despite_mode(entry, mode, O_WRONLY);
      }
      output.seek(at + shown.size() - lacking.size());
      output.write_all(lacking);
    }
  }
  if (output) {
    check_call(fsync(output.get()), "cannot sync " + entry.name);
  }
}

// A manifest is put in place only once the sync of its tapes has succeeded. But a run on one host may put its syncs
// off.
std::map<std::string, uint64_t> synced_lengths(const fs::path& results) try {
  std::map<std::string, uint64_t> lengths;
  for (const RecordsManifest manifest = read_manifest(results); const auto& [id, tape] : manifest.tapes) {
    lengths[records_folder({}) / id.file_name()] = manifest.on_two_hosts_until > kStart ? tape.bytes : 0;
  }
  return lengths;
} catch (const std::system_error& error) {
  return error.code() == std::errc::io_error ? throw : std::map<std::string, uint64_t>{};
} catch (const std::runtime_error&) {
  return {};
}

}  // namespace

void write_again_what_is_unwritten(const fs::path& results, const std::vector<std::string>& names) {
  const std::map<std::string, uint64_t> synced = synced_lengths(results);
  for (const fs::path name : names) {
    bool is_writing = false;
    const auto visit = [&](const std::string& path, const EntryAt& entry, const struct stat& status) {
      const bool is_draft = name == records_folder({}) && (path.ends_with(".partial") || path.ends_with(".next"));
      const auto known = synced.find(name / path);
      if (const uint64_t from = known == synced.end() ? 0 : known->second;
          S_ISREG(status.st_mode) && !is_draft && std::cmp_less(from, status.st_size)) {
        is_writing = true;
        try {
          write_again(entry, status.st_mode, from, status.st_size);
        } catch (const std::system_error& error) {
          // Another user may have put a file there.
          const bool is_closed =
              error.code() == std::errc::permission_denied || error.code() == std::errc::operation_not_permitted;
          if (!is_closed || status.st_uid == geteuid()) {
            throw;
          }
        }
        is_writing = false;
      }
    };
    try {
      FolderCursor cursor(results);
      if (const auto status = cursor.locate(name.native()).status(); status && S_ISREG(status->st_mode)) {
        visit("", cursor.locate(name.native()), *status);
      } else if (status) {
        walk_tree(results / name, visit);
      }
    } catch (const std::system_error& error) {
      if (is_writing && error.code() != std::errc::no_such_file_or_directory) {
        throw;
      }
    }
  }
}

}  // namespace simclock::records
