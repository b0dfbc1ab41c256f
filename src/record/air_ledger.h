#pragma once

#include <deque>
#include <map>

#include "record/rows.h"

namespace emberline {

// Sums transmissions by purpose and stretch of time. The cost ends at the run's last delivery, so no sum
// may straddle that: a transmission is kept by itself until a later delivery is seen, or the run ends.
class AirLedger {
public:
    explicit AirLedger(Duration bin_width) : bin_width_(bin_width) {}

    void add(const AirRow& row);
    void note_delivery(TrueTime at);
    [[nodiscard]] std::vector<AirRow> close();

private:
    void settle(const AirRow& row);

    Duration bin_width_;
    TrueTime last_delivery_{};
    std::deque<AirRow> unsettled_;
    std::map<std::pair<TrueTime, Purpose>, AirTally> sums_;
};

}  // namespace emberline
