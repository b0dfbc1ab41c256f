#include "core/service/receipt/doubted_reports.h"

#include <fmt/core.h>

#include "core/disk/records.h"
#include "core/service/receipt/receipt_inbox.h"

namespace emberline {

namespace {
std::string key_of(LogIndex through) {
    return fmt::format("{}{}", doubted_reports_key_prefix, through);
}
}  // namespace

DoubtedReports::DoubtedReports(const Records& records, WriteQueue& writes) : writes_(writes) {
    for (const auto& [key, bytes] : records_under(records, doubted_reports_key_prefix)) {
        BitReader in{bytes};
        const LogIndex through = in.number_up_to(log_index_max);
        ReceiptSheet sheet = read_sheet(in, through, outcomes_kept_max);
        sheet.mark = static_cast<LogMark>(in.bits(log_mark_bits));
        if (read_reasons(in.rest(), sheet) && in.ok() && key == key_of(sheet.through)) {
            sheets_.emplace(sheet.through, std::move(sheet));
        } else {
            writes_.erase(key);
        }
    }
}

void DoubtedReports::add(ReceiptSheet sheet) {
    if (sheet.outcomes.empty()) {
        return;
    }
    BitWriter out;
    out.number(sheet.through);
    write_sheet(out, sheet, sheet.through);
    out.bits(static_cast<std::uint64_t>(sheet.mark), log_mark_bits);
    out.raw(encode_reasons(sheet));
    writes_.put(key_of(sheet.through), std::move(out).take());
    const LogIndex through = sheet.through;
    sheets_[through] = std::move(sheet);
}

std::vector<EntryOutcome> DoubtedReports::take(Log& log) {
    std::vector<EntryOutcome> outcomes;
    for (; !sheets_.empty() && sheets_.begin()->first <= log.delivered(); sheets_.erase(sheets_.begin())) {
        const auto& [through, sheet] = *sheets_.begin();
        if (is_of_log(sheet, log)) {
            outcomes.insert(outcomes.end(), sheet.outcomes.begin(), sheet.outcomes.end());
        } else if (through >= log.first_index() && !log.entry_store().holds(through)) {
            break;  // it is being refilled
        }
        writes_.erase(key_of(through));
    }
    return outcomes;
}

}  // namespace emberline
