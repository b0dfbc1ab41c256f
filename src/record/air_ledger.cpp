#include "record/air_ledger.h"

#include "record/figures.h"

namespace emberline {

void AirLedger::add(const AirRow& row) {
    if (row.at <= last_delivery_) {
        settle(row);
    } else {
        unsettled_.push_back(row);
    }
}

void AirLedger::note_delivery(TrueTime at) {
    last_delivery_ = std::max(last_delivery_, at);
    for (; !unsettled_.empty() && unsettled_.front().at <= last_delivery_; unsettled_.pop_front()) {
        settle(unsettled_.front());
    }
}

void AirLedger::settle(const AirRow& row) {
    const TrueTime bin = air_bin_start(row.at, bin_width_);
    const TrueTime from = row.at > last_delivery_ ? std::max(bin, last_delivery_ + Duration{1}) : bin;
    sums_[{from, row.purpose}] += row.tally;
}

std::vector<AirRow> AirLedger::close() {
    for (; !unsettled_.empty(); unsettled_.pop_front()) {
        settle(unsettled_.front());
    }
    std::vector<AirRow> rows;
    rows.reserve(sums_.size());
    for (const auto& [key, tally] : sums_) {
        rows.push_back({key.first, key.second, tally});
    }
    return rows;
}

}  // namespace emberline
