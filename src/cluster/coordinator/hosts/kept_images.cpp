#include "cluster/coordinator/hosts/kept_images.h"

#include <sys/stat.h>

#include "base/folder_lock.h"
#include "base/parallel.h"
#include "cluster/agent/agent.h"
#include "cluster/coordinator/hosts/local_agents.h"
#include "cluster/coordinator/hosts/sent_sources.h"
#include "rootfs/import/cache.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

bool on_one_file_system(const fs::path& one, const fs::path& other) {
  struct stat first {};
  struct stat second {};
  return stat(one.c_str(), &first) == 0 && stat(other.c_str(), &second) == 0 && first.st_dev == second.st_dev;
}

// Whenever there is a second host, the first has a copy that is apart from this one.
constexpr size_t kHostWithOriginals = 1;

bool adopt_original(const SentStore& kept, const ContentId& id, const StrongId& strong_id) {
  const fs::path name = kept.path_of(id);
  fs::create_directory(name.parent_path());
  fs::remove(name);
  fs::create_hard_link(rootfs::packed_file(id, strong_id), name);
  sync_path(name);
  // That also makes its parity.
  return kept.reread(id);
}

}  // namespace

void link_kept_images(const fs::path& results, const Setup& setup, const AddressBook& address_book) try {
  const std::set<ContentId> images = images_in(setup.bundle);
  const StrongIds strong_ids = strong_ids_in(setup.bundle);
  if (images.empty() || strong_ids.empty() || !on_one_file_system(results, rootfs::packed_folder())) {
    return;
  }
  const SentSources sources(setup, address_book);
  in_parallel(setup.hosts, setup.hosts, [&](size_t host, size_t) {
    const fs::path run = run_folder(LocalAgents::data_folder(results, host), address_book.run);
    fs::create_directories(run);
    const SentStore own(run);
    for (const ContentId& id : images) {
      const StrongId& strong_id = strong_ids.at(id);
      const fs::path folder = rootfs::folder_beside_packed(strong_id) / std::to_string(host);
      fs::create_directories(folder);
      const auto turn = FolderLock::take_turn(folder);
      const SentStore kept(folder);
      if (!kept.seems_to_hold(id) && !(host == kHostWithOriginals && adopt_original(kept, id, strong_id))) {
        kept.receive(id, strong_ids, [&](const OnData& on_data) { sources.read(0, id, on_data); });
      }
      own.link_from(kept, id);
    }
  });
} catch (const std::system_error&) {
  // The agents ask for what they lack, and say what is wrong.
}

}  // namespace simclock::cluster
