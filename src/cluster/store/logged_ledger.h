#pragma once

// Records do not say which of them are saved, or how the run ended. So the logs also hold the ledgers that prove that,
// for when nothing else is left.

#include <filesystem>
#include <optional>

#include "base/bytes.h"
#include "cluster/protocol/ledger.h"
#include "cluster/store/file_store.h"

namespace simclock::cluster {

// The contents of a kLedgerFrame, for a log in this run's folder.
Bytes encode_logged_ledger(const std::filesystem::path& run_folder, const Ledger& ledger);

// Of such contents. Nothing if they are damaged.
std::optional<Ledger> decode_logged_ledger(ByteView contents);

// Cuts a log that will never grow again to `length`, and puts a frame with those contents after that if it can, unless
// they are empty.
void end_log_at(const std::filesystem::path& run_folder, const std::string& name, uint64_t length, ByteView ledger);

// For a ledger that the growing logs cannot take. One whose epoch has no logs yet gets a log of its own, since the
// older ones may be shared with another run. One that proves the end takes the place of that, and becomes the end of
// each copy of its last logs that is here, so that they stay alike. It is on disk when this returns. A failure is
// passed over, since the vote says the same.
void end_logs_with(const FileStore& store, const Ledger& ledger);

// The newest sound one of this run, in any log of its folder.
std::optional<Ledger> newest_logged_ledger(const std::filesystem::path& run_folder);

}  // namespace simclock::cluster
