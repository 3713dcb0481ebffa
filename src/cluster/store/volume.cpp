#include "cluster/store/volume.h"

#include <fcntl.h>

#include "base/disk_wait.h"
#include "base/on_exit.h"
#include "base/serialize.h"
#include "cluster/store/parity.h"
#include "cluster/store/sealed.h"

namespace simclock::cluster {
namespace {

constexpr std::string_view kKindOfTable = "SCVOLUM\n";
constexpr uint64_t kLongestTable = 64 << 20;

std::string read_of_volume(const std::filesystem::path& run_folder, const std::string& name, uint64_t offset,
                           uint64_t length) {
  std::string bytes;
  return read_mended(run_folder, name, offset, length, [&](ByteView chunk) { bytes += as_text(chunk); }) ? bytes : "";
}

}  // namespace

std::string table_of_volume(const std::vector<StoredFile>& logs) {
  const std::string table = seal(kKindOfTable, encode(logs));
  return std::string(as_text(bytes_of(uint64_t{table.size()}))) + table;
}

std::vector<FilePlace> places_in_volumes(const std::filesystem::path& run_folder, const std::string& log,
                                         uint64_t length) {
  std::vector<FilePlace> places;
  for (const std::filesystem::path& path : list_folder(run_folder / kLogsFolder)) {
    const std::string name = kLogsFolder / path.filename();
    const std::string start = is_volume(name) ? read_of_volume(run_folder, name, 0, sizeof(uint64_t)) : "";
    const uint64_t table_bytes = start.empty() ? 0 : load<uint64_t>(as_view(start).data());
    const std::string table =
        table_bytes > kLongestTable ? "" : read_of_volume(run_folder, name, start.size(), table_bytes);
    const auto opened = unseal(kKindOfTable, table);
    uint64_t offset = start.size() + table.size();
    for (const StoredFile& each :
         opened ? decode_stored<std::vector<StoredFile>>(std::string(opened->payload), opened->format)
                : std::vector<StoredFile>{}) {
      if (each.name == log && each.length >= length) {
        places.push_back({name, offset});
      }
      offset += each.length;
    }
  }
  return places;
}

std::optional<StoredFile> write_volume(FileStore& store, const std::string& name, const std::vector<StoredFile>& logs,
                                       const std::function<std::optional<std::string>(size_t log)>& read) {
  const std::filesystem::path path = path_inside(store.folder(), name);
  StreamHash checksum;
  bool is_whole = false;
  const FileDescriptor file = store.begin_log(name);
  const OnExit leave_no_part([&] { is_whole ? void() : store.remove(name); });
  ParityWriter parity(store.folder(), parity_name(name));
  const auto write = [&](const std::string& bytes) {
    const DiskWait waiting(path);
    file.write_all(as_view(bytes));
    checksum.add(as_view(bytes));
    parity.add(as_view(bytes));
  };
  write(table_of_volume(logs));
  for (size_t log = 0; log < logs.size(); ++log) {
    const std::optional<std::string> bytes = read(log);
    if (!bytes) {
      return std::nullopt;
    }
    write(*bytes);
  }
  parity.flush();
  is_whole = true;
  return StoredFile{name, checksum.length(), checksum.value()};
}

}  // namespace simclock::cluster
