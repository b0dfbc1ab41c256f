#include "core/service/receipt/receipt_sheet.h"

#include "core/base/two_way.h"
#include "core/entry/command_body.h"

namespace emberline {

namespace {

using namespace two_way;

constexpr unsigned distance_order = 3;  // a target acts within a few entries of the tip
constexpr unsigned stamp_order = 20;
constexpr std::uint64_t stamp_max = (std::uint64_t{1} << packed_stamp_bits_max) - 1;

void code_sheet(auto& io, auto& sheet, LogIndex ceiling, std::size_t outcomes_max) {
    const auto below = [&](LogIndex top, auto& index) {
        set(io, index, top - number(io, top - index, {top, distance_order}));
    };
    number(io, sheet.first, {.most = log_index_max + 1, .least = 1});
    below(ceiling, sheet.through);
    list(io, sheet.outcomes, {outcomes_max}, [&](auto& told) {
        below(sheet.through, told.index);
        set(io, told.outcome, flag(io, told.outcome == Outcome::failed) ? Outcome::failed : Outcome::done);
    });
}

void code_statement(auto& io, auto& sheet, LogIndex ceiling) {
    code_sheet(io, sheet, ceiling, sheet_outcomes_max);
    bits(io, sheet.installation, installation_nonce_bits);
    bits(io, sheet.boot, boot_tag_bits);
    bits(io, sheet.mark, log_mark_bits);
    maybe(io, sheet.state, [&](auto& state) {
        text(io, state.text);
        number(io, state.at, {stamp_max, stamp_order});
    });
}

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
    code_sheet(out, sheet, ceiling, sheet.outcomes.size());
}

ReceiptSheet read_sheet(BitReader& in, LogIndex ceiling, std::size_t outcomes_max) {
    ReceiptSheet sheet;
    code_sheet(in, sheet, ceiling, outcomes_max);
    return sheet;
}

void write_statement(BitWriter& out, const ReceiptSheet& sheet, LogIndex ceiling) {
    code_statement(out, sheet, ceiling);
}

ReceiptSheet read_statement(BitReader& in, LogIndex ceiling) {
    ReceiptSheet sheet;
    code_statement(in, sheet, ceiling);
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
