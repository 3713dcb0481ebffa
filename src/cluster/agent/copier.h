#pragma once

#include <vector>

#include "base/disk_reserve.h"
#include "cluster/agent/detour.h"
#include "cluster/agent/stocktaker.h"
#include "cluster/store/file_store.h"
#include "cluster/store/known_packs.h"
#include "cluster/transport/mailbox.h"
#include "cluster/transport/source_order.h"

namespace simclock::cluster {

// Checks, fetches and syncs files in the background, one request after another, and tells the coordinator.
class Copier {
 public:
  // `janitor` is where files are removed in the background.
  Copier(Assignment assignment, FileStore& store, Stocktaker& stocktaker, Detour& detour, MailboxThread& janitor,
         size_t threads);

  void obtain(Obtain request);
  void merge(Merge request);
  // For a list of pieces to keep that a later request may add to.
  void prune(Pruning pruning);
  // Checks and syncs the pieces that this host's workers wrote, and then gives the answer.
  void seal_checkpoint(Checkpointed answer);
  // The same for the outcome's files, which are named as the workers left them. It answers with Done.
  void seal_outcome(Outcome outcome);
  // In the background.
  void remove_scratch(std::filesystem::path folder);
  // A plan takes the room of earlier workers' files as free. Waits until it is, if that much could matter.
  void await_room_of_old_files();

 private:
  void post(std::function<decltype(Notice::body)(const std::stop_token&)> job);
  Obtained obtain_all(const Obtain& request, const std::stop_token& stop);
  void obtain_one(const Wanted& wanted, Obtain::Purpose purpose, RemoteFiles& remote, const std::stop_token& stop);
  std::optional<std::string> read_small_log(const Wanted& wanted, RemoteFiles& remote, const std::stop_token& stop);
  void await_room(RoomFor purpose, uint64_t bytes);
  // Returns their names.
  std::vector<std::string> check_new(const std::vector<StoredFile>& files, const std::stop_token& stop);
  void shed(const std::vector<Wanted>& files);

  Assignment assignment_;
  FileStore& store_;
  Stocktaker& stocktaker_;
  Detour& detour_;
  MailboxThread& janitor_;
  size_t threads_;
  RemoteFiles live_logs_;
  SourceOrder source_order_;
  KnownPacks known_packs_{store_.folder()};
  MailboxThread lane_;
};

}  // namespace simclock::cluster
