#include "cluster/agent/loans.h"

#include "cluster/store/file_store.h"

namespace simclock::cluster {

void take_loan(const Loan& loan, AddressBook hosts, const std::filesystem::path& run_folder) {
  if (loan.run.empty()) {
    return;
  }
  FileStore store(run_folder);
  store.adopt(path_inside(run_folder.parent_path(), loan.run));
  hosts.run = loan.run;
  hosts.addresses = loan.lenders;
  hosts.asks_who = false;
  RemoteFiles remote(std::move(hosts));
  Hosts silent;
  for (const Loan::File& wanted : loan.files) {
    const StoredFile& file = wanted.file;
    const auto gives = [&](HostId holder) {
      try {
        return !silent.contains(holder) && store.fetch(file, [&](uint64_t offset, const auto& on_chunk) {
          return remote.read(holder, {file.name, offset, file.length - offset}, on_chunk, {});
        });
      } catch (const NetworkError&) {
        silent.insert(holder);
        return false;
      }
    };
    std::ignore = std::ranges::any_of(wanted.holders, gives);
  }
}

}  // namespace simclock::cluster
