#include "records/store/tape_deck.h"

#include <algorithm>

namespace simclock::records {

void TapeDeck::follow(const RecordsManifest& manifest) {
  Shares shares = share_out(manifest, guests_);
  in_order_.clear();
  epochs_.clear();
  for (const auto& [id, info] : manifest.tapes) {
    if (!only_.empty() && std::ranges::none_of(info.guests, [this](GuestId guest) { return only_[guest]; })) {
      continue;
    }
    TapeReader& reader =
        readers_.try_emplace(id, records_folder(results_) / id.file_name(), guests_, wanted_).first->second;
    reader.extend(info, shares.tapes.at(id));
    in_order_.push_back(&reader);
    epochs_[id.epoch].push_back(&reader);
  }
  covered_until_ = std::move(shares.covered_until);
}

}  // namespace simclock::records
