#pragma once

#include <vector>

#include "cluster/agent/assignment.h"
#include "cluster/store/file_store.h"
#include "cluster/transport/mailbox.h"

namespace simclock::cluster {

// Checks, fetches and syncs files in the background, one request after another, and tells the coordinator.
class Copier {
 public:
  Copier(Assignment assignment, FileStore& store, size_t threads);

  void obtain(Obtain request);
  // Checks and syncs the pieces that this host's workers wrote, and then gives the answer.
  void seal_checkpoint(Checkpointed answer);

 private:
  void post(std::function<decltype(Notice::body)(const std::stop_token&)> job);
  Obtained obtain_all(const Obtain& request, const std::stop_token& stop);
  void obtain_one(const Wanted& wanted, Obtain::Purpose purpose, RemoteFiles& remote, const std::stop_token& stop);

  Assignment assignment_;
  FileStore& store_;
  std::vector<RemoteFiles> remotes_;  // One for each thread.
  MailboxThread lane_;
};

}  // namespace simclock::cluster
