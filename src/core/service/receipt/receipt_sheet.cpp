#include "core/service/receipt/receipt_sheet.h"

#include "core/base/short_text.h"
#include "core/service/command/command_body.h"

namespace emberline {

namespace {
constexpr unsigned distance_order = 3;  // a target acts within a few entries of the tip
constexpr unsigned stamp_order = 20;
constexpr std::uint64_t stamp_max = (std::uint64_t{1} << packed_stamp_bits_max) - 1;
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

void write_statement(BitWriter& out, const ReceiptSheet& sheet, LogIndex ceiling) {
    write_sheet(out, sheet, ceiling);
    out.bits(static_cast<std::uint64_t>(sheet.installation), installation_nonce_bits);
    out.bits(static_cast<std::uint64_t>(sheet.boot), boot_tag_bits);
    out.bits(static_cast<std::uint64_t>(sheet.mark), log_mark_bits);
    out.flag(sheet.state.has_value());
    if (sheet.state) {
        write_short_text(out, sheet.state->text);
        out.number(static_cast<std::uint64_t>(sheet.state->at), stamp_order);
    }
}

ReceiptSheet read_statement(BitReader& in, LogIndex ceiling) {
    ReceiptSheet sheet = read_sheet(in, ceiling, sheet_outcomes_max);
    sheet.installation = static_cast<InstallationNonce>(in.bits(installation_nonce_bits));
    sheet.boot = static_cast<BootTag>(in.bits(boot_tag_bits));
    sheet.mark = static_cast<LogMark>(in.bits(log_mark_bits));
    if (in.flag()) {
        sheet.state = {read_short_text(in), static_cast<Stamp>(in.number_up_to(stamp_max, stamp_order))};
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
