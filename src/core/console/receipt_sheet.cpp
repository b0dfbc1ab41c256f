#include "core/console/receipt_sheet.h"

#include "core/log/command_body.h"

namespace emberline {

namespace {
constexpr unsigned distance_order = 3;  // a target acts within a few entries of the tip
}

ReceiptState receipt_for(const ReceiptSheet& sheet, LogIndex index) {
    const auto reported = std::ranges::find(sheet.outcomes, index, &EntryOutcome::index);
    if (reported != sheet.outcomes.end()) {
        return reported->outcome == Outcome::done ? ReceiptState::done : ReceiptState::failed;
    }
    return index >= sheet.first && index <= sheet.through ? ReceiptState::delivered : ReceiptState::unknown;
}

void write_sheet(BitWriter& out, const ReceiptSheet& sheet, LogIndex ceiling) {
    out.number(sheet.first - 1);
    out.number(ceiling - sheet.through, distance_order);
    out.number(sheet.outcomes.size());
    for (const EntryOutcome& reported : sheet.outcomes) {
        out.number(sheet.through - reported.index, distance_order);
        out.flag(reported.outcome == Outcome::failed);
    }
}

ReceiptSheet read_sheet(BitReader& in, LogIndex ceiling, std::size_t outcomes_max) {
    ReceiptSheet sheet{.first = in.number_up_to(log_index_max) + 1,
                       .through = ceiling - in.number_up_to(ceiling, distance_order)};
    sheet.outcomes.resize(in.number_up_to(outcomes_max));
    for (EntryOutcome& reported : sheet.outcomes) {
        reported.index = sheet.through - in.number_up_to(sheet.through, distance_order);
        reported.outcome = in.flag() ? Outcome::failed : Outcome::done;
    }
    return sheet;
}

}  // namespace emberline
