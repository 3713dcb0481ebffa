#pragma once

// Whether hosts' files are still as the guests of an earlier run found them.

#include <optional>
#include <string>

#include "cluster/protocol/ledger.h"
#include "cluster/transport/address_book.h"

namespace simclock::cluster {

struct ChangedFile {
  std::string path;
  bool is_everywhere = true;  // No host that has answered has it as it was.
  bool is_listing = false;    // It is a folder, and its names have changed.
};

// `answers` are as OtherRuns takes them. The first looks on this machine.
std::optional<ChangedFile> find_changed_file(const Fingerprints& answers, int64_t epoch_seconds);
// The second asks the first `hosts` hosts, and throws NetworkError if none answers.
std::optional<ChangedFile> find_changed_file(const Fingerprints& answers, int64_t epoch_seconds,
                                             const AddressBook& address_book, size_t hosts);

}  // namespace simclock::cluster
