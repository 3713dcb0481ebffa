#include "cluster/store/setup.h"

#include <algorithm>
#include <limits>

#include "base/compression.h"
#include "base/file_descriptor.h"
#include "base/file_names.h"
#include "base/hash.h"
#include "base/serialize.h"
#include "cluster/store/disk.h"
#include "cluster/store/parity.h"
#include "cluster/store/sealed.h"

namespace simclock::cluster {
namespace {

constexpr std::string_view kSetupKind = "SCSETUP\n";

std::string read_stored_setup(const std::filesystem::path& run_folder) {
  std::string file;
  read_copy(run_folder / kSetupFile, 0, std::numeric_limits<int64_t>::max(),
            [&](ByteView chunk) { file += as_text(chunk); });
  return file;
}

// These become parts of paths, and a setup may have come in anyone's results folder.
Setup with_checked_names(Setup setup) {
  const auto is_sound = [](const BundleEntry& entry) {
    return stays_inside(entry.name) && (entry.strong_id.empty() || is_file_name(entry.strong_id));
  };
  if (!std::ranges::all_of(setup.scenario.guests, is_file_name, &scenario::Guest::name) ||
      !std::ranges::all_of(setup.bundle, is_sound)) {
    throw std::runtime_error("the run's setup is damaged: the name of a guest or a file leads out of its folder");
  }
  return setup;
}

}  // namespace

std::map<ContentId, std::string> sources_of_sent_files(const Setup& setup) {
  std::map<ContentId, std::string> sources;
  // The bundle has the scenario's files first, in their order.
  for (size_t file = 0; file < std::min(setup.scenario.bundle.size(), setup.bundle.size()); ++file) {
    if (const auto& id = setup.bundle[file].sent_as) {
      sources.emplace(*id, setup.scenario.bundle[file].source);
    }
  }
  return sources;
}

std::string encode_setup(const Setup& setup) { return seal(kSetupKind, compress(encode(setup))); }

std::optional<Setup> decode_setup(std::string_view file) {
  const auto opened = unseal(kSetupKind, file);
  if (!opened) {
    return std::nullopt;
  }
  return with_checked_names(decode_stored<Setup>(decompress(opened->payload), opened->format));
}

std::optional<uint64_t> setup_checksum(std::string_view file) {
  const auto opened = unseal(kSetupKind, file);
  return opened ? std::optional(hash64(as_view(opened->payload))) : std::nullopt;
}

std::optional<uint64_t> stored_setup_checksum(const std::filesystem::path& run_folder) {
  return setup_checksum(read_stored_setup(run_folder));
}

void store_setup(const std::filesystem::path& run_folder, const std::string& file) {
  write_file_durably(run_folder / kSetupFile, as_view(file));
  ParityWriter parity(run_folder, parity_name(kSetupFile));
  parity.add(as_view(file));
  parity.flush();
}

StrongIds stored_strong_ids(const std::filesystem::path& run_folder) try {
  const auto setup = decode_setup(read_stored_setup(run_folder));
  return setup ? strong_ids_in(setup->bundle) : StrongIds{};
} catch (const std::exception&) {
  return {};  // Another release may have written it.
}

bool is_repeatable(const scenario::Scenario& scenario) {
  return std::ranges::none_of(scenario.guests, [](const auto& guest) { return !guest.cpu.repeats(); });
}

}  // namespace simclock::cluster
