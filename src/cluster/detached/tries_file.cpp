#include "cluster/detached/tries_file.h"

#include "base/disk_wait.h"
#include "base/file_descriptor.h"
#include "base/serialize.h"
#include "cluster/store/disk.h"
#include "cluster/store/sealed.h"

namespace simclock::cluster {
namespace {

constexpr const char* kTriesFile = "tries";
constexpr std::string_view kKind = "SCTRIES\n";

}  // namespace

void note_try(const std::filesystem::path& run_folder, const Setbacks& if_it_dies) {
  write_file_durably(run_folder / kTriesFile, as_view(seal(kKind, encode(if_it_dies))));
}

void strike_try(const std::filesystem::path& run_folder) {
  const DiskWait waiting(run_folder);
  std::error_code ignored;
  std::filesystem::remove(run_folder / kTriesFile, ignored);
}

Setbacks noted_setbacks(const std::filesystem::path& run_folder) {
  const std::string file = read_if_there(run_folder / kTriesFile);
  const auto opened = unseal(kKind, file);
  return opened ? decode_stored<Setbacks>(std::string(opened->payload), opened->format) : Setbacks{};
}

}  // namespace simclock::cluster
