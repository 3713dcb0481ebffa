#pragma once

#include <complex>
#include <cstdint>
#include <vector>

namespace simclock::report {

using Place = std::complex<double>;

// A place for each node, such that distances on the page follow hop counts. That opens rings and stars out better than
// latencies would. Its time grows with the square of the nodes, and its result repeats.
std::vector<Place> lay_out(const std::vector<std::vector<uint32_t>>& neighbours);

}  // namespace simclock::report
