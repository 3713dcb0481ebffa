#include "cluster/store/host_list_file.h"

#include "base/file_descriptor.h"
#include "base/serialize.h"
#include "cluster/store/disk.h"
#include "cluster/store/sealed.h"

namespace simclock::cluster {
namespace {

constexpr std::string_view kKind = "SCHOSTS\n";

}  // namespace

void store_host_list(const std::filesystem::path& run_folder, const HostList& list) {
  write_file_durably(run_folder / kHostListFile, as_view(seal(kKind, encode(list))));
}

std::optional<HostList> decode_host_list(std::string_view file) {
  const auto opened = unseal(kKind, file);
  return opened ? std::optional(decode_stored<HostList>(std::string(opened->payload), opened->format)) : std::nullopt;
}

std::optional<HostList> stored_host_list(const std::filesystem::path& run_folder) try {
  return decode_host_list(read_if_there(run_folder / kHostListFile));
} catch (const std::system_error&) {
  return std::nullopt;  // Every other host has it too.
}

}  // namespace simclock::cluster
