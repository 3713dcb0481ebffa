#include "cluster/store/logged_ledger.h"

#include <fcntl.h>

#include "base/compression.h"
#include "base/disk_wait.h"
#include "base/file_descriptor.h"
#include "base/serialize.h"
#include "cluster/protocol/sealed_past.h"
#include "cluster/store/disk.h"
#include "cluster/store/log_format.h"
#include "cluster/store/parity.h"
#include "cluster/store/sealed.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kKind = "SCLEDGR\n";
// Each epoch's logs have a few whole ledgers, and those list the logs of all earlier epochs.
constexpr uint32_t kFirstCompressedFormat = 11;

struct LoggedLedger {
  std::string run;  // A run that adopts another's logs does not go on from all that those say.
  Ledger ledger;
  SIMCLOCK_FIELDS(run, ledger)
};

struct Extent {
  uint64_t offset = 0;
  uint64_t length = 0;
};

std::string read_extent(const fs::path& run_folder, const std::string& log, Extent extent) {
  std::string bytes;
  read_mended(run_folder, log, extent.offset, extent.length, [&](ByteView chunk) { bytes += as_text(chunk); });
  return bytes;
}

std::optional<LogFrame> frame_at(const fs::path& run_folder, const std::string& log, uint64_t at) {
  const auto parse = [&](ByteView header) {
    const auto frame = LogFrame::from(header);
    return frame && frame->is_of(log, FrameAge::kAny) ? frame : std::nullopt;
  };
  // Mending reads far more than a frame's header.
  std::optional<LogFrame> frame;
  read_copy(run_folder / log, at, sizeof(LogFrame), [&](ByteView header) { frame = parse(header); });
  return frame ? frame : parse(as_view(read_extent(run_folder, log, {at, sizeof(LogFrame)})));
}

std::optional<LoggedLedger> decode_logged(std::string_view contents) {
  const auto opened = unseal(kKind, contents);
  if (!opened) {
    return std::nullopt;
  }
  const bool is_compressed = opened->format.version >= kFirstCompressedFormat;
  return decode_stored<LoggedLedger>(is_compressed ? decompress(opened->payload) : std::string(opened->payload),
                                     opened->format);
}

std::optional<LoggedLedger> last_ledger_in(const fs::path& run_folder, const std::string& log) {
  std::vector<Extent> ledgers;
  uint64_t at = 0;
  while (const auto frame = frame_at(run_folder, log, at)) {
    at += sizeof(LogFrame);
    if (frame->worker == kLedgerFrame) {
      ledgers.push_back({at, frame->length});
    }
    at += frame->length;
  }
  std::optional<LoggedLedger> last;
  for (; !ledgers.empty(); ledgers.pop_back()) {
    auto logged = decode_logged(read_extent(run_folder, log, ledgers.back()));
    last = last ? last : logged;
    if (last && logged && logged->ledger.seal == 0) {
      return LoggedLedger{last->run, unsealed(last->ledger, logged->ledger).value_or(logged->ledger)};
    }
  }
  return std::nullopt;
}

Bytes ledger_frame(const std::string& log, ByteView contents) {
  Bytes frame;
  append(frame, bytes_of(LogFrame::of(log, kLedgerFrame, contents.size())));
  append(frame, contents);
  return frame;
}

}  // namespace

Bytes encode_logged_ledger(const fs::path& run_folder, const Ledger& ledger) {
  const std::string sealed = seal(kKind, compress(encode(LoggedLedger{run_folder.filename(), ledger})));
  return {sealed.begin(), sealed.end()};
}

std::optional<Ledger> decode_logged_ledger(ByteView contents) {
  auto logged = decode_logged(as_text(contents));
  return logged ? std::optional(std::move(logged->ledger)) : std::nullopt;
}

void end_log_at(const fs::path& run_folder, const std::string& name, uint64_t length, ByteView ledger) {
  const fs::path log = run_folder / name;
  const Bytes ending = ledger.empty() ? Bytes{} : ledger_frame(name, ledger);
  const DiskWait waiting(log);
  try {
    const auto file = FileDescriptor::open(log, O_WRONLY);
    file.seek(length);
    file.write_all(ending);
    length += ending.size();
  } catch (const std::system_error&) {
    // On a full disk, the cut is all the more wanted.
  }
  std::error_code ignored;
  fs::resize_file(log, length, ignored);
}

void end_logs_with(const FileStore& store, const Ledger& ledger) try {
  if (!(ledger.outcome || ledger.has_no_logs_yet()) || !ledger.proves_its_standing() || ledger.logs().empty()) {
    return;
  }
  const Bytes ending = encode_logged_ledger(store.folder(), ledger);
  const fs::path own_log = fs::path(kLogsFolder) / (ledger.version.epoch.name() + "-start.log");
  if (!ledger.outcome) {
    return write_file_durably(store.folder() / own_log, ledger_frame(own_log, ending));
  }
  for (const StoredFile& log : ledger.logs_by_epoch.back().logs) {
    const fs::path path = path_inside(store.folder(), log.name);
    if (const auto stamp = stamp_of(path); stamp && stamp->size >= log.length) {
      store.detach(log.name);
      end_log_at(store.folder(), log.name, log.length, ending);
      sync_or_forget(path);
    }
  }
  fs::remove(store.folder() / own_log);
  sync_parity_of_records(store.folder());
} catch (const std::system_error&) {
  // What is saved of the logs has not been touched.
}

std::optional<Ledger> newest_logged_ledger(const fs::path& run_folder) {
  std::optional<Ledger> newest;
  for (const fs::path& log : list_folder(run_folder / kLogsFolder)) {
    if (auto logged =
            log.extension() == ".log" ? last_ledger_in(run_folder, kLogsFolder / log.filename()) : std::nullopt;
        logged && logged->run == run_folder.filename() && (!newest || logged->ledger.version > newest->version)) {
      newest = std::move(logged->ledger);
    }
  }
  return newest;
}

}  // namespace simclock::cluster
