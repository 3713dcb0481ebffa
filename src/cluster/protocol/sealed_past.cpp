#include "cluster/protocol/sealed_past.h"

#include <utility>

#include "base/bytes.h"
#include "base/hash.h"
#include "base/serialize.h"

namespace simclock::cluster {
namespace {

template <class T>
std::vector<T> take_all_but_last(std::vector<T>& items) {
  std::vector<T> taken = std::exchange(items, {});
  if (!taken.empty()) {
    items.push_back(std::move(taken.back()));
    taken.pop_back();
  }
  return taken;
}

template <class T>
void put_first(std::vector<T>& taken, std::vector<T>& items) {
  items.insert(items.begin(), std::make_move_iterator(taken.begin()), std::make_move_iterator(taken.end()));
}

struct Past {
  std::vector<Electorate> electorates;
  std::vector<Version> ancestors;
  std::vector<EpochLogs> logs_by_epoch;
  std::vector<Recovery> recoveries;
  Charter charter;
  Custody custody;
  Shelf shelf;
  std::map<uint32_t, Electorate> absentees;

  template <class Archive>
  void serialize(Archive& archive) {
    archive(electorates, ancestors, logs_by_epoch, recoveries);
    // The logs of the sixth format have seals that were made without these.
    if (!charter.hosts.empty()) {
      archive(charter, custody);
    }
    // And those before the eleventh without this.
    if (shelf.revision > 0) {
      archive(shelf);
    }
    // And those before the thirteenth without these.
    if (!absentees.empty()) {
      archive(absentees);
    }
  }

  static Past take_from(Ledger& ledger) {
    return {std::exchange(ledger.electorates, {}),   std::exchange(ledger.ancestors, {}),
            take_all_but_last(ledger.logs_by_epoch), take_all_but_last(ledger.recoveries),
            std::exchange(ledger.charter, {}),       std::exchange(ledger.custody, {}),
            std::exchange(ledger.shelf, {}),         std::exchange(ledger.absentees, {})};
  }

  void put_into(Ledger& ledger) && {
    ledger.electorates = std::move(electorates);
    ledger.ancestors = std::move(ancestors);
    put_first(logs_by_epoch, ledger.logs_by_epoch);
    put_first(recoveries, ledger.recoveries);
    ledger.charter = std::move(charter);
    ledger.custody = std::move(custody);
    ledger.shelf = std::move(shelf);
    ledger.absentees = std::move(absentees);
    ledger.seal = 0;
  }

  // Logs hold sealed ledgers, so seals must not change with the format. What later ones add to a charter changes only
  // with its revision.
  [[nodiscard]] uint64_t seal() const {
    struct EighthFormat : cereal::BinaryOutputArchive, StoredFormat {
      explicit EighthFormat(std::ostream& stream) : BinaryOutputArchive(stream), StoredFormat{8} {}
    };
    std::ostringstream stream;
    EighthFormat{stream}(*this);
    return hash64(as_view(stream.view())) | 1;
  }
};

}  // namespace

Ledger PastSealer::next(Ledger ledger) {
  Past past = Past::take_from(ledger);
  ledger.seal = past.seal();
  if (std::exchange(last_seal_, ledger.seal) != ledger.seal) {
    std::move(past).put_into(ledger);
  }
  return ledger;
}

std::optional<Ledger> unsealed(Ledger ledger, Ledger earlier) {
  if (ledger.seal != 0) {
    Past past = Past::take_from(earlier);
    if (past.seal() != ledger.seal) {
      return std::nullopt;
    }
    std::move(past).put_into(ledger);
  }
  return ledger;
}

}  // namespace simclock::cluster
