#include "daemon/host/owed_reports.h"

#include "core/service/command/topics.h"
#include "core/service/console/migrate/former_record.h"
#include "daemon/words/instruction.h"

namespace emberline {

void mark_bystanders(const Submission& submission, const RosterLog& roster, CommandUpdate& progress) {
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
