#pragma once

#include <algorithm>
#include <set>
#include <string>

#include "cluster/protocol/ledger.h"

namespace simclock::cluster {

// What a host may remove from its checkpoints, once `kept` has been committed in `epoch`. Later checkpoints use only
// its packs and their own, so it is safe at any later time too, and so is any part of it.
class Pruning {
 public:
  Pruning(const CheckpointManifest& kept, Epoch epoch)
      : kept_folder_(kept.id.folder()), first_live_(std::max(kept.id, CheckpointId{epoch, kStart}).folder()) {
    for (const StoredFile& piece : kept.pieces) {
      pieces_.insert(piece.name);
    }
  }

  // Takes the name of a file or of a checkpoint's folder. A piece that is being fetched has a suffix.
  [[nodiscard]] bool removes(const std::string& name) const {
    const std::string stem = name.substr(0, name.find('.'));
    const auto piece = pieces_.lower_bound(stem);
    return name.starts_with(kCheckpointsFolder) && name < first_live_ && !name.starts_with(kept_folder_) &&
           (piece == pieces_.end() || !piece->starts_with(stem));
  }

 private:
  std::string kept_folder_;
  std::string first_live_;
  std::set<std::string> pieces_;
};

}  // namespace simclock::cluster
