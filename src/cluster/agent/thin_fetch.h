#pragma once

#include <functional>

#include "cluster/protocol/ledger.h"
#include "cluster/store/known_packs.h"
#include "cluster/transport/greeting.h"

namespace simclock::cluster {

using TakeChunk = std::function<void(ByteView)>;
// From the other host. Returns whether the answer was whole.
using AskForBytes = std::function<bool(const ReadRequest&, const TakeChunk&)>;

// Whether it is worth a try.
bool may_be_fetched_thinly(const StoredFile& file, KnownPacks& known);

// Hands over all of another host's pack, but fetches only the blocks that this host lacks. Returns false if it is no
// such pack, if this host has none of its blocks, or if anything proved wrong. It must then be fetched as it is, and
// what was handed over is not the whole file.
bool fetch_thinly(const StoredFile& file, KnownPacks& known, const AskForBytes& ask, const TakeChunk& take);

}  // namespace simclock::cluster
