#pragma once

#include <map>

#include "core/service/command/judged_log.h"
#include "core/service/receipt/receipt_sheet.h"

namespace emberline {

inline constexpr std::string_view doubted_reports_key_prefix = "reports/";

// What a target had reported before damage emptied its log. The refill may bring another history, so these
// count only once the log has their sheet's last entry again, with the same mark.
class DoubtedReports {
public:
    DoubtedReports(const Records& records, WriteQueue& writes);

    void add(ReceiptSheet sheet);
    // Those that the log has borne out, oldest first. Any that it cannot are dropped.
    [[nodiscard]] std::vector<EntryOutcome> take(Log& log);

private:
    WriteQueue& writes_;
    std::map<LogIndex, ReceiptSheet> sheets_;  // by their last entries
};

}  // namespace emberline
