#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "base/folder_lock.h"
#include "cluster/agent/bookings.h"
#include "cluster/agent/data_folder.h"
#include "cluster/agent/file_server.h"
#include "cluster/agent/own_numbers.h"
#include "cluster/agent/switchboard.h"
#include "cluster/transport/channel.h"
#include "cluster/transport/greeting.h"

namespace simclock::cluster {

class HostedRun;

// Where an agent with this data folder keeps a run.
std::filesystem::path run_folder(const std::filesystem::path& data_folder, const std::string& run);

// One host of a cluster. It serves any number of runs, and gives each command's connection a thread.
class Agent {
 public:
  // Takes a line for the operator, from any thread.
  using Log = std::function<void(const std::string&)>;

  // Throws InputError if the folder cannot be written, other users control it, or another agent is using it.
  Agent(
      const std::filesystem::path& data_folder, const Key& key, Log log = [](const std::string&) {},
      FolderUse use = FolderUse::kOwn, std::string rack = {});

  // Looks after the runs that are left to this host. Any thread may call it.
  class Steward {
   public:
    virtual ~Steward() = default;
    virtual CaretakerNews answer(const std::string& run, const CaretakerCall& call) = 0;
    // The run's hosts or custody may have changed, or this host been released.
    virtual void on_new_seat(const std::string& run) = 0;
  };
  // Call it before serving. Without one, this host coordinates no run.
  void appoint(Steward& steward) { steward_ = &steward; }

  [[noreturn]] void serve(const FileDescriptor& listener);
  // From now on it joins only runs that count on it.
  void begin_draining();
  [[nodiscard]] bool is_draining() const { return is_draining_; }
  bool has_coordinator(const std::string& run) { return switchboard_.has_session(run); }
  struct Disturbed : std::exception {};
  // For each step of work on a run's files outside an epoch. Throws Disturbed if a coordinator is at the same files.
  void give_way(const std::string& run, bool is_unhurried);
  HostAnswer ask_coordinator(const std::string& run, const HostRequest& request) {
    return switchboard_.ask(run, request);
  }

  [[nodiscard]] const std::filesystem::path& data_folder() const { return data_folder_; }
  [[nodiscard]] const Key& key() const { return key_; }
  void log(const std::string& line) const { log_(line); }
  [[nodiscard]] std::vector<std::string> stored_runs() const;
  Seat seat_in(const std::string& run);
  // See HostedRun.
  void note_release(const std::string& run, const Vote& as_of);

 private:
  void hand_over(std::unique_ptr<Channel> channel, Greeting greeting);
  void serve_connection(std::unique_ptr<Channel> channel, const Greeting& greeting);
  void serve_coordinator(std::unique_ptr<Channel> channel, const std::string& id, const Inquiry& inquiry,
                         Duration patience);
  Facts gather_facts(HostedRun& run, const std::filesystem::path& folder, const Inquiry& inquiry) const;
  FolderAnswer answer_folder_call(const std::string& run, const FolderCall& call);
  SoundCopies answer_mend_call(const std::string& run, const MendCall& call, Duration patience);
  void tell_steward(const std::string& run);
  std::shared_ptr<HostedRun> find_run(const std::string& id);

  std::filesystem::path data_folder_;
  FolderUse use_;
  std::string rack_;  // It is never kept in the data folder, which may be carried to another rack.
  Key key_;
  Log log_;
  Steward* steward_ = nullptr;
  uint64_t instance_ = random_id();
  FolderLock folder_lock_;
  FileServer file_server_;
  RunThreads ushers_{1};  // They take other hosts' links to their runs, which may be waiting for the disk.
  Bookings bookings_;
  OwnNumbers own_numbers_;
  Switchboard switchboard_;
  std::atomic<bool> is_draining_ = false;
  std::atomic<bool> is_mending_ = false;
  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<HostedRun>> runs_;
  std::map<std::string, Version> last_accepted_;  // By run. Each is guarded by its HostedRun.
};

}  // namespace simclock::cluster
