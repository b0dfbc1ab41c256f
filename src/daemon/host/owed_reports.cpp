#include "daemon/host/owed_reports.h"

#include "core/service/command/topics.h"
#include "core/service/console/migrate/former_record.h"
#include "daemon/words/instruction.h"

namespace emberline {

namespace {

// A list has the members that its console knew, which may have missed a change of the roster.
void add_late_members(const Submission& submission, const RosterLog& roster, CommandUpdate& progress) {
    const LogIndex index = progress.index.value();
    for (const std::string& zone : submission.listed_zones) {
        for (const NodeId unit : roster.members(zone, index)) {
            const auto place = std::ranges::lower_bound(progress.receipts, unit, {}, &Receipt::target);
            if ((place == progress.receipts.end() || place->target != unit) &&
                member_owes_report(roster.label_at(unit, index).kind, submission.topic)) {
                progress.receipts.insert(place, {unit, ReceiptState::failed});
                progress.reasons[unit] = "not sent: it is new to its zone";
            }
        }
    }
}

}  // namespace

void mark_bystanders(const Submission& submission, const RosterLog& roster, CommandUpdate& progress) {
    if (progress.index) {
        add_late_members(submission, roster, progress);
    }
    if (submission.topic.empty() || (submission.zone.empty() && !submission.named_units)) {
        return;
    }
    for (Receipt& receipt : progress.receipts) {
        const bool is_named =
            submission.named_units && std::ranges::count(*submission.named_units, receipt.target) > 0;
        const std::string kind = roster.label_at(receipt.target, progress.index.value_or(end_of_log)).kind;
        receipt.stands_by = !is_named && !member_owes_report(kind, submission.topic) &&
                            (receipt.state < ReceiptState::done || receipt.state == ReceiptState::cancelled);
    }
    // The kinds have changed since it was given, and nobody's silence confirms it.
    if (std::ranges::all_of(progress.receipts, &Receipt::stands_by)) {
        std::ranges::for_each(progress.receipts, [](Receipt& receipt) { receipt.stands_by = false; });
    }
}

Recovered upgraded(Recovered found, NodeId self) {
    return upgrade_records(std::move(found), self, [](const Submission& submission) {
        return instruction_of({.payload = submission.payload, .targets = submission.targets}).topic;
    });
}

}  // namespace emberline
