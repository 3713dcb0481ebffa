#include "cluster/store/earlier_charter.h"

#include "base/serialize.h"
#include "cluster/store/disk.h"
#include "cluster/store/sealed.h"

namespace simclock::cluster {
namespace {

struct HostsFile {
  Version version;
  std::vector<ListedHost> hosts;
  SIMCLOCK_FIELDS(version, hosts)
};

struct CharterFile {
  uint64_t term = 0;
  bool is_over = false;
  uint64_t revision = 0;
  std::vector<scenario::HostAddress> addresses;
  Duration host_timeout{};
  Duration began{};
  uint32_t epoch = 0;
  Bulletin last_word;
  scenario::HostAddress own;
  SIMCLOCK_FIELDS(term, is_over, revision, addresses, host_timeout, began, epoch, last_word, own)
};

template <class Contents>
std::optional<Contents> read_sealed(const std::filesystem::path& path, std::string_view kind) {
  const std::string file = read_if_there(path);
  const auto opened = unseal(kind, file);
  return opened ? std::optional(decode_stored<Contents>(std::string(opened->payload), opened->format)) : std::nullopt;
}

}  // namespace

void add_earlier_charter(Ledger& ledger, const std::filesystem::path& run_folder) {
  if (!ledger.charter.hosts.empty()) {
    return;
  }
  if (auto file = read_sealed<HostsFile>(run_folder / "hosts", "SCHOSTS\n")) {
    ledger.charter.hosts = std::move(file->hosts);
  }
  if (auto file = read_sealed<CharterFile>(run_folder / "charter", "SCCHART\n")) {
    ledger.custody = Custody{.term = file->term, .began = file->began}.ended_with(std::move(file->last_word));
  }
}

}  // namespace simclock::cluster
