#include "records/analysis/audit/findings.h"

namespace simclock::records {
namespace {

constexpr size_t kMostExamples = 5;

}  // namespace

Findings::Findings()
    : findings_{{{"The records are whole: no bad checksum, wrong hash or gap"},
                 {"Every packet that was sent has exactly one fate"},
                 {"Each guest's packets and output are in time order"},
                 {"No packet came early: none beat the topology's least latency, or its own arrival"},
                 {"No packet was delivered more than one window late"},
                 {"No guest read a clock past its horizon, and no clock went backward"},
                 {"summary.json has the records' digest and totals"},
                 {"guests/ holds the output and files that were recorded"}}} {}

void Findings::fail(Check check, std::string problem) {
  const std::lock_guard lock(mutex_);
  Finding& finding = findings_[static_cast<size_t>(check)];
  ++finding.problems;
  if (finding.examples.size() < kMostExamples) {
    finding.examples.insert(std::move(problem));
  }
}

}  // namespace simclock::records
