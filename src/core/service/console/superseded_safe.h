// A unit still carries out a safe action that is superseded there, if it carries out no later command.
#pragma once

#include "core/service/command/topics.h"
#include "core/service/console/command.h"

namespace emberline {

// It is superseded somewhere, and the units there have the last word.
[[nodiscard]] inline bool may_outlive_standing(const Submission& submission, const CommandUpdate& progress) {
    return progress.index && !progress.superseded_by.empty() &&
           may_be_safe(submission.topic, submission.payload);
}

// It is superseded there, and that unit has not said what it did.
[[nodiscard]] inline bool lacks_word(const CommandUpdate& progress, const Receipt& receipt) {
    return receipt.state == ReceiptState::cancelled && !receipt.stands_by &&
           !progress.reasons.contains(receipt.target);
}

[[nodiscard]] inline bool may_yet_be_carried_out(const CommandReport& report) {
    return may_outlive_standing(report.submission, report.progress) &&
           std::ranges::any_of(report.progress.receipts,
                               [&](const Receipt& receipt) { return lacks_word(report.progress, receipt); });
}

}  // namespace emberline
