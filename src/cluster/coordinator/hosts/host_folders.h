#pragma once

#include <filesystem>
#include <list>
#include <map>
#include <mutex>

#include "cluster/transport/address_book.h"

namespace simclock::cluster {

// The final files in the hosts' folders for one run. Those of local hosts lie in the results folder, and are read
// there, with no need of their agents.
class HostFolders {
 public:
  // One host's copy of a file.
  struct Copy {
    HostId host = 0;
    std::string name;
    uint64_t length = 0;
    bool mends = true;  // By its parity, which takes longer.
  };

  // For one thread at a time.
  class Reader {
   public:
    explicit Reader(const HostFolders& folders) : folders_(folders), remote_(folders.address_book_) {}

    // Returns whether the host gave them all. They may be damaged.
    bool read(const Copy& copy, uint64_t offset, MutableByteView bytes);
    // Hands over all of a file of the scenario but its zeros, and returns whether the host had it all. What `on_data`
    // throws is passed on.
    bool read_data(const Copy& copy, const OnData& on_data);
    // After damage was found in them.
    void forget_what_was_read() { windows_.clear(); }

   private:
    struct Window {
      HostId host = 0;
      std::string name;
      uint64_t offset = 0;
      Bytes bytes;
    };

    bool read_local(const Copy& copy, uint64_t offset, MutableByteView bytes) const;
    bool read_remote(const Copy& copy, uint64_t offset, MutableByteView bytes);

    const HostFolders& folders_;
    RemoteFiles remote_;
    std::list<Window> windows_;  // That were read ahead. The last to be used comes first.
    uint64_t read_ahead_allowance_ = 0;
  };

  HostFolders(AddressBook address_book, std::filesystem::path results, const Hosts& hosts);

  // Asks every host. By the last part of each name, the best copy first.
  [[nodiscard]] std::multimap<std::string, Copy> list() const;
  // Where a file would be that every host is sent.
  [[nodiscard]] std::vector<Copy> copies_everywhere(const std::string& name, uint64_t length) const;
  // Those that have been given up.
  [[nodiscard]] Hosts out_of_reach() const;
  // How often those have been given another chance. A read that has failed meanwhile is worth another try.
  [[nodiscard]] uint64_t recalls() const;
  // The first that each host has met, if it may have more than it gave.
  [[nodiscard]] std::map<HostId, std::string> read_errors() const;

 private:
  [[nodiscard]] std::filesystem::path local_folder(HostId host) const;
  // Returns whether it got through. A host is given up after two failures in a row, or each file would wait for it.
  bool try_host(HostId host, const std::function<void()>& call) const;
  // If it had been answering, the others may be back by now, as when hosts restart in turn.
  void give_up(HostId host) const;
  void note_error(HostId host, const std::string& error) const;

  AddressBook address_book_;
  std::filesystem::path results_;
  Hosts hosts_;
  mutable std::mutex mutex_;
  mutable Hosts answering_;
  mutable Hosts given_up_;
  mutable uint64_t recalls_ = 0;
  mutable std::map<HostId, std::string> read_errors_;
};

}  // namespace simclock::cluster
