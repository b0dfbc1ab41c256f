#include "core/service/census/census_table.h"

namespace emberline {

void CensusTable::take(const CensusCall& call, const Answers& answers, bool has_reports) {
    if (call.only_identities || call.only_links) {
        return;
    }
    for (const auto& [id, report] : answers) {
        Row& row = rows_[id];
        row.heard = std::max(row.heard, call.at);
        // "No change" says nothing to a console that missed an earlier one.
        if (has_reports && call.at > row.reported && (report || row.reported >= call.since)) {
            row.report = report.value_or(call.since > 0 ? row.report : UnitReport{});
            row.reported = call.at;
        }
    }
}

bool CensusTable::has_answered(NodeId unit) const {
    const auto row = rows_.find(unit);
    return row != rows_.end() && row->second.heard >= heard_since_;
}

void CensusTable::forget_reports() {
    for (auto& [unit, row] : rows_) {
        row = {.heard = row.heard};
    }
}

Stamp CensusTable::reported() const {
    Stamp oldest = finished_;
    for (const auto& [id, row] : rows_) {
        oldest = row.heard >= finished_ ? std::min(oldest, row.reported) : oldest;
    }
    return oldest;
}

}  // namespace emberline
