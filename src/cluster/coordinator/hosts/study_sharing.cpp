#include "cluster/coordinator/hosts/study_sharing.h"

#include "base/anchored.h"
#include "base/folder_lock.h"
#include "base/parallel.h"
#include "cluster/agent/agent.h"
#include "cluster/coordinator/hosts/local_agents.h"
#include "cluster/coordinator/hosts/sent_sources.h"

namespace simclock::cluster {

namespace fs = std::filesystem;

void share_sent_files_in_study(const fs::path& results, const Setup& setup, const AddressBook& address_book) try {
  const fs::path study = fs::absolute(results).parent_path();
  const std::vector<ContentId> wanted = sent_apart(setup.bundle);
  if (wanted.empty() || !fs::exists(study / "study.json")) {
    return;
  }
  // Runs start together, so the first puts the files in place itself while the others wait.
  const auto turn = FolderLock::take_turn(study);
  const SentSources sources(setup, address_book);
  const StrongIds strong_ids = strong_ids_in(setup.bundle);
  in_parallel(setup.hosts, setup.hosts, [&](size_t host, size_t) {
    anchored::create_directories(run_folder(LocalAgents::data_folder(results, host), address_book.run));
    const auto folder_in = [&](const fs::path& run) {
      return run_folder(LocalAgents::data_folder(run, host), address_book.run);
    };
    SentStore store(folder_in(results));
    store.trust(images_in(setup.bundle));
    for (const fs::path& other : fs::directory_iterator(study)) {
      store.borrow(wanted, strong_ids, folder_in(other).parent_path(), stored_strong_ids);
    }
    for (const ContentId& id : store.lacking(wanted)) {
      store.receive(id, strong_ids, [&](const OnData& on_data) { sources.read(0, id, on_data); });
    }
    store.sync(wanted);
  });
} catch (const std::system_error&) {
  // The agents ask for what they lack, and say what is wrong.
}

}  // namespace simclock::cluster
