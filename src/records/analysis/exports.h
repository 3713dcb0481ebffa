#pragma once

// The formats of `simclock trace`. docs/analysis.md describes them.

#include "records/analysis/saved_run.h"

namespace simclock::records {

void write_packets_csv(const SavedRun& run, const Filter& filter, ByteSink& out);
void write_pcap(const SavedRun& run, const Filter& filter, ByteSink& out);
void write_grants_csv(const SavedRun& run, const Filter& filter, ByteSink& out);
void write_usage_csv(const SavedRun& run, const Filter& filter, ByteSink& out);
void write_disks_csv(const SavedRun& run, const Filter& filter, ByteSink& out);
// These two need the run's network.
void write_hops_csv(const SavedRun& run, const Filter& filter, ByteSink& out);
void write_links_csv(const SavedRun& run, const Filter& filter, ByteSink& out);

}  // namespace simclock::records
