#include "cluster/coordinator/resuming/summary_ledger.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <filesystem>

#include "base/stream_hash.h"
#include "cluster/store/log_format.h"
#include "records/segment.h"

namespace simclock::cluster {
namespace {

struct SoundPart {
  StoredFile log;
  Instant from = kNever;
};

SoundPart read_sound_part(RemoteFiles& remote, HostId host, const std::string& name, uint64_t length) {
  SoundPart part{{name}};
  StreamHash checksum;
  LogParser parser(name, FrameAge::kAny);
  const auto on_frame = [&](const LogFrame& frame, ByteView bytes) {
    if (frame.has_sightings()) {
      decode_sightings(frame.worker, bytes);
    } else if (frame.has_segment()) {
      part.from = std::min(part.from, records::check_segment(bytes).from);
    } else {
      return;
    }
    checksum.add(bytes_of(frame));
    checksum.add(bytes);
  };
  try {
    remote.read(host, {name, 0, length}, [&](ByteView chunk) { parser.feed(chunk, on_frame); }, {});
  } catch (const NetworkError&) {
    // Another host may have more of it.
  } catch (const records::DamagedRecords&) {
    // Likewise.
  }
  // A log that has a ledger is not of those releases.
  if (checksum.length() == parser.rewind()) {
    part.log = {name, checksum.length(), checksum.value()};
  }
  return part;
}

}  // namespace

std::optional<Ledger> ledger_from_summary(const Summary& summary, const Setup& setup,
                                          const std::vector<Contact>& contacts, const AddressBook& address_book) {
  // A setup has had traits for as long as logs have had ledgers. Such logs that have none were never saved.
  if (summary.digest.empty() && (!is_repeatable(setup.scenario) || !setup.traits.empty())) {
    return std::nullopt;
  }
  Ledger ledger{.electorates = {{}}, .saved_until = at_ns(summary.saved_until_ns)};
  ledger.shown_until = summary.digest.empty()
                           ? kNever
                           : std::max(ledger.saved_until, at_ns(std::llround(summary.virtual_seconds * 1e9)));
  RemoteFiles remote(address_book);
  std::map<std::string, SoundPart> longest;
  for (HostId host = 0; host < contacts.size(); ++host) {
    for (const auto& [name, length] : contacts[host].facts.inventory) {
      if (name.starts_with(kLogsFolder) && name.ends_with(".log") && length > longest[name].log.length) {
        const SoundPart part = read_sound_part(remote, host, name, length);
        longest[name] = part.log.length > longest[name].log.length ? part : longest[name];
      }
      ledger.electorates.back().emplace(host, kAnyDisk);
    }
  }
  std::string last_epoch;
  for (const auto& [name, part] : longest) {
    const std::string file = std::filesystem::path(name).filename();
    const std::string epoch = file.substr(0, file.rfind('-'));
    uint32_t number = 0;
    if (part.log.length == 0 || std::from_chars(file.data(), file.data() + file.size(), number).ec != std::errc{}) {
      continue;
    }
    if (std::exchange(last_epoch, epoch) != epoch) {
      if (!ledger.logs_by_epoch.empty() && ledger.logs_by_epoch.back().epoch == number) {
        return std::nullopt;
      }
      ledger.logs_by_epoch.push_back({number, kNever});
    }
    EpochLogs& epoch_logs = ledger.logs_by_epoch.back();
    epoch_logs.logs.push_back(part.log);
    epoch_logs.from = std::min(epoch_logs.from, part.from);
    ledger.version.epoch.number = number;
  }
  if (!is_repeatable(setup.scenario)) {
    // Each epoch then counts up to where the next began, and the last throughout.
    ledger.checkpoint = {ledger.version.epoch, kNever};
  }
  if (summary.ended) {
    ledger.outcome = Outcome{ledger.shown_until};
  }
  return ledger.logs_by_epoch.empty() || ledger.shown_until == kStart ? std::nullopt : std::optional(ledger);
}

void keep_what_only_the_summary_knew(Summary& summary, const Summary& before) {
  if (summary.virtual_seconds == before.virtual_seconds && summary.digest != before.digest) {
    throw std::runtime_error(kNotTheSummarysLogs);
  }
  if (before.ended) {
    summary.status = before.status;
    summary.reason = before.reason;
    summary.tcp = before.tcp;
    summary.finished_guests = before.finished_guests;
  }
}

}  // namespace simclock::cluster
