#include "core/service/receipt/receipt_sheet.h"

#include "core/base/short_text.h"
#include "core/service/command/command_body.h"

namespace emberline {

namespace {
constexpr unsigned distance_order = 3;  // a target acts within a few entries of the tip
// Added to the count of outcomes, so that saved sheets read as before.
constexpr std::size_t minding_count_min = outcomes_kept_max + 1;
}  // namespace

ReceiptState receipt_for(const ReceiptSheet& sheet, LogIndex index) {
    const auto reported = std::ranges::find(sheet.outcomes, index, &EntryOutcome::index);
    if (reported != sheet.outcomes.end()) {
        return reported->outcome == Outcome::done ? ReceiptState::done : ReceiptState::failed;
    }
    return index >= sheet.first && index <= sheet.through ? ReceiptState::delivered : ReceiptState::unknown;
}

std::string reason_for(const ReceiptSheet& sheet, LogIndex index) {
    const auto reported = std::ranges::find(sheet.outcomes, index, &EntryOutcome::index);
    return reported == sheet.outcomes.end() ? std::string{} : reported->reason;
}

void write_sheet(BitWriter& out, const ReceiptSheet& sheet, LogIndex ceiling) {
    out.number(sheet.first - 1);
    out.number(ceiling - sheet.through, distance_order);
    out.number(sheet.outcomes.size() + (sheet.minds_zones ? minding_count_min : 0));
    for (const EntryOutcome& reported : sheet.outcomes) {
        out.number(sheet.through - reported.index, distance_order);
        out.flag(reported.outcome == Outcome::failed);
    }
}

ReceiptSheet read_sheet(BitReader& in, LogIndex ceiling, std::size_t outcomes_max) {
    ReceiptSheet sheet{.first = in.number_up_to(log_index_max) + 1,
                       .through = ceiling - in.number_up_to(ceiling, distance_order)};
    std::size_t count = in.number_up_to(minding_count_min + outcomes_max);
    sheet.minds_zones = count >= minding_count_min;
    count -= sheet.minds_zones ? minding_count_min : 0;
    sheet.outcomes.resize(count <= outcomes_max ? count : in.fail());
    for (EntryOutcome& reported : sheet.outcomes) {
        reported.index = sheet.through - in.number_up_to(sheet.through, distance_order);
        reported.outcome = in.flag() ? Outcome::failed : Outcome::done;
    }
    return sheet;
}

Bytes encode_reasons(const ReceiptSheet& sheet) {
    if (std::ranges::all_of(sheet.outcomes, &std::string::empty, &EntryOutcome::reason)) {
        return {};
    }
    BitWriter out;
    for (const EntryOutcome& reported : sheet.outcomes) {
        if (reported.outcome == Outcome::failed) {
            write_short_text(out, reported.reason);
        }
    }
    return std::move(out).take();
}

bool read_reasons(ByteView bytes, ReceiptSheet& sheet) {
    BitReader in{bytes};
    for (EntryOutcome& reported : sheet.outcomes) {
        if (!bytes.empty() && reported.outcome == Outcome::failed) {
            reported.reason = read_short_text(in);
        }
    }
    return in.ok() && in.rest().empty();
}

}  // namespace emberline
