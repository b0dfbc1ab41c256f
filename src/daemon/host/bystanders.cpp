#include "daemon/host/bystanders.h"

#include <boost/algorithm/string.hpp>
#include <nlohmann/json.hpp>

#include "core/base/short_text.h"
#include "daemon/host/command_words.h"

namespace emberline {
namespace {

// In JSON an action is a whole value, and no word of a note.
std::vector<std::string> possible_actions_in(const Bytes& payload) {
    const bool is_object = nlohmann::json::parse(payload, nullptr, false).is_object();
    return words_in(payload, is_object ? "\"" : " \t\r\n:.,;!\"=&+/()");
}

Family counterpart_of(Family meant) {
    return meant == Family::barrier ? Family::alarm : Family::barrier;
}

bool mentions_an_alarm(const Bytes& payload) {
    const std::string text{payload.begin(), payload.end()};
    return boost::icontains(text, "siren") || boost::icontains(text, "horn") ||
           boost::icontains(text, "alarm");
}

// As "close the gates and sound the sirens" does. A "stop" may be a gate's own, or a bus's.
bool also_speaks_to_others(const Bytes& payload, Family meant) {
    const Family others = counterpart_of(meant);
    return std::ranges::any_of(possible_actions_in(payload), [&](const std::string& word) {
        return family_of_action(word) == others && (word != "stop" || mentions_an_alarm(payload));
    });
}

}  // namespace

// web/kinds.js has the same rule, for the page's buttons. test_board.py holds the two equal.
void mark_bystanders(const Submission& submission, const RosterLog& roster, CommandUpdate& progress) {
    const std::string action =
        submission.zone.empty() && !submission.named_units ? "" : action_in(submission.payload);
    const Family meant = family_of_action(action);
    if (meant == Family::none) {
        return;
    }
    const auto family = [&](const Receipt& receipt) {
        return family_of_kind(roster.label_at(receipt.target, progress.index.value_or(end_of_log)).kind);
    };
    // A gate may stop too.
    const bool is_for_both = action == "stop" || also_speaks_to_others(submission.payload, meant);
    const auto has = [&](Family one) { return std::ranges::count(progress.receipts, one, family) > 0; };
    if (!has(meant) && (!is_for_both || !has(counterpart_of(meant)))) {
        return;
    }
    for (Receipt& receipt : progress.receipts) {
        if (submission.named_units && std::ranges::count(*submission.named_units, receipt.target) > 0) {
            continue;
        }
        // A blank or unknown kind may be a gate's.
        if (const Family own = family(receipt);
            own == Family::passive || (own == counterpart_of(meant) && !is_for_both)) {
            receipt.stands_by = receipt.state < ReceiptState::done;
        }
    }
}

void sort_by_kinds(Submission& submission, const RosterLog& roster) {
    std::vector<NodeId> units =
        submission.zone.empty() ? submission.targets : roster.members(plain_name(submission.zone));
    const std::string action = units.empty() ? "" : action_in(submission.payload);
    submission.ends_protection = action == "open" || action == "stop";
    const Family meant = family_of_action(action);
    if (meant == Family::none) {
        return;
    }
    submission.moves = meant == Family::barrier ? Moves::gates : Moves::sirens;
    submission.may_move_both = also_speaks_to_others(submission.payload, meant);
    if (submission.may_move_both && submission.ends_protection) {
        return;
    }
    std::ranges::sort(units);
    CommandUpdate progress;
    for (const NodeId unit : units) {
        progress.receipts.push_back({.target = unit});
    }
    mark_bystanders(submission, roster, progress);
    const bool is_for_both =
        submission.may_move_both || (action == "stop" && !mentions_an_alarm(submission.payload));
    for (const Receipt& receipt : progress.receipts) {
        const Family own = family_of_kind(roster.label_at(receipt.target, end_of_log).kind);
        const bool is_by_zone =
            !submission.zone.empty() ||
            (submission.named_units && std::ranges::count(*submission.named_units, receipt.target) == 0);
        // Its receipt is awaited if no member is known to be meant, but it need not lose its own commands.
        if (receipt.stands_by || (is_by_zone && own == counterpart_of(meant) && !is_for_both)) {
            submission.bystanders.push_back(receipt.target);
        } else if (own == meant) {
            submission.addressees.push_back(receipt.target);
        }
    }
}

}  // namespace emberline
